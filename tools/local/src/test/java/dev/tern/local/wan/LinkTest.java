package dev.tern.local.wan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LinkTest {
  private static final long MS = 1_000_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void jitterIsAUniformExtraOnTheDelay() {
    var link = new Link(new LinkPlan("a", "b", 50, 4, 0, 1000, null));
    LongSummaryStatistics flights =
        LongStream.generate(() -> link.flightNanos(100, random)).limit(10_000).summaryStatistics();
    assertThat(flights.getMin()).isBetween(50 * MS, 50 * MS + MS / 10);
    assertThat(flights.getMax()).isBetween(54 * MS - MS / 10, 54 * MS);
  }

  @Test
  void eachPacketOfAChunkMayBeLostAndCostARoundTrip() {
    var link = new Link(new LinkPlan("a", "b", 50, 0, 1, 1000, null));
    long[] flights =
        LongStream.generate(() -> link.flightNanos(14_480, random)).limit(100_000).toArray();
    // Ten packets at 1%: 1 - 0.99^10 = 9.56% of chunks, of which 1% lose the second copy too.
    assertThat(LongStream.of(flights).filter(nanos -> nanos >= 150 * MS).count())
        .isBetween(9_200L, 9_900L);
    assertThat(LongStream.of(flights).filter(nanos -> nanos >= 450 * MS).count())
        .isBetween(60L, 130L);
    assertThat(LongStream.of(flights).distinct().sorted().limit(3))
        .containsExactly(50 * MS, 150 * MS, 450 * MS);
  }

  @Test
  void bytesQueueForACappedLinkAndAnIdleOneEarnsNoCredit() {
    var link = new Link(new LinkPlan("a", "b", 0, 0, 0, 8, null));
    assertThat(link.departureNanos(1000, 0)).isEqualTo(MS);
    assertThat(link.departureNanos(2000, 0)).isEqualTo(3 * MS);
    assertThat(link.departureNanos(1000, 100 * MS)).isEqualTo(101 * MS);
  }

  @Test
  void aFlappingLinkStartsCutAndAlternates() {
    var outage = new LinkPlan.Outage(1000, 500, false);
    assertThat(LongStream.of(1000, 1499, 1500, 1999, 2000).mapToObj(outage::cutsAt))
        .containsExactly(true, true, false, false, true);
  }
}
