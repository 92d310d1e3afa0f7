package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.core.call.ClientUpkeep;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientThrottleTest {
  @Test
  void callsThatWereHeldUpOnTheirWayLeaveNoDebt() throws InterruptedException {
    RateLimiter limiter =
        new RateLimiter(new RateLimits(60, 1, 1, List.of()), 1, new TrafficCounters());
    ClientThrottle throttle =
        new ClientThrottle(limiter, new EmbeddedChannel(new ChannelInboundHandlerAdapter()));
    Thread.sleep(3000);

    throttle.spend(Identity.of("ana"), 150, 0, () -> {});
    throttle.spend(Identity.of("ana"), 1, 0, () -> {});

    assertThat(throttle.paused()).isFalse();
  }

  @Test
  void upkeepHasABoundOfItsOwn() {
    RateLimiter limiter =
        new RateLimiter(new RateLimits(1, 1, 1, List.of()), 1, new TrafficCounters());
    ClientUpkeep kind = ClientUpkeep.QUESTIONS;
    long startNanos = System.nanoTime();

    long taken =
        IntStream.range(0, 100_000)
            .filter(_ -> limiter.takeUpkeep(kind, Identity.of("eve")))
            .count();

    long seconds = 1 + (System.nanoTime() - startNanos) / 1_000_000_000;
    assertThat(taken).isBetween(1024L, kind.aSecond() * (kind.burstS() + seconds));
  }

  @Test
  void readsThatAreEachTooSmallToCostAnythingAddUp() {
    RateLimiter limiter =
        new RateLimiter(new RateLimits(1, 1, 1, List.of()), 1, new TrafficCounters());
    ClientThrottle throttle =
        new ClientThrottle(limiter, new EmbeddedChannel(new ChannelInboundHandlerAdapter()));

    for (int read = 0; read < 1000; read++) {
      throttle.spend(Identity.of("eve"), 0, 4000, () -> {});
    }

    assertThat(throttle.paused()).isTrue();
  }
}
