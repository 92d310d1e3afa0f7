package dev.tern.core.quarantine;

import dev.tern.core.ActorId;
import dev.tern.core.call.CallerNames;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Keeps a bug that many meet from filling one loop with stops. While those of a method come in a
 * row, their caller rests from it after each. Everybody does only if the last two callers differ.
 * Nothing is stored, or told to another loop.
 */
final class StopThrottle {
  /** Ten times what a stop takes when many come in a row. */
  private static final long REST_MS = 100;

  /** Stops that are further apart leave the loop most of its time. */
  private static final long IN_A_ROW_MS = 1000;

  /** Fewer callers, or actors of one that speaks for many, are left to their own bans. */
  private static final int MANY = 5;

  /**
   * One caller's letters and reminders rest only from so many actors on. Fewer cost the loop less
   * if they run together, under the limit that the first stop has cut, than if they outlast that.
   */
  private static final int MANY_ACTORS = 16;

  private enum Resting {
    NOBODY,
    ITS_CALLER,
    EVERYBODY
  }

  private record Method(int type, int id) {}

  private record Source(String caller, String key) {}

  private record Stop(String caller, long atMs, Resting resting, int sources) {}

  /** These have no more entries than the application has methods. */
  private final Map<Method, Stop> latest = new HashMap<>();

  private final Map<Method, SequencedMap<Source, Long>> lastStopsMs = new HashMap<>();

  private long restUntilMs = Long.MIN_VALUE;

  void stopped(String caller, ActorId actor, int method, long nowMs) {
    Method of = new Method(actor.type(), method);
    SequencedMap<Source, Long> sources =
        lastStopsMs.computeIfAbsent(of, _ -> new LinkedHashMap<>());
    sources.putLast(new Source(caller, CallerNames.isOne(caller) ? "" : actor.key()), nowMs);
    if (sources.size() > MANY_ACTORS) {
      sources.pollFirstEntry();
    }
    sources.values().removeIf(atMs -> nowMs - atMs > Ban.LASTS_MS);
    Resting resting = Resting.NOBODY;
    if (sources.size() >= MANY
        && latest.get(of) instanceof Stop last
        && nowMs - last.atMs < IN_A_ROW_MS) {
      resting = last.caller.equals(caller) ? Resting.ITS_CALLER : Resting.EVERYBODY;
    }
    latest.put(of, new Stop(caller, nowMs, resting, sources.size()));
    restUntilMs = nowMs + REST_MS;
  }

  /** Spares a loop that has had no stop a look at its clock. */
  boolean hasHadAny() {
    return !latest.isEmpty();
  }

  boolean followsAStop(long nowMs) {
    return nowMs < restUntilMs;
  }

  boolean holdsBackLetter(String caller, ActorId actor, int method, long nowMs) {
    return holdsBack(caller, actor, method, nowMs)
        && latest.get(new Method(actor.type(), method)) instanceof Stop last
        && (last.resting == Resting.EVERYBODY || last.sources == MANY_ACTORS);
  }

  boolean holdsBack(String caller, ActorId actor, int method, long nowMs) {
    return latest.get(new Method(actor.type(), method)) instanceof Stop last
        && nowMs - last.atMs < REST_MS
        && switch (last.resting) {
          case NOBODY -> false;
          case ITS_CALLER -> last.caller.equals(caller);
          case EVERYBODY -> true;
        };
  }
}
