package dev.tern.local.wan;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns an HTTP {@code CONNECT} into two pipes. Like TCP's own handshake it takes a round trip, and
 * hangs while either direction is cut. Only loopback can be reached through it.
 */
final class ProxyConnect extends ByteToMessageDecoder {
  private static final int MOST_BYTES = 64 << 10;
  private static final ByteBuf END_OF_HEAD = Unpooled.unreleasableBuffer(ascii("\r\n\r\n"));
  private static final Pattern TARGET =
      Pattern.compile("^CONNECT (?:127\\.0\\.0\\.1|localhost):([1-9]\\d{0,4}) HTTP/1\\.[01]\r\n");
  private static final Pattern FROM = Pattern.compile("(?im)^Tern-From: *(\\S+)");
  private static final Pattern TO = Pattern.compile("(?im)^Tern-To: *(\\S+)");

  private static final Pattern FOR = Pattern.compile("(?im)^Tern-For: *(\\S+)");

  private final LinkTable links;
  private final Bootstrap dialer;
  private boolean asked;

  ProxyConnect(LinkTable links, Bootstrap dialer) {
    this.links = links;
    this.dialer = dialer;
  }

  /**
   * Bytes sent ahead of the answer wait in the decoder, which passes them on when it is removed.
   */
  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
    if (asked) {
      context.channel().config().setAutoRead(in.readableBytes() < MOST_BYTES);
      return;
    }
    int end = ByteBufUtil.indexOf(END_OF_HEAD, in);
    if (end >= 0) {
      asked = true;
      int length = end + END_OF_HEAD.readableBytes() - in.readerIndex();
      open(context.channel(), in.readCharSequence(length, US_ASCII).toString());
    } else if (in.readableBytes() > MOST_BYTES) {
      context.close();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable reset) {
    context.close();
  }

  private void open(Channel caller, String head) {
    Matcher target = TARGET.matcher(head);
    Matcher from = FROM.matcher(head);
    Matcher to = TO.matcher(head);
    if (!target.find() || !from.find() || !to.find()) {
      refuse(caller, "400 Expected CONNECT 127.0.0.1:PORT with the headers Tern-From and Tern-To");
      return;
    }
    Link there = links.find(from.group(1), to.group(1));
    Link back = links.find(to.group(1), from.group(1));
    if (there == null || back == null) {
      refuse(caller, "404 No link joins those regions");
      return;
    }
    Matcher origin = FOR.matcher(head);
    if (origin.find()
        && !origin.group(1).equals(from.group(1))
        && links.barsDetour(origin.group(1), to.group(1))) {
      return; // The dial hangs until the relay gives up.
    }
    dialAfterFlight(
        caller,
        new InetSocketAddress("127.0.0.1", Integer.parseInt(target.group(1))),
        there,
        back,
        0);
  }

  private void dialAfterFlight(
      Channel caller, InetSocketAddress target, Link there, Link back, long pauseNanos) {
    Runnable arrive =
        () -> {
          if (!caller.isActive()) {
            return;
          }
          if (there.isCut() || back.isCut()) {
            dialAfterFlight(caller, target, there, back, Pipe.RETRY_NANOS);
            return;
          }
          dialer
              .clone(caller.eventLoop())
              .option(ChannelOption.AUTO_READ, false)
              .handler(new ChannelInboundHandlerAdapter())
              .connect(target)
              .addListener((ChannelFutureListener) dialed -> join(caller, dialed, there, back));
        };
    var _ =
        caller
            .eventLoop()
            .schedule(
                arrive,
                pauseNanos + there.flightNanos(1, ThreadLocalRandom.current()),
                NANOSECONDS);
  }

  private void join(Channel caller, ChannelFuture dialed, Link there, Link back) {
    Channel callee = dialed.channel();
    if (!caller.isActive()) {
      callee.close();
    } else if (dialed.isSuccess()) {
      var replies = new Pipe(back, callee, caller);
      callee.pipeline().addLast(replies);
      replies.send(answer("200 Connection established"), false);
      caller.pipeline().addLast(new Pipe(there, caller, callee)).remove(this);
    } else {
      new Pipe(back, caller, caller).send(answer("502 Nothing listens there"), true);
    }
  }

  private static void refuse(Channel caller, String status) {
    caller.writeAndFlush(answer(status)).addListener(ChannelFutureListener.CLOSE);
  }

  private static ByteBuf answer(String status) {
    return ascii("HTTP/1.1 " + status + "\r\n\r\n");
  }

  private static ByteBuf ascii(String text) {
    return Unpooled.copiedBuffer(text, US_ASCII);
  }
}
