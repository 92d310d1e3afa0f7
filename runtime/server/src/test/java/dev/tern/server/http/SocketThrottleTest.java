package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whether a socket is read while its client is behind. */
final class SocketThrottleTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();

  SocketThrottleTest() {
    channel.pipeline().addLast(new SocketThrottle(channel, null));
    setWritable(false);
  }

  @Test
  void itsPongsAreRead() {
    channel.writeInbound(new PongWebSocketFrame());

    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void itsCallsWaitUntilItHasCaughtUp() {
    channel.writeInbound(new TextWebSocketFrame("{}"));
    assertThat(channel.config().isAutoRead()).isFalse();

    setWritable(true);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  @ExpectedToFail("C2101")
  void itsPongsAreReadAfterACallToo() {
    channel.writeInbound(new TextWebSocketFrame("{}"));

    assertThat(channel.config().isAutoRead()).isTrue();
  }

  private void setWritable(boolean writable) {
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, writable);
    channel.runPendingTasks();
  }
}
