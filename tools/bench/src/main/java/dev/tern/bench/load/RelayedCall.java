package dev.tern.bench.load;

import dev.tern.api.spi.Answer;
import dev.tern.bench.actors.BenchSingleType;
import dev.tern.bench.actors.StepAnswer;
import dev.tern.bench.score.TallyRecorder;
import java.util.List;
import java.util.function.Consumer;

/**
 * A client's call whose actor calls others.
 *
 * @param traces of the call itself and of those nested in it, in the order of their answers
 */
record RelayedCall(LoadClient lane, TallyRecorder.Entry entry, List<CallObserver> traces)
    implements Consumer<Answer> {
  @Override
  public void accept(Answer answer) {
    try {
      score(answer);
    } catch (RuntimeException e) {
      lane.fail(e);
    }
  }

  private void score(Answer answer) {
    if (answer instanceof Answer.Confirmed it && it.result() != null) {
      lane.scorecard().succeeded(entry, traces.size() - 1, lane.nowMs());
      List<StepAnswer> answers = BenchSingleType.RELAY.decode(it.result());
      for (int i = 0; i < traces.size(); i++) {
        hear(traces.get(i), answers.get(i));
      }
    } else {
      // A task is not atomic, so however it failed, any of its writes may have been applied.
      lane.scorecard().failed(answer.toString());
      traces.forEach(CallObserver::doubted);
    }
    lane.closed();
  }

  private void hear(CallObserver trace, StepAnswer heard) {
    if (heard.receipt() == null) {
      trace.confirmed(heard.stamp());
    } else {
      trace.noteAccepted();
      Call call = new Call(entry, trace);
      call.adopt(lane.nowMs());
      lane.inquiries().pursue(heard.receipt(), call);
    }
  }
}
