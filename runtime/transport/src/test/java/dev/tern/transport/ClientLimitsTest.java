package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Message;
import dev.tern.core.port.Protocol;
import dev.tern.core.schema.Catalog;
import dev.tern.transport.ConnectionLimiter.Client;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What one client can make a node hold. */
class ClientLimitsTest {
  private record Bytes(Protocol protocol, int count) implements Message {
    @Override
    public void write(Output out) {
      out.writeRaw(new byte[count]);
    }
  }

  record OpenDoor(AccessPolicy policy) implements ClientAuthenticator {
    @Override
    public VerifiedToken admit(@Nullable String token) {
      return VerifiedToken.OPEN;
    }
  }

  private final Transport node =
      Transport.listening(
          TransportSettings.of("test", "east"),
          new InetSocketAddress("127.0.0.1", 0),
          "127.0.0.1",
          new OpenDoor(new AccessPolicy(new Catalog(List.of()), List.of())));
  private final Endpoint loop = node.endpoint(0);
  private final List<Socket> sockets = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    node.close();
  }

  private Socket connect() throws IOException {
    Socket socket = new Socket("127.0.0.1", loop.address().port());
    sockets.add(socket);
    socket.setSoTimeout(30_000);
    socket
        .getOutputStream()
        .write(
            ByteBufUtil.getBytes(
                new Handshake.Hello("test", "", 0, false, "", 0, 0, "", null).encode()));
    assertThat(socket.getInputStream().readNBytes(8))
        .endsWith(Handshake.Verdict.WELCOME.ordinal(), 0);
    return socket;
  }

  /** Times out unless the node hangs up. */
  private static void awaitHangUp(Socket socket) throws IOException {
    try {
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
    } catch (SocketException reset) {
      socket.close();
    }
  }

  @Test
  void onlyANodeCanRaiseTheNumberOfTheCut() throws Exception {
    Party host = new Party(loop);
    CutNumber claimed = new CutNumber();
    claimed.raiseTo(9);
    FrameWriter call = new FrameWriter(claimed);
    call.add(new Note("from a client"));

    connect().getOutputStream().write(call.seal().toBytes());

    assertThat(host.next()).isEqualTo("from a client");
    assertThat(loop.cutNumber().get()).isZero();
  }

  @Test
  void aFrameThatOnlyANodeMaySendEndsTheConnectionBeforeItIsRead() throws IOException {
    Socket socket = connect();
    socket.getOutputStream().write(new Output().writeInt(3 << 20).writeInt(0).toBytes());
    awaitHangUp(socket);
  }

  @Test
  void clientsThatDoNotReadAreDroppedOnceTheLoopHoldsTooMuch() throws Exception {
    Semaphore answered = new Semaphore(0);
    loop.listen(
        Protocol.CALL,
        (from, _) -> {
          for (int i = 0; i < 30; i++) {
            from.send(new Bytes(Protocol.CALL, sockets.size() == 1 ? 1 << 20 : 900 << 10));
          }
          answered.release();
        });
    FrameWriter call = new FrameWriter();
    call.add(new Bytes(Protocol.CALL, 1));

    for (int i = 0; i < 30; i++) { // more than the largest hoard
      connect().getOutputStream().write(call.seal().toBytes());
      assertThat(answered.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
    }

    awaitHangUp(sockets.getFirst());
  }

  @Test
  void theClientThatHoldsMostLosesEvenIfEachOfItsConnectionsHoldsLittle() {
    SlowClientBuffers hoard = new SlowClientBuffers(1000);
    Channel busy = hold(hoard, "shop", 300);
    List<Channel> greedy = Stream.generate(() -> hold(hoard, "thief", 100)).limit(7).toList();
    assertThat(greedy).allMatch(Channel::isOpen);

    hold(hoard, "thief", 100);

    assertThat(busy.isOpen()).isTrue();
    assertThat(greedy).filteredOn(Channel::isOpen).hasSize(3);
  }

  private static Channel hold(SlowClientBuffers hoard, String subject, long bytes) {
    Channel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
    SlowClientBuffers.Share share = hoard.join(channel, () -> bytes);
    share.identify(Client.servedAs(subject, channel));
    share.grew();
    return channel;
  }

  @Test
  void aFullPortMakesRoomAtTheExpenseOfWhoeverHasMost() {
    ConnectionLimiter crowd = new ConnectionLimiter(5);
    Channel peer = enter(crowd);
    crowd.exempt(peer);
    Channel player = enter(crowd);
    crowd.identify(player, Client.servedAs("ana", player));

    List<Channel> idlers = Stream.generate(() -> enter(crowd)).limit(100).toList();

    assertThat(List.of(peer, player)).allMatch(Channel::isOpen);
    assertThat(idlers).filteredOn(Channel::isOpen).isEqualTo(idlers.subList(96, 100));
  }

  private static Channel enter(ConnectionLimiter crowd) {
    Channel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
    crowd.enter(channel);
    return channel;
  }
}
