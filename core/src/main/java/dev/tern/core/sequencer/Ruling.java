package dev.tern.core.sequencer;

import dev.tern.api.spi.Answer;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.Update;

/**
 * One batch being run for its verdicts. It touches only the state and the page that it is given, so
 * it can be done on any thread that has those to itself.
 */
final class Ruling {
  /** A copy ends a batch well before this, unless the results that it foresaw were far smaller. */
  private static final int MAX_VERDICT_BYTES = 8 << 20;

  private static final Answer TOO_MUCH_AT_ONCE =
      new Answer.Rejected("the updates before this one returned too much; submit it again", false);

  final Follower from;
  final Batch batch;
  private boolean metUnknownMethod;

  Ruling(Follower from, Batch batch) {
    this.from = from;
    this.batch = batch;
  }

  /**
   * Whether an update was rejected because this build lacks its method, or a field of an argument.
   */
  boolean metUnknownMethod() {
    return metUnknownMethod;
  }

  /** {@code checkingSize} declines any update that leaves a state which cannot be saved. */
  void run(LiveState live, Verdicts.Builder page, boolean checkingSize) {
    int bytesBefore = page.weightBytes();
    batch.forEach(
        (update, index) -> {
          if (page.weightBytes() - bytesBefore > MAX_VERDICT_BYTES) {
            page.add(update, TOO_MUCH_AT_ONCE);
          } else if (checkingSize) {
            page.add(update, verdict(live, update, live.applyAndEncode(update)));
          } else {
            page.add(update, verdict(live, update, live.apply(update, batch, index)));
          }
        });
  }

  private Answer verdict(LiveState live, Update update, Answer answer) {
    return switch (answer) {
      case Answer.Confirmed it -> it;
      case Answer.Invalid it -> {
        metUnknownMethod |= live.lacks(update);
        yield new Answer.Rejected(it.reason(), false);
      }
      case Answer.Refused it -> {
        metUnknownMethod |= it.equals(LiveState.NEWER_ARGUMENT);
        yield new Answer.Rejected(it.reason(), false);
      }
      case Answer rejected -> rejected;
    };
  }
}
