package dev.tern.core.schema;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.schema.SchemaComparison.Conflict;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What has been deployed to a cluster. It is part of the topology.
 *
 * @param latest accounts for all that any earlier build may have stored
 * @param deployed the fingerprints of the schemas that have been admitted, the oldest first
 * @param hadEffects whether any of them could set a reminder, which outlives the code that set it
 */
public record SchemaHistory(Schema latest, List<Long> deployed, boolean hadEffects) {
  public static final SchemaHistory NONE = new SchemaHistory(Schema.EMPTY, List.of(), false);

  /** How many changes of the schema a cluster can go back. */
  private static final int MOST_REMEMBERED = 256;

  /**
   * Whether a build of this schema has been admitted before, perhaps by a release that did not mark
   * classes. Such a build counts as new only if it is the latest, so that its marks get recorded.
   */
  public boolean includes(Schema build) {
    if (deployed.contains(build.fingerprint())) {
      return true;
    }
    long unmarked = build.unmarkedFingerprint();
    return unmarked != latest.fingerprint() && deployed.contains(unmarked);
  }

  /**
   * Why the build must not serve, with each way out, or nothing if it may. To go back to a build
   * that was deployed before, it is enough that it carries along what it does not know.
   */
  public String objection(Schema build) {
    boolean goingBack = includes(build);
    String found =
        conflicts(build)
            .filter(it -> !(goingBack && it.carried()) || leavesBehind(it, build))
            .map(it -> "\n- " + it.problem() + ". " + it.remedy() + ".")
            .collect(Collectors.joining());
    String wayBack =
        goingBack
            ? "\nIt was deployed before. To go back, build its code again with what it lacks."
            : "";
    return found.isEmpty() ? "" : "The build would lose or strand stored data:" + found + wayBack;
  }

  /**
   * Why a build that was admitted must serve no longer, or nothing. By itself it refuses the actors
   * that it cannot read or keep, but it cannot tell that a value has left one of its fields. That
   * takes a release that moves the value and another that drops the field, so the build just before
   * the latest always serves on.
   */
  public String objectionToServingOn(Schema build) {
    return conflicts(build)
        .filter(it -> leavesBehind(it, build))
        .map(it -> it.problem() + ". It serves no more; start the node on the latest build.")
        .findFirst()
        .orElse("");
  }

  /** What would lie unused under a build that there is no objection to. */
  public List<String> unusedBy(Schema build) {
    return conflicts(build).map(Conflict::problem).toList();
  }

  /** This history, once a build that there is no objection to has been admitted. */
  public SchemaHistory with(Schema build) {
    if (includes(build)) {
      return this;
    }
    Check.that(objection(build).isEmpty(), "a schema is recorded only if it keeps the last");
    return new SchemaHistory(
        build, join(deployed, List.of(build.fingerprint())), hadEffects || build.hasEffects());
  }

  /**
   * The history of a cluster that takes in the data of a backup, whose own history has no objection
   * to this one's latest build.
   */
  public SchemaHistory afterRestoring(SchemaHistory backup) {
    if (deployed.containsAll(backup.deployed)) {
      return this;
    }
    return new SchemaHistory(
        backup.includes(latest) ? backup.latest : latest,
        join(backup.deployed, deployed),
        hadEffects || backup.hadEffects);
  }

  private boolean leavesBehind(Conflict conflict, Schema build) {
    return conflict.outdated()
        && deployed.size() >= 2
        && !List.of(build.fingerprint(), build.unmarkedFingerprint())
            .contains(deployed.get(deployed.size() - 2));
  }

  private Stream<Conflict> conflicts(Schema build) {
    return latest.equals(build) ? Stream.of() : SchemaComparison.between(latest, build).stream();
  }

  private static List<Long> join(List<Long> older, List<Long> newer) {
    List<Long> all = Stream.concat(older.stream(), newer.stream()).distinct().toList();
    return List.copyOf(all.subList(Math.max(0, all.size() - MOST_REMEMBERED), all.size()));
  }

  public static SchemaHistory read(Input in) {
    return new SchemaHistory(Schema.read(in), in.readList(Input::readLong), in.readBoolean());
  }

  public void write(Output out) {
    latest.write(out);
    out.writeList(deployed, (fingerprint, _) -> out.writeLong(fingerprint))
        .writeBoolean(hadEffects);
  }
}
