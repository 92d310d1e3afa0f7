package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClientThrottleTest {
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
