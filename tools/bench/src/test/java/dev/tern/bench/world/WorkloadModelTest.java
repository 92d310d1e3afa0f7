package dev.tern.bench.world;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tern.bench.Samples;
import dev.tern.bench.workload.LogNormal;
import dev.tern.bench.workload.Op;
import dev.tern.bench.workload.Scale;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WorkloadModelTest {
  private static final int VIRGINIA = 0;
  private static final int OREGON = 1;
  private static final int SYDNEY = 4;
  private static final WorkloadModel OWNERSHIP =
      new WorkloadModel(Samples.shipped("ownership"), new Scale(0.01));

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.7, 1, 1.4})
  void ranksFollowZipfsLaw(double exponent) {
    Zipf zipf = new Zipf(10, exponent);
    int[] counts = new int[10];
    for (int i = 0; i < 1_000_000; i++) {
      counts[zipf.draw(random)]++;
    }

    for (int rank = 0; rank < 10; rank++) {
      assertThat((double) counts[0] / counts[rank])
          .isCloseTo(Math.pow(rank + 1, exponent), withinPercentage(3));
    }
  }

  @Test
  void aSpreadGoesThroughItsTwoPointsAndStopsAtItsMaximum() {
    double[] draws =
        DoubleStream.generate(() -> new LogNormal(600, 6000, 9000).draw(random))
            .limit(200_000)
            .sorted()
            .toArray();

    assertThat(draws[100_000]).isCloseTo(600, withinPercentage(2));
    assertThat(draws[198_000]).isCloseTo(6000, withinPercentage(3));
    assertThat(draws[199_999]).isEqualTo(9000);
  }

  @Test
  void aLotteryDrawsByWeight() {
    AliasSampler lottery = new AliasSampler(new double[] {1, 6, 3});

    assertThat(IntStream.range(0, 100_000).filter(_ -> lottery.draw(random) == 1).count())
        .isCloseTo(60_000L, withinPercentage(2));
  }

  @Test
  void theSameSeedMakesTheSameWorld() {
    assertThat(new WorkloadModel(Samples.small(), new Scale(1)).visits())
        .isEqualTo(new WorkloadModel(Samples.small(), new Scale(1)).visits())
        .isNotEqualTo(new WorkloadModel(Samples.small().withSeed(2), new Scale(1)).visits());
  }

  @Test
  void regionsAddUpToTheQuotedRate() {
    WorkloadModel peak = new WorkloadModel(Samples.shipped("peak"), new Scale(0.01));

    double rate =
        IntStream.range(0, 5)
            .mapToDouble(
                region ->
                    peak.workload().ops().stream()
                        .mapToDouble(op -> peak.rate(op, region, 100_000))
                        .sum())
            .sum();

    assertThat(rate).isCloseTo(5810, withinPercentage(1));
  }

  @Test
  void aBurstLeavesTheMeanUnchanged() {
    WorkloadModel world = new WorkloadModel(Samples.small(), new Scale(1));

    assertThat(world.timeline().loadAt(30_050)).isCloseTo(6, withinPercentage(0.1));
    assertThat(
            IntStream.range(30_000, 32_000)
                .mapToDouble(world.timeline()::loadAt)
                .average()
                .orElseThrow())
        .isCloseTo(2, withinPercentage(0.1));
  }

  @Test
  void aReconnectMovesARegionsSessionsElsewhere() {
    Sessions sessions = OWNERSHIP.sessions();
    int moving = sessions.count(OREGON, 279_000);

    assertThat(sessions.count(SYDNEY, 279_000)).isLessThan(moving / 100);
    assertThat(sessions.count(OREGON, 290_000)).isCloseTo(moving / 2, withinPercentage(5));
    assertThat(sessions.count(SYDNEY, 302_000)).isCloseTo(moving / 2, withinPercentage(5));
    assertThat(sessions.count(OREGON, 345_000)).isZero();
  }

  @Test
  void theRemoteShareOfPicksHasAnotherHome() {
    Op gift = op("gift");

    long remote =
        IntStream.range(0, 50_000)
            .filter(
                _ -> OWNERSHIP.home(OWNERSHIP.pick(gift, 0, VIRGINIA, 0, 0, random)) != VIRGINIA)
            .count();

    assertThat(remote).isCloseTo(10_000L, withinPercentage(4));
  }

  @Test
  void aCallerIsOnTheRosterOfItsOwnMatch() {
    for (int timeMs = 0; timeMs < 400_000; timeMs += 1000) {
      int at = timeMs;
      int session = OWNERSHIP.sessions().draw(VIRGINIA, at, random);

      assertThat(
              IntStream.range(0, 10)
                  .map(place -> OWNERSHIP.pick(op("payout"), session, VIRGINIA, place, at, random)))
          .contains(OWNERSHIP.sessions().player(session));
    }
  }

  private static Op op(String name) {
    return OWNERSHIP.workload().ops().stream()
        .filter(it -> it.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
