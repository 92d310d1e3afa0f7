package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

/** Which players get in, and in what order. */
final class LastingConnectionsTest {
  private final ConnectionLimiter sockets = new ConnectionLimiter(2);

  @Test
  void aSubjectWithManyMakesRoomAndOneWithOneDoesNot() {
    Channel oldest = new EmbeddedChannel();
    enters("eve", oldest);
    enters("eve", new EmbeddedChannel());
    assertThat(sockets.takesNewSubjects()).isTrue();
    assertThat(enters("eve", new EmbeddedChannel())).isFalse();

    assertThat(enters("ana", new EmbeddedChannel())).isTrue();

    assertThat(oldest.isOpen()).isFalse();
    assertThat(sockets.takesNewSubjects()).isFalse();
    assertThat(enters("bo", new EmbeddedChannel())).isFalse();
  }

  @Test
  void aHandshakeThatHasBegunGoesFirstThenTheNewestAndOneThatHasClosedNever()
      throws InterruptedException {
    HandshakeQueue queue = new HandshakeQueue(1);
    BlockingQueue<String> done = new LinkedBlockingQueue<>();
    Semaphore free = new Semaphore(0);
    Channel closed = new EmbeddedChannel();
    queue.finish(new EmbeddedChannel(), free::acquireUninterruptibly);
    queue.handshakeOf(new EmbeddedChannel()).execute(() -> done.add("old"));
    queue.finish(new EmbeddedChannel(), () -> done.add("begun"));
    queue.handshakeOf(closed).execute(() -> done.add("closed"));
    queue.handshakeOf(new EmbeddedChannel()).execute(() -> done.add("new"));
    closed.close();

    free.release();

    assertThat(List.of(done.take(), done.take(), done.take()))
        .containsExactly("begun", "new", "old");
  }

  private boolean enters(String subject, Channel channel) {
    return sockets.tryEnter(channel, ConnectionLimiter.Client.servedAs(subject, channel));
  }
}
