package dev.tern.transport;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.core.port.Address;
import dev.tern.transport.Handshake.Hello;
import dev.tern.transport.Handshake.Reply;
import dev.tern.transport.Handshake.Verdict;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLHandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the hello on an accepted channel, and moves the channel to the endpoint that it names. */
final class InboundHandshake extends ByteToMessageDecoder {
  private static final Logger LOG = LoggerFactory.getLogger(InboundHandshake.class);

  private final Transport transport;
  private final PeerAuthenticator admission;
  private @Nullable Future<?> deadline;
  private boolean turnedAway;
  private boolean relaying;

  InboundHandshake(Transport transport, PeerAuthenticator admission) {
    this.admission = admission;
    this.transport = transport;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    after(context, ConnectAttempt.TIMEOUT_MS, () -> closeUnlessPaidFor(context));
  }

  private void closeUnlessPaidFor(ChannelHandlerContext context) {
    if (context.pipeline().get(SslHandler.class) == null) {
      context.close();
    } else {
      after(context, ConnectAttempt.MORE_ONCE_ANSWERED_MS, context::close);
    }
  }

  private void after(ChannelHandlerContext context, long delayMs, Runnable task) {
    deadline = context.executor().schedule(task, delayMs, TimeUnit.MILLISECONDS);
  }

  @Override
  protected void handlerRemoved0(ChannelHandlerContext context) {
    if (deadline != null) {
      deadline.cancel(false);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf stream, List<Object> unused) {
    try {
      Input body = turnedAway ? null : Handshake.unwrap(stream);
      if (body != null) {
        admit(context.channel(), Hello.read(body), stream);
      }
    } catch (Malformed e) {
      admission.report(context.channel(), String.valueOf(e.getMessage()));
      Verdict verdict = relaying ? Verdict.NO_ROUTE : Verdict.REFUSED;
      turnAway(context.channel(), new Reply(verdict, String.valueOf(e.getMessage())));
    }
    if (turnedAway) {
      stream.skipBytes(stream.readableBytes());
    }
  }

  private void admit(Channel channel, Hello hello, ByteBuf rest) {
    relaying = hello.onward() != null;
    String cluster = transport.settings().cluster();
    if (!hello.cluster().equals(cluster)) {
      throw new Malformed(
          "this node is in cluster \"" + cluster + "\"; check the caller's cluster name and seeds");
    }
    Transport wanted = relaying ? transport : transport.serving(hello.wanted());
    if (!hello.node() && wanted.settings().isFar(hello.wanted())) {
      // A client is told no region in its welcome. It may be looking for one that is promoted.
      turnAway(channel, new Reply(Verdict.ABSENT, "no region " + hello.wanted()));
      return;
    }
    if (isForeign(hello, wanted.settings())) {
      throw new Malformed(
          "the two nodes have disks of different clusters, or of different stores of one region; stop the one that is out of place");
    }
    if (rest.isReadable()) {
      throw new Malformed("the caller did not wait to be welcomed");
    }
    PeerAuthenticator.Admission welcome = admission.admit(channel, hello);
    if (hello.onward() instanceof Address target) {
      relay(channel, hello, target);
      return;
    }
    Endpoint endpoint = wanted.find(hello.endpoint());
    if (endpoint == null) {
      turnAway(channel, new Reply(Verdict.ABSENT, "no endpoint " + hello.endpoint()));
      return;
    }
    channel.pipeline().remove(this);
    // The welcome comes from the endpoint's own thread, so it proves that the thread is running.
    endpoint.adopt(
        channel,
        () -> {
          transport.sockets().prepare(channel);
          welcome.attach().accept(endpoint);
          String region = hello.node() ? wanted.settings().region() : "";
          Reply reply = new Reply(Verdict.WELCOME, region, welcome.subject());
          channel.writeAndFlush(reply.encode(), channel.voidPromise());
        });
  }

  private void relay(Channel channel, Hello hello, Address target) {
    TransportSettings settings = transport.settings();
    if (!hello.node() || !settings.isFar(hello.region()) || !settings.isFar(target.region())) {
      throw new Malformed("this node relays only between nodes of other regions");
    }
    Endpoint endpoint = transport.relayEndpoint();
    channel.pipeline().remove(this);
    endpoint.adopt(channel, () -> RelayedConnection.open(endpoint, channel, hello, target));
  }

  private static boolean isForeign(Hello hello, TransportSettings settings) {
    NodeIds own = settings.ids().get();
    if (hello.clusterId() == 0 || own.cluster() == 0 || hello.endpoint() == own.openEndpoint()) {
      return false;
    }
    return hello.clusterId() != own.cluster()
        || (hello.storeId() != own.store() && hello.region().equals(settings.region()));
  }

  private void turnAway(Channel channel, Reply reply) {
    turnedAway = true;
    channel.writeAndFlush(reply.encode()).addListener(ChannelFutureListener.CLOSE);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (Tls.failureIn(cause) instanceof SSLHandshakeException failure) {
      admission.report(context.channel(), "TLS failed: " + Tls.reasonFor(failure));
    }
    LOG.debug("A handshake with {} broke off", context.channel().remoteAddress(), cause);
    context.close();
  }
}
