package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.core.schema.Catalog;
import dev.tern.server.json.JsonCalls;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.util.stream.IntStream;

/**
 * Takes requests through HTTP and JSON before the port opens, and calls no actor. Otherwise the
 * first real ones would load several hundred classes on a host's loop, and be interpreted there,
 * with heartbeats waiting.
 */
final class HttpWarmup {
  private static final String REQUEST =
      "POST /v1/actors/Type/key/method?wait=confirmed HTTP/1.1\r\nHost: tern\r\nIdempotency-Key: key\r\nContent-Length: 2\r\n\r\n[]";

  /** The JVM compiles a method once it has been called 200 times, which it checks every 128. */
  private static final int ROUNDS = 300;

  private HttpWarmup() {}

  static void run(Catalog catalog) {
    catalog.types().stream()
        .flatMap(type -> type.methods().stream())
        .findFirst()
        .ifPresent(method -> IntStream.range(0, ROUNDS).forEach(_ -> run(method)));
  }

  private static void run(ActorMethod method) {
    var channel = new EmbeddedChannel(new HttpRequestDecoder(), new HttpResponseEncoder());
    channel.writeInbound(Unpooled.copiedBuffer(REQUEST, US_ASCII));
    HttpRequest request = channel.readInbound();
    RequestTarget _ = RequestTarget.parse(request.uri());
    try {
      byte[] _ = JsonCalls.arguments(method, "[1, \"a\"]".getBytes(US_ASCII));
    } catch (Malformed _) {
      // By then the body has been parsed, which is the part that loads classes.
    }
    OpenRequest exchange = new OpenRequest(request, new HttpMemoryBudget());
    exchange.respond(AnswerJson.of(method, new Answer.Rejected("rehearsed", false)));
    channel.writeOutbound(exchange.encode(true));
    channel.finishAndReleaseAll();
  }
}
