package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.core.port.Loop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A listener that, on hearing that its update was lost with a host, submits it again, for as long
 * as the copy would still know of any later update.
 */
final class Resubmission implements Consumer<Answer> {
  private static final int MAX_TIMES = 3;

  private final Loop loop;
  private final long untilMs;
  private final Consumer<Consumer<Answer>> submit;
  private final Consumer<Answer> listener;
  private Answer.@Nullable Rejected loss;
  private int times;

  Resubmission(Loop loop, Consumer<Consumer<Answer>> submit, Consumer<Answer> listener) {
    this.loop = loop;
    this.untilMs = loop.millis() + UpdateStream.PLACE_KEPT_MS;
    this.submit = submit;
    this.listener = listener;
  }

  @Override
  public void accept(Answer answer) {
    if (answer instanceof Answer.Rejected rejected
        && rejected.lost()
        && times++ < MAX_TIMES
        && loop.millis() < untilMs) {
      loss = rejected;
      submit.accept(this);
    } else {
      // After a tentative answer the listener is owed a verdict, and a refusal is none.
      listener.accept(answer instanceof Answer.Refused && loss != null ? loss : answer);
    }
  }
}
