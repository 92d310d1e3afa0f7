package dev.tern.core.sight;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tern.core.ActorId;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SamplingTest {
  private final CallSampler sampler = new CallSampler();
  private final HotActors heat = new HotActors();

  @Test
  void fewCallsAreAllPickedAgainOnceASurgeIsOver() {
    LongStream.range(0, 1_000_000).forEach(_ -> sampler.weigh());
    sampler.nextPeriod();
    sampler.nextPeriod();
    sampler.weigh();

    assertThat(LongStream.range(0, 100).map(_ -> sampler.weigh())).containsOnly(1L);
  }

  @Test
  void aSurgeIsPickedThinlyAndItsWeightsAddUp() {
    long[] weights =
        LongStream.range(0, 1_000_000).map(_ -> sampler.weigh()).filter(it -> it > 0).toArray();

    assertThat(weights.length).isLessThan(4000);
    assertThat(LongStream.of(weights).sum()).isBetween(990_000L, 1_000_000L);
  }

  @Test
  void aHotActorStandsOutOfACrowdThoughItsCallsComeInARhythm() {
    ActorId hot = ActorId.of(1, "hot");
    int periods = 50;
    long callsAPeriod = 100_000;
    long estimate = 0;
    for (int period = 0; period < periods; period++) {
      for (int call = 0; call < callsAPeriod; call++) {
        long weight = sampler.weigh();
        if (weight > 0) {
          heat.add(call % 4 == 0 ? hot : ActorId.of(1, "player-" + call), weight);
        }
      }
      sampler.nextPeriod();
      List<HotActors.Spot> hottest = heat.take();
      assertThat(hottest).extracting(HotActors.Spot::actor).containsExactly(hot);
      estimate += hottest.getFirst().calls();
    }

    // One period's estimate is off by about 9%, and so the sum by about 1.3%.
    assertThat(estimate).isCloseTo(periods * callsAPeriod / 4L, withinPercentage(4));
  }

  @Test
  void aBucketHoldsItsUpperBound() {
    Histogram histogram = new Histogram();
    histogram.record(500, 2);
    histogram.record(501, 3);
    histogram.record(3_600_000_000L, 1);

    assertThat(histogram.counts()).startsWith(2, 3, 0).endsWith(0, 1);
  }
}
