package dev.tern.server.http;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One request on its way to a response, and its share of the node's memory budget. */
final class OpenRequest {
  /** Room for the largest arguments, which take more bytes as JSON. */
  static final int LARGEST_BODY_BYTES = 2 * Limits.ARGUMENT_BYTES;

  private static final int OVERHEAD_BYTES = 2048;
  private static final int PIECE_OVERHEAD_BYTES = 32;
  private static final int LARGE_BYTES = 16 << 10;

  private static final Response NO_ROOM =
      Response.failure(
          504,
          "in_doubt",
          "the call has run, but this node holds too many large responses that are not being read; retry with the same Idempotency-Key");

  long openedAtMs;

  private final HttpRequest request;
  private final HttpMemoryBudget budget;

  /**
   * In the pieces that it came in, because one growing array would take up to four times the room.
   */
  private List<byte[]> body = new ArrayList<>(1);

  private int bodyBytes;
  private int requestBytes;
  private int largeBodyBytes;
  private int responseBytes;
  private boolean continueOwed;
  private @Nullable Response response;

  OpenRequest(HttpRequest request, HttpMemoryBudget budget) {
    this.request = request;
    this.budget = budget;
    this.continueOwed = HttpUtil.is100ContinueExpected(request);
    charge(HttpUtil.getContentLength(request, 0L), isCall() ? OVERHEAD_BYTES : 0);
  }

  /**
   * Probes and metrics pass for free, or an overloaded node would be taken for a dead one. A path
   * with an escape may be anything.
   */
  private boolean isCall() {
    return request.uri().startsWith("/v1/") || request.uri().contains("%");
  }

  HttpRequest request() {
    return request;
  }

  /** Adds to the body. Once there is a response, the rest of the body is read and dropped. */
  void append(ByteBuf more) {
    continueOwed = false;
    if (response == null
        && more.isReadable()
        && charge(bodyBytes + (long) more.readableBytes(), 0)) {
      bodyBytes += more.readableBytes();
      body.add(ByteBufUtil.getBytes(more));
    }
  }

  private boolean charge(long wholeBytes, int moreBytes) {
    if (wholeBytes > LARGEST_BODY_BYTES) {
      String reason = "the body is too large; send at most " + LARGEST_BODY_BYTES + " bytes";
      respond(BadRequest.tooLarge(reason).response());
    } else if (moreBytes >= LARGE_BYTES && budget.largeBodies().tryAcquire(moreBytes)) {
      largeBodyBytes += moreBytes;
    } else if (moreBytes < LARGE_BYTES && budget.requests().tryAcquire(moreBytes)) {
      requestBytes += moreBytes;
    } else {
      respond(Response.overloaded("this node has too many requests open; retry shortly"));
    }
    return response == null;
  }

  /**
   * What has come of a body. The node's budget is charged only once it is whole, so that a slow
   * sender holds none of it.
   */
  int partialBytes() {
    return bodyBytes + body.size() * PIECE_OVERHEAD_BYTES;
  }

  /** Charges for the whole body, and returns whether the request is to be served. */
  boolean complete() {
    return response == null && charge(bodyBytes, bodyBytes);
  }

  byte[] takeBody() {
    Output whole = new Output(bodyBytes);
    body.forEach(whole::writeRaw);
    dropBody();
    return whole.array();
  }

  private void dropBody() {
    body = new ArrayList<>(0);
    bodyBytes = 0;
  }

  /** True at most once, if the client waits for leave to send its body. */
  boolean takeContinue() {
    boolean owed = continueOwed;
    continueOwed = false;
    return owed;
  }

  /** The first response stands. */
  void respond(Response given) {
    if (response == null) {
      release();
      // One of any size fits, as the JSON of a large state, but no two such at once.
      int bytes = Math.min(given.body().length, HttpMemoryBudget.POOL_BYTES / 4 * 3);
      boolean charged = bytes >= LARGE_BYTES && isCall();
      boolean fits = !charged || budget.largeResponses().tryAcquire(bytes);
      responseBytes = charged && fits ? bytes : 0;
      response = fits ? given : NO_ROOM;
    }
  }

  void release() {
    dropBody();
    budget.requests().release(requestBytes);
    budget.largeBodies().release(largeBodyBytes);
    budget.largeResponses().release(responseBytes);
    requestBytes = 0;
    largeBodyBytes = 0;
    responseBytes = 0;
  }

  boolean answered() {
    return response != null;
  }

  FullHttpResponse encode(boolean keepAlive) {
    Response given = Objects.requireNonNull(response);
    FullHttpResponse encoded =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(given.code()),
            request.method().equals(HttpMethod.HEAD)
                ? Unpooled.EMPTY_BUFFER
                : Unpooled.wrappedBuffer(given.body()));
    encoded
        .headers()
        .set(HttpHeaderNames.CONTENT_TYPE, given.contentType())
        .setInt(HttpHeaderNames.CONTENT_LENGTH, given.body().length)
        .set(HttpHeaderNames.DATE, DateFormatter.format(Date.from(Instant.now())))
        .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
        .set(HttpHeaderNames.CONNECTION, keepAlive ? "keep-alive" : "close");
    given.headers().forEach(encoded.headers()::set);
    return encoded;
  }
}
