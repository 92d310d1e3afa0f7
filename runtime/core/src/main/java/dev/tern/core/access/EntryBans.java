package dev.tern.core.access;

import dev.tern.api.Identity;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.call.CallerNames;
import dev.tern.core.quarantine.Ban;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bans players from a method, on the loop where they enter, for stops that no host can hold against
 * them: those of an interceptor, and those of a watch, whose runs all its watchers share.
 */
final class EntryBans {
  private static final Logger LOG = LoggerFactory.getLogger(EntryBans.class);
  private static final int OFFENCES = 3;
  private static final int MOST_RECORDS = 4096;

  private static final Answer BANNED =
      new Answer.Invalid(
          Answer.Flaw.FORBIDDEN,
          "this call is quarantined and was not run, because calls like it had to be stopped; try again in ten minutes");

  private record Key(String caller, int type, int method) {
    static Key of(Identity who, ActorMethod method) {
      return new Key(CallerNames.of(who), method.type().id(), method.id());
    }
  }

  private record Tally(int stops, long lastMs) {}

  private final SequencedMap<Key, Tally> oldestFirst = new LinkedHashMap<>();

  /** Null unless the player is banned. Ask before the interceptors run. */
  @Nullable Answer objection(Identity who, ActorMethod method, long nowMs) {
    while (!oldestFirst.isEmpty()
        && nowMs - oldestFirst.firstEntry().getValue().lastMs() > Ban.LASTS_MS) {
      oldestFirst.pollFirstEntry();
    }
    return !oldestFirst.isEmpty()
            && oldestFirst.get(Key.of(who, method)) instanceof Tally it
            && it.stops() >= OFFENCES
        ? BANNED
        : null;
  }

  /** Whether the policy's objection, or the end of a watch, came of a stop. */
  static boolean isStop(@Nullable Answer answer) {
    return AccessPolicy.INTERCEPTOR_STOPPED.equals(answer)
        || (answer instanceof Answer.Rejected it && RunStopped.isReason(it.reason()));
  }

  /** Holds such an answer against a player, if it came of a stop. */
  void note(Identity who, ActorMethod method, @Nullable Answer answer, long nowMs) {
    if (!isStop(answer) || !CallerNames.isPlayer(CallerNames.of(who))) {
      return;
    }
    Key key = Key.of(who, method);
    int stops = oldestFirst.get(key) instanceof Tally it ? it.stops() + 1 : 1;
    oldestFirst.putLast(key, new Tally(stops, nowMs));
    if (oldestFirst.size() > MOST_RECORDS) {
      oldestFirst.pollFirstEntry();
    }
    if (stops == OFFENCES) {
      LOG.warn(
          "Quarantined {} of every {}, for {}, on this loop and for ten minutes",
          method.name(),
          method.type().name(),
          key.caller());
    }
  }
}
