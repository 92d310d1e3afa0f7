package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import org.junit.jupiter.api.Test;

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
  void onceItsAnswersPileUpItsCallsWaitUntilItHasCaughtUp() {
    callAfterAnswersOf(64);
    callAfterAnswersOf(255);
    assertThat(channel.config().isAutoRead()).isTrue();
    callAfterAnswersOf(1);
    assertThat(channel.config().isAutoRead()).isFalse();

    channel.flush();
    setWritable(true);
    assertThat(channel.config().isAutoRead()).isTrue();
  }

  @Test
  void itsPongsAreReadAfterACallToo() {
    channel.writeInbound(new TextWebSocketFrame("{}"));

    assertThat(channel.config().isAutoRead()).isTrue();
  }

  private void callAfterAnswersOf(int kib) {
    var _ = channel.write(Unpooled.wrappedBuffer(new byte[kib << 10]));
    channel.writeInbound(new TextWebSocketFrame("{}"));
  }

  private void setWritable(boolean writable) {
    channel.unsafe().outboundBuffer().setUserDefinedWritability(1, writable);
    channel.runPendingTasks();
  }
}
