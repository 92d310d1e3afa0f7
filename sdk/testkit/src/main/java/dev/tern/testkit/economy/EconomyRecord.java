package dev.tern.testkit.economy;

import dev.tern.testkit.invariant.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What clients were told, when regions were destroyed, and what the actors must therefore hold. */
final class EconomyRecord {
  /** Whose destruction may take back what a client was told. */
  enum AtRisk {
    /** The client cannot tell where its actor is. */
    OF_ANY_REGION,
    OF_OWN_REGION,
    /** The same, of a copy's view, which an old site shows until it hears of its successor. */
    OF_OWN_COPY,
    OF_NONE
  }

  /** One call, from when it was made until it was answered. */
  record Told(String region, long sentMs, long answeredMs, AtRisk risk) {}

  /**
   * What was confirmed from {@code fromMs} on may be gone, if it was asked before the promotion.
   */
  static final class LostTail {
    final String region;
    final long fromMs;
    long promotedMs = Long.MAX_VALUE;
    long stoppedMs = Long.MAX_VALUE;

    LostTail(String region, long fromMs) {
      this.region = region;
      this.fromMs = fromMs;
    }

    boolean excuses(Told told) {
      boolean own = told.region().equals(region);
      return told.answeredMs() >= fromMs
          && switch (told.risk()) {
            case OF_ANY_REGION -> told.sentMs() < promotedMs;
            case OF_OWN_REGION -> own && told.sentMs() < promotedMs;
            case OF_OWN_COPY -> own && told.sentMs() < stoppedMs;
            case OF_NONE -> false;
          };
    }
  }

  private record Outcome(int tag, boolean applied, Told told) {}

  private record Sighting(String actor, List<Integer> tags, Told told) {}

  /** By tag, less one. */
  private final List<String> calls = new ArrayList<>();

  private final List<Integer> transfers = new ArrayList<>();
  private final List<Outcome> outcomes = new ArrayList<>();
  private final List<Sighting> sightings = new ArrayList<>();
  final List<LostTail> losses = new ArrayList<>();

  int nextTag() {
    return calls.size() + 1;
  }

  void made(String call, boolean transfer) {
    if (transfer) {
      transfers.add(nextTag());
    }
    calls.add(call);
  }

  void ended(int tag, boolean applied, Told told) {
    outcomes.add(new Outcome(tag, applied, told));
  }

  void saw(String actor, List<Integer> tags, Told told) {
    sightings.add(new Sighting(actor, tags, told));
  }

  /** Holds what each actor has in the end against all that. Returns how many updates were lost. */
  int check(Map<String, List<Integer>> held) {
    Map<Integer, String> holders = new HashMap<>();
    held.forEach(
        (actor, tags) -> {
          for (int tag : tags) {
            if (holders.put(tag, actor) != null) {
              throw new Violation("GoldIsConserved", describe(tag) + " was applied twice");
            }
          }
        });
    for (int tag : transfers) {
      if (holders.containsKey(tag) != holders.containsKey(-tag)) {
        throw new Violation(
            "GoldIsConserved",
            "%s left %s and reached %s"
                .formatted(describe(tag), holders.get(-tag), holders.get(tag)));
      }
    }
    sightings.forEach(it -> checkOrder(it, held.getOrDefault(it.actor(), List.of())));
    int lost = 0;
    for (Outcome it : outcomes) {
      if (it.applied() != holders.containsKey(it.tag())) {
        if (!excused(it.told())) {
          throw new Violation("ConfirmedSurvives", describe(it.tag()) + " belies " + it);
        }
        lost++;
      }
    }
    return lost;
  }

  private void checkOrder(Sighting seen, List<Integer> last) {
    int size = seen.tags().size();
    if ((size > last.size() || !last.subList(0, size).equals(seen.tags()))
        && !excused(seen.told())) {
      throw new Violation("OrderStands", seen + " does not begin " + last);
    }
  }

  private boolean excused(Told told) {
    return losses.stream().anyMatch(it -> it.excuses(told));
  }

  private String describe(int tag) {
    return calls.get(Math.abs(tag) - 1) + " with tag " + tag;
  }
}
