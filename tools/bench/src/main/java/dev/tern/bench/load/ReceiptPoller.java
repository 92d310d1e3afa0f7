package dev.tern.bench.load;

import dev.tern.api.Tern;
import dev.tern.api.spi.Answer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Obtains, by receipt, the verdicts of tentative updates that actors made. */
final class ReceiptPoller {
  private static final int PAUSE_MS = 100;

  private final LoadClient lane;
  private final Map<String, Call> open = new LinkedHashMap<>();

  ReceiptPoller(LoadClient lane) {
    this.lane = lane;
  }

  void pursue(String receipt, Call call) {
    lane.opened();
    open.put(receipt, call);
    ask(receipt, lane.region());
  }

  void abandonAll() {
    List.copyOf(open.keySet())
        .forEach(it -> end(it, new Answer.InDoubt("no inquiry brought a verdict")));
  }

  /** The actor that made the update may have been anywhere, so the regions are asked in turn. */
  private void ask(String receipt, int region) {
    int next = (region + 1) % lane.stage().world().workload().regions().size();
    Tern gate = lane.stage().gates().get(region);
    if (gate == null) {
      ask(receipt, next);
    } else if (open.containsKey(receipt)) {
      gate.inquire(
          receipt,
          answer ->
              lane.loop()
                  .execute(
                      () -> {
                        if (answer instanceof Answer.Confirmed
                            || answer instanceof Answer.Rejected) {
                          end(receipt, answer);
                        } else {
                          lane.loop()
                              .scheduleMs(
                                  PAUSE_MS,
                                  () ->
                                      ask(
                                          receipt,
                                          answer instanceof Answer.Tentative ? region : next));
                        }
                      }));
    }
  }

  private void end(String receipt, Answer answer) {
    Call call = open.remove(receipt);
    if (call != null) {
      call.accept(answer);
    }
  }
}
