package dev.tern.bench.check;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The violations that were found, and how much could not be decided. Findings add up. */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
public final class Findings {
  public static final int RULES = 5;
  private static final int EXAMPLES_A_RULE = 10;
  private static final int MOST_KINDS = 20;

  private final long[] violations = new long[RULES + 1];
  private final long[] counts = new long[Count.values().length];
  private final List<Violation> examples = new ArrayList<>();

  /** How often each rule was broken in each way, by the problem's text without its numbers. */
  private final Map<String, Long> kinds = new TreeMap<>();

  /** One broken promise. */
  public record Violation(int rule, String actor, String problem) {}

  /** How thorough the check was. */
  public enum Count {
    /** Answers and outcomes looked at. */
    OBSERVATIONS,
    /** Tentative views verified update by update. */
    VIEWS_VERIFIED,
    /**
     * Views with an update in them that no caller was told the position of; verified from there on.
     */
    VIEWS_PARTLY_VERIFIED,
    /** Answers that rest on a version older than the checker remembers. */
    TOO_OLD_TO_VERIFY,
    /** Writes that ended in doubt. */
    DOUBTS,
    /** Writes in doubt that the chain showed to be applied. */
    DOUBTS_APPLIED,
    /** Versions accounted for only by there being enough writes in doubt. */
    VERSIONS_ONLY_COUNTED,
    /** Actors read after the power cut. */
    READ_BACK,
    /** Writes to actors outside the workload, confirmed in the moments before the power cut. */
    WRITES_BEFORE_THE_CUT,
    /** Reads sent to a host after its successor had confirmed a write to their actor. */
    READS_AT_A_DEPOSED_HOST
  }

  public long violations() {
    return Arrays.stream(violations).sum();
  }

  public long violations(int rule) {
    return violations[rule];
  }

  public List<Violation> examples() {
    return List.copyOf(examples);
  }

  public Map<String, Long> kinds() {
    return new TreeMap<>(kinds);
  }

  public long count(Count count) {
    return counts[count.ordinal()];
  }

  public void add(Findings other) {
    Arrays.setAll(violations, rule -> violations[rule] + other.violations[rule]);
    Arrays.setAll(counts, i -> counts[i] + other.counts[i]);
    other.examples.forEach(this::keep);
    other.kinds.forEach(this::countKind);
  }

  public void add(Count count, long more) {
    counts[count.ordinal()] += more;
  }

  public void violate(int rule, String actor, String problem, long times) {
    violations[rule] += times;
    keep(new Violation(rule, actor, problem));
    countKind("rule " + rule + ", " + problem.replaceAll("-?\\d+", "N"), times);
  }

  private void countKind(String kind, long times) {
    boolean room = kinds.size() < MOST_KINDS || kinds.containsKey(kind);
    kinds.merge(room ? kind : "other kinds", times, Long::sum);
  }

  private void keep(Violation violation) {
    if (examples.stream().filter(it -> it.rule() == violation.rule()).count() < EXAMPLES_A_RULE) {
      examples.add(violation);
    }
  }
}
