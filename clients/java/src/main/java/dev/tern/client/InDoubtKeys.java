package dev.tern.client;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.AnswerCodec;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The latest idempotency keys whose calls ended in doubt. Such a key is sent again to learn its
 * outcome, and "refused" or "invalid" would then read as if the update had not been applied. Safe
 * on any thread.
 */
final class InDoubtKeys {
  private static final int MOST = 1 << 16;

  record Name(int type, String key, String idempotencyKey) {}

  private final SequencedSet<Name> oldestFirst = new LinkedHashSet<>();

  /** The listener to give a call, which is told no refusal while the call's key is in doubt. */
  Consumer<Answer> observing(Request request, Consumer<Answer> listener) {
    if (!(request.idempotencyKey() instanceof String idempotencyKey)) {
      return listener;
    }
    Name name = new Name(request.method().type().id(), request.key(), idempotencyKey);
    return answer -> listener.accept(judge(name, answer));
  }

  synchronized Answer judge(Name name, Answer answer) {
    if (answer instanceof Answer.InDoubt) {
      oldestFirst.addLast(name);
      if (oldestFirst.size() > MOST) {
        oldestFirst.removeFirst();
      }
    }
    String why =
        switch (answer) {
          case Answer.Refused it -> it.reason();
          case Answer.Invalid it when AnswerCodec.turnedAway(it) -> it.reason();
          default -> null;
        };
    return why != null && oldestFirst.contains(name)
        ? new Answer.InDoubt("an earlier call with this key may have been applied; " + why)
        : answer;
  }
}
