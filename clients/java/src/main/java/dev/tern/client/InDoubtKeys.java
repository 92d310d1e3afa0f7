package dev.tern.client;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.cluster.DateLeaps;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The latest idempotency keys whose calls ended in doubt. Such a key is sent again to learn its
 * outcome, and "refused" or "invalid" would then read as if the update had not been applied. Safe
 * on any thread.
 */
final class InDoubtKeys {
  static final BooleanSupplier NEVER = () -> false;

  private static final int MOST = 1 << 16;

  record Name(int type, String key, String idempotencyKey) {}

  private static final long NO_DATE = 0;

  /** The region's time of each key's first call, until an answer settles that. */
  private final SequencedMap<Name, Long> oldestFirst = new LinkedHashMap<>();

  /** The listener to give a call, which is told no refusal if the call has a key. */
  Consumer<Answer> observing(Request request, Consumer<Answer> listener) {
    return observing(request, NO_DATE, NEVER, listener);
  }

  /**
   * The same, for a call that is made at this time of the region.
   *
   * @param doubted whether the {@link DeadlockBreaker} may have told the program that the call is
   *     in doubt, so that it will not hear the answer
   */
  Consumer<Answer> observing(
      Request request, long dateMs, BooleanSupplier doubted, Consumer<Answer> listener) {
    if (!(nameOf(request) instanceof Name name)) {
      return listener;
    }
    return answer -> {
      Answer judged = judge(name, dateMs, answer);
      if (doubted.getAsBoolean()) {
        note(name, dateMs);
      }
      listener.accept(judged);
    };
  }

  Request dated(Request request, long dateMs) {
    return nameOf(request) instanceof Name name && request.bornMs() == NO_DATE
        ? request.withBornMs(dateOf(name, dateMs))
        : request;
  }

  /** A repeat that outlasts its key bears the key's last date, so that it is not a new call. */
  synchronized long dateOf(Name name, long dateMs) {
    long firstMs = oldestFirst.getOrDefault(name, NO_DATE);
    return firstMs == NO_DATE ? dateMs : Math.min(dateMs, firstMs + DateLeaps.KEY_LASTS_MS);
  }

  private static @Nullable Name nameOf(Request request) {
    return request.idempotencyKey() instanceof String idempotencyKey
            && request.method().kind() != ActorMethod.Kind.QUERY
        ? new Name(request.method().type().id(), request.key(), idempotencyKey)
        : null;
  }

  synchronized Answer judge(Name name, long dateMs, Answer answer) {
    if (answer instanceof Answer.InDoubt) {
      note(name, dateMs);
    } else if (answer instanceof Answer.Confirmed || answer instanceof Answer.Rejected) {
      oldestFirst.replace(name, NO_DATE);
    }
    return switch (answer) {
      // Another client may have sent the key, such as this program before it crashed.
      case Answer.Refused it -> doubtOfEarlierCall(it.reason());
      case Answer.Invalid it when AnswerCodec.turnedAway(it) && oldestFirst.containsKey(name) ->
          doubtOfEarlierCall(it.reason());
      default -> answer;
    };
  }

  private synchronized void note(Name name, long dateMs) {
    long firstMs = oldestFirst.getOrDefault(name, NO_DATE);
    oldestFirst.putLast(name, firstMs == NO_DATE ? dateMs : firstMs);
    if (oldestFirst.size() > MOST) {
      oldestFirst.pollFirstEntry();
    }
  }

  private static Answer doubtOfEarlierCall(String why) {
    return new Answer.InDoubt(
        "this call did not run, but an earlier one with its key may have; " + why);
  }
}
