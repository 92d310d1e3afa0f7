package dev.tern.transport;

import dev.tern.core.port.Address;
import dev.tern.transport.Handshake.Hello;
import dev.tern.transport.Handshake.Reply;
import dev.tern.transport.Handshake.Verdict;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Carries a connection between nodes of two other regions. It passes the caller's hello on, so the
 * target judges the caller as if that had dialled, and then it copies bytes without reading them.
 * It dials only directly, so nothing is relayed twice.
 */
final class RelayedConnection implements ConnectAttempt.Listener {
  /** Beyond this, the relay stops reading, and the sender's own queue fills. */
  private static final WriteBufferWaterMark UNSENT = new WriteBufferWaterMark(128 << 10, 256 << 10);

  private final Endpoint endpoint;
  private final Channel caller;
  private final Address target;

  private RelayedConnection(Endpoint endpoint, Channel caller, Address target) {
    this.endpoint = endpoint;
    this.caller = caller;
    this.target = target;
  }

  /** Call it on the endpoint, once the caller's channel belongs to that. */
  static void open(Endpoint endpoint, Channel caller, Hello hello, Address target) {
    RelayedConnection relayed = new RelayedConnection(endpoint, caller, target);
    ConnectAttempt onward = ConnectAttempt.onBehalfOf(hello, endpoint, target, relayed);
    caller.closeFuture().addListener(_ -> onward.cancel());
    caller.pipeline().addLast(new Copier());
  }

  @Override
  public void welcomed(ConnectAttempt dial, Channel callee) {
    endpoint.transport().sockets().prepare(caller);
    callee.pipeline().addLast(new Copier());
    join(caller, callee);
    join(callee, caller);
    caller.writeAndFlush(
        new Reply(Verdict.WELCOME, target.region()).encode(), caller.voidPromise());
  }

  private void join(Channel from, Channel to) {
    // Later than either end would close it, so this ends only what a cut has orphaned.
    long orphanedMs = 3 * endpoint.transport().settings().idleMs();
    to.config().setWriteBufferWaterMark(UNSENT);
    from.pipeline().get(Copier.class).to = to;
    from.pipeline().addFirst(new ReadTimeoutHandler(orphanedMs, TimeUnit.MILLISECONDS));
    from.closeFuture().addListener(_ -> to.close());
  }

  @Override
  public void declined(ConnectAttempt dial, @Nullable String refusal) {
    turnAway(refusal == null ? new Reply(Verdict.ABSENT, "") : new Reply(Verdict.REFUSED, refusal));
  }

  @Override
  public void unanswered(ConnectAttempt dial) {
    turnAway(new Reply(Verdict.NO_ROUTE, ""));
  }

  private void turnAway(Reply reply) {
    caller.writeAndFlush(reply.encode()).addListener(ChannelFutureListener.CLOSE);
  }

  /** Copies what one channel reads to the other, once there is another. */
  private static final class Copier extends ChannelInboundHandlerAdapter {
    @Nullable Channel to;

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      if (to == null) {
        context.fireChannelRead(bytes).close(); // The caller did not wait to be welcomed.
      } else {
        to.write(bytes, to.voidPromise());
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (to != null) {
        to.flush();
      }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      if (to != null) {
        to.config().setAutoRead(context.channel().isWritable());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (to != null) {
        Sockets.reset(to);
      }
      context.close();
    }
  }
}
