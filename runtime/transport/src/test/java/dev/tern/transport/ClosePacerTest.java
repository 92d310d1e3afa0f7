package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClosePacerTest {
  private static final int PLAYERS = 100;

  /** More than one turn reads. */
  private static final int LAST_WORDS_BYTES = 1000;

  private final Transport transport = Transport.client(TransportSettings.of("test", "east"));
  private final Endpoint loop = transport.endpoint(0);
  private final BlockingQueue<Channel> arrived = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> closed = new LinkedBlockingQueue<>();
  private final AtomicInteger readBytes = new AtomicInteger();
  private final Channel port =
      transport.accept(new InetSocketAddress("127.0.0.1", 0), arrived::add);

  @AfterEach
  void stop() {
    transport.close();
  }

  @Test
  void playersWhoHangUpTogetherAreAllHeardOutAndHoldUpNobodyElse() throws Exception {
    assumeTrue(Epoll.isAvailable());
    List<Socket> players = new ArrayList<>();
    for (int i = 0; i < PLAYERS; i++) {
      players.add(connect("player"));
    }
    Socket peer = connect("peer");

    CompletableFuture<Void> stopped = new CompletableFuture<>();
    CompletableFuture<Void> allGone = new CompletableFuture<>();
    loop.execute(
        () -> {
          stopped.complete(null);
          allGone.join();
        });
    stopped.join();
    for (int i = 0; i < PLAYERS; i += 2) {
      players.get(i).getOutputStream().write(new byte[LAST_WORDS_BYTES]);
      players.get(i).close();
      players.get(i + 1).setSoLinger(true, 0);
      players.get(i + 1).close();
    }
    peer.close();
    allGone.complete(null);

    List<String> order = new ArrayList<>();
    while (order.size() <= PLAYERS) {
      order.add(closed.take());
    }
    assertThat(order.indexOf("peer")).isLessThanOrEqualTo(ClosePacer.MOST_A_ROUND);
    assertThat(readBytes).hasValue(PLAYERS / 2 * LAST_WORDS_BYTES);
  }

  private Socket connect(String kind) throws IOException, InterruptedException {
    Socket socket = new Socket("127.0.0.1", ((InetSocketAddress) port.localAddress()).getPort());
    Channel channel = arrived.take();
    channel
        .config()
        .setRecvByteBufAllocator(new FixedRecvByteBufAllocator(64).maxMessagesPerRead(2));
    channel.closeFuture().addListener(_ -> closed.add(kind));
    CompletableFuture<Void> adopted = new CompletableFuture<>();
    loop.adopt(
        channel,
        () -> {
          channel.pipeline().addLast(new Counter());
          if (kind.equals("player")) {
            loop.paceHangUp(channel);
          }
          adopted.complete(null);
        });
    adopted.join();
    return socket;
  }

  private final class Counter extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
      readBytes.addAndGet(bytes.readableBytes());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
      context.close();
    }
  }
}
