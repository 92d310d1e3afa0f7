package dev.tern.server.http;

import dev.tern.core.access.VerifiedToken;
import dev.tern.server.http.PathAuthorizer.Payment;
import dev.tern.transport.ClientThrottle;
import dev.tern.transport.ConnectionLimiter;
import dev.tern.transport.Endpoint;
import dev.tern.transport.SlowClientBuffers;
import dev.tern.transport.Tls;
import io.netty.buffer.Unpooled;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One client's connection. Pipelined requests start as they arrive, so that each is answered within
 * its own deadline, and their responses leave in the order of the requests.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);

  /** A loop that is behind ends a connection with so many open, or refusals fill its turns. */
  private static final int GREEDY_FROM = 8;

  /**
   * A connection is closed if a whole such period passes without a request being completed. A load
   * balancer must be the first to close, or a request could cross that, and some wait 600 s.
   */
  private static final long IDLE_MS = 620_000;

  /** All the requests in one read are started, so this caps a connection's share of a turn. */
  private static final int READ_BYTES = 8192;

  /**
   * A refusal for going past a limit is held back, and the socket is not read meanwhile. A proxy
   * sends nothing else on a connection until it has the response, so only the abuser waits.
   */
  private static final long HOLD_MS = 1000;

  private static final long HOLD_MORE_MS_EACH = 500;

  /** A connection ends with this many refusals held, since even a refusal must be parsed. */
  private static final int MOST_HELD = 8;

  private static final Response TOO_FAST =
      Response.overloaded("this subject or address is past its limit of requests; slow down");

  private final Channel channel;
  private final Endpoint loop;
  private final ConnectionLimiter crowd;
  private final Router router;
  private final HttpMemoryBudget budget;
  private final Queue<OpenRequest> open = new ArrayDeque<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final IdleTimer idle;
  private final PipelineLimit pipelining;
  private final @Nullable ClientThrottle throttle;
  private final RequestMeter meter;
  private @Nullable OpenRequest firstHeld;
  private int held;
  private @Nullable OpenRequest reading;

  /** Whether the latest request has yet to be charged to its subject in full. */
  private boolean owing;

  private SlowClientBuffers.@Nullable Share share;
  private @Nullable String subject;
  private boolean finishing;
  private boolean hangingUp;
  private boolean flushDue;
  private final long acceptedAtMs;
  private long adoptedAtMs;

  HttpConnection(
      Channel channel,
      long acceptedAtMs,
      Endpoint loop,
      Router router,
      HttpMemoryBudget budget,
      ConnectionLimiter crowd,
      @Nullable ClientThrottle throttle) {
    this.throttle = throttle;
    this.meter = new RequestMeter(throttle != null, this::cutOff);
    this.crowd = crowd;
    this.channel = channel;
    this.loop = loop;
    this.acceptedAtMs = acceptedAtMs;
    this.idle = new IdleTimer(loop, IDLE_MS, channel::close);
    this.pipelining = new PipelineLimit(loop, this::pace);
    this.router = router;
    this.budget = budget;
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(256, 2048, READ_BYTES).maxMessagesPerRead(16));
    channel.closeFuture().addListener(_ -> letGo());
  }

  /** At once, and not when the pipeline hears of it: one turn may drop hundreds of connections. */
  private void letGo() {
    open.forEach(OpenRequest::release);
    // Calls that are still running would otherwise pile their responses up here, uncounted.
    open.clear();
    reading = null;
    finishing = true;
    closed.complete(null);
  }

  /** Answers the requests that are open, starts no more, and closes. Any thread may call this. */
  CompletableFuture<Void> finish() {
    loop.execute(
        () -> {
          finishing = true;
          endHold();
        });
    return closed;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addBefore(context.pipeline().context(decoder()).name(), null, meter);
    share = loop.hoard().join(channel, () -> reading == null ? 0 : reading.partialBytes());
    adoptedAtMs = loop.millis();
    router.punctuality().expect();
    idle.start();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
    if (part instanceof HttpRequest request && !finishing) {
      begin(request);
    }
    OpenRequest exchange = reading;
    if (exchange == null) {
      return;
    }
    if (part.decoderResult().isFailure()) {
      finishing = true;
      respond(exchange, BadRequest.unreadable(part.decoderResult().cause()).response());
      return;
    }
    if (part instanceof HttpContent content) {
      meter.notePiece();
      exchange.append(content.content());
    }
    if (part instanceof LastHttpContent) {
      reading = null;
      idle.noteUse();
      if (open.size() == 1
          && !exchange.answered()
          && router.doorFor(exchange.request()) instanceof WebSocketUpgrader door) {
        door.handshakes().submit(channel, () -> upgrade(door));
      } else if (exchange.complete()) {
        route(exchange);
      }
      // If no subject has paid for a large request, only the limit on connections bounds the next.
      finishing |= owing && meter.bytes() > RequestMeter.UNPAID_BYTES;
      meter.begin(RequestMeter.PAID_BYTES);
    }
  }

  private void route(OpenRequest exchange) {
    String uri = exchange.request().uri();
    if (uri.startsWith("/healthz") || uri.startsWith("/readyz")) {
      router.sockets().handshakes().noteProbe(channel);
    }
    byte[] body = exchange.takeBody();
    router.route(
        exchange.request(),
        body,
        router.punctuality().firstWaitMs(acceptedAtMs, adoptedAtMs),
        pass -> admits(exchange, pass, body.length),
        given -> respond(exchange, given));
    if (throttle != null && owing && HttpUtil.isTransferEncodingChunked(exchange.request())) {
      throttle.chargeStranger(body.length);
    }
  }

  /** Has a subject pay for what the headers did not tell: that it is its request, or how large. */
  private boolean admits(OpenRequest exchange, VerifiedToken pass, int bodyBytes) {
    if (throttle != null && owing && !pass.identity().isAnonymous()) {
      owing = false;
      if (!throttle.charges(pass.identity(), Math.max(bodyBytes, meter.bytes()))) {
        hold(exchange);
        return false;
      }
    }
    identify(pass);
    return true;
  }

  /** A proxy's connection carries many subjects, and counts as its first one's. */
  private void identify(VerifiedToken pass) {
    if (throttle != null && !pass.identity().isAnonymous()) {
      throttle.proved(pass.identity());
    }
    if (share != null
        && (subject == null || (subject.isEmpty() && !pass.identity().isAnonymous()))) {
      subject = pass.identity().subject();
      ConnectionLimiter.Client client = ConnectionLimiter.Client.servedAs(subject, channel);
      crowd.identify(channel, client);
      share.identify(client);
    }
  }

  /** Leaves the channel to a WebSocket. Of this object only {@link #finish} still acts. */
  private void upgrade(WebSocketUpgrader door) {
    if (open.size() != 1 || finishing) {
      // It has sent more without waiting for the answer, or either side is closing.
      channel.close();
      return;
    }
    OpenRequest knock = open.remove();
    knock.release();
    idle.cancel();
    channel.pipeline().remove(this).remove(meter);
    door.upgrade(
        channel,
        knock.request(),
        Objects.requireNonNull(share),
        throttle,
        pass -> {
          identify(pass);
          boolean fits =
              door.crowd()
                  .tryEnter(
                      channel,
                      ConnectionLimiter.Client.servedAs(pass.identity().subject(), channel));
          if (fits) {
            crowd.exempt(channel);
          }
          return fits;
        });
  }

  private void begin(HttpRequest request) {
    if (request.decoderResult().isFailure()) {
      request.headers().clear();
    }
    RequestTarget.dropAuthority(request);
    reading = new OpenRequest(request, budget);
    reading.openedAtMs = loop.millis();
    open.add(reading);
    if (open.size() >= PipelineLimit.MOST_WHILE_PROMPT) {
      pace();
    }
    if (open.size() > PipelineLimit.MOST_OPEN) {
      reading.respond(Response.overloaded("this connection has too many requests open"));
    }
    finishing = !HttpUtil.isKeepAlive(request);
    Payment payment = throttle == null ? Payment.WHOLE : router.charge(request, throttle);
    owing = payment == Payment.PART;
    meter.begin(payment == Payment.REFUSED ? RequestMeter.UNPAID_BYTES : RequestMeter.PAID_BYTES);
    if (payment == Payment.REFUSED) {
      hold(reading);
    }
  }

  private void hold(OpenRequest refused) {
    refused.respond(TOO_FAST);
    held++;
    if (held == MOST_HELD) {
      finishing = true;
      decoder().setSingleDecode(true);
      meter.dropAll();
    }
    if (firstHeld == null) {
      firstHeld = refused;
      pace();
      loop.scheduleMs(
          HOLD_MS, () -> loop.scheduleMs(Math.max(0, held - 1) * HOLD_MORE_MS_EACH, this::endHold));
    }
  }

  private HttpRequestDecoder decoder() {
    return channel.pipeline().get(HttpRequestDecoder.class);
  }

  private void cutOff() {
    finishing = true;
    if (reading != null) {
      reading.respond(BadRequest.tooLarge("the request is too large").response());
    }
    pace();
    flush();
  }

  private void endHold() {
    firstHeld = null;
    held = 0;
    flush();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    flush();
  }

  private void respond(OpenRequest exchange, Response response) {
    exchange.respond(response);
    finishing |= open.size() >= GREEDY_FROM && response.body() == LoadShedder.BEHIND.body();
    if (!channel.isOpen()) {
      exchange.release();
    } else if (response.code() == HttpResponseStatus.GATEWAY_TIMEOUT.code()
        || (open.size() == 1 && response.code() < 300 && router.punctuality().lagging())) {
      // Its time is up or may soon be, so it cannot wait behind the loop's other tasks.
      flush();
    } else if (!flushDue) {
      flushDue = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    flushDue = false;
    while (!open.isEmpty() && open.element().answered() && !isHeld(open.element())) {
      OpenRequest exchange = open.remove();
      // A client that was refused before it sent its body may or may not send it now.
      finishing |= exchange.takeContinue();
      boolean keepAlive = !finishing || !open.isEmpty();
      var response = exchange.encode(keepAlive);
      router.responded(response.status().code());
      channel.write(response).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
      // From here the loop's hoard answers for it, so a slow reader holds none of the budget.
      exchange.release();
    }
    if (!open.isEmpty() && !isHeld(open.element()) && open.element().takeContinue()) {
      channel.write(
          new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE),
          channel.voidPromise());
    }
    if (finishing && open.isEmpty()) {
      hangUp();
    } else {
      channel.flush();
      pace();
    }
    if (share != null) {
      share.grew();
    }
  }

  private boolean isHeld(OpenRequest exchange) {
    return exchange.equals(firstHeld);
  }

  private void hangUp() {
    channel.flush();
    if (hangingUp) {
      return;
    }
    hangingUp = true;
    // Closing with a body unread would reset the connection, and could take the response with it.
    long delayMs = reading == null ? 0 : 1000;
    loop.scheduleMs(delayMs, this::closeOnceWritten);
  }

  private void closeOnceWritten() {
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
  }

  private void pace() {
    boolean room = pipelining.hasRoom(open, finishing || router.punctuality().lagging());
    channel.config().setAutoRead(held == 0 && !meter.overrun() && room && channel.isWritable());
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    pace();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      finishing = true;
      if (reading != null) {
        reading.respond(BadRequest.malformed("the request ends early; send all of it").response());
        reading = null;
      }
      flush();
      if (hangingUp) {
        closeOnceWritten();
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    idle.cancel();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException) && Tls.failureIn(cause) == null) {
      LOG.error("Dropping the HTTP connection with {}", channel.remoteAddress(), cause);
    }
    channel.close();
  }
}
