package dev.tern.bench.load;

import dev.tern.api.spi.Answer;
import dev.tern.bench.score.TallyRecorder;
import java.util.Arrays;
import java.util.function.Consumer;

/** Counts, by the second, the calls of a lane's players who have not had to reconnect. */
final class StayedCalls {
  private final LoadClient lane;
  private final long[] made;
  private final long[] onTime;

  StayedCalls(LoadClient lane) {
    this.lane = lane;
    this.made = new long[lane.stage().world().timeline().seconds() + 1];
    this.onTime = new long[made.length];
  }

  Consumer<Answer> counting(TallyRecorder.Entry call, Consumer<Answer> listener) {
    int second = (int) (call.scheduledMs() / 1000);
    made[second]++;
    boolean[] answered = {false};
    return answer -> {
      boolean served = answer instanceof Answer.Confirmed || answer instanceof Answer.Tentative;
      if (!answered[0] && served && lane.nowMs() - call.scheduledMs() <= call.limitMs()) {
        onTime[second]++;
      }
      answered[0] = true;
      listener.accept(answer);
    };
  }

  long made(int fromS, int seconds) {
    return Arrays.stream(made).skip(fromS).limit(seconds).sum();
  }

  long onTime(int fromS, int seconds) {
    return Arrays.stream(onTime).skip(fromS).limit(seconds).sum();
  }
}
