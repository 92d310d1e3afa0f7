package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A listener that, on hearing that its update was lost with a host, submits it again. */
final class Resubmission implements Consumer<Answer> {
  private static final int MAX_TIMES = 3;

  private final Consumer<Consumer<Answer>> submit;
  private final Consumer<Answer> listener;
  private Answer.@Nullable Rejected loss;
  private int times;

  Resubmission(Consumer<Consumer<Answer>> submit, Consumer<Answer> listener) {
    this.submit = submit;
    this.listener = listener;
  }

  @Override
  public void accept(Answer answer) {
    if (answer instanceof Answer.Rejected rejected && rejected.lost() && times++ < MAX_TIMES) {
      loss = rejected;
      submit.accept(this);
    } else {
      // After a tentative answer the listener is owed a verdict, and a refusal is none.
      listener.accept(answer instanceof Answer.Refused && loss != null ? loss : answer);
    }
  }
}
