package dev.tern.core.caller;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.AnswerCodec;
import java.util.function.Consumer;

/**
 * A query of a multi-instance actor whose caller has already been told some version. A copy that is
 * behind that is asked again for a while. After that the confirmed view is read at the sequencer,
 * or refused, and the tentative view is taken as it is, since promise 5 says that it is served.
 */
final class MonotonicQuery extends PendingCall {
  /** A busy copy shows a push within about this time, and the sequencer can still be asked. */
  private static final long CATCH_UP_MS = 600;

  private final long leastVersion;
  private View view;

  MonotonicQuery(ActorId actor, Request query, long leastVersion, Consumer<Answer> listener) {
    super(actor, query, CallId.NONE, 0, listener);
    this.leastVersion = leastVersion;
    this.view = query.view();
  }

  @Override
  View view() {
    return view;
  }

  /** Whether an answer, to the {@code current} attempt or an earlier one, will not do. */
  boolean passesOver(Answer answer, boolean current, long ageMs) {
    if (!(AnswerCodec.basisOf(answer) instanceof Answer.Basis it)
        || it.tentative()
        || it.version() >= leastVersion) {
      return false;
    }
    if (!current) {
      return true;
    }
    boolean catchingUp = it.staleMs() == 0 && ageMs < CATCH_UP_MS;
    if (view == View.CONFIRMED) {
      view = catchingUp ? view : View.LATEST;
      return true;
    }
    return view == View.TENTATIVE && catchingUp;
  }
}
