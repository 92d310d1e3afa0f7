package dev.tern.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.core.Catalog;
import dev.tern.server.json.JsonCalls;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;

/**
 * Takes one request through HTTP and JSON before the port opens, and calls no actor. Otherwise the
 * first real one would load several hundred classes on a host's loop, with heartbeats waiting.
 */
final class Rehearsal {
  private static final String REQUEST =
      "POST /v1/actors/Type/key/method?wait=confirmed HTTP/1.1\r\nContent-Length: 2\r\n\r\n[]";

  private Rehearsal() {}

  static void run(Catalog catalog) {
    catalog.types().stream()
        .flatMap(type -> type.methods().stream())
        .findFirst()
        .ifPresent(Rehearsal::run);
  }

  private static void run(ActorMethod method) {
    var channel = new EmbeddedChannel(new HttpRequestDecoder(), new HttpResponseEncoder());
    channel.writeInbound(Unpooled.copiedBuffer(REQUEST, US_ASCII));
    HttpRequest request = channel.readInbound();
    Target _ = Target.parse(request.uri());
    try {
      byte[] _ = JsonCalls.arguments(method, "[1, \"a\"]".getBytes(US_ASCII));
    } catch (Malformed _) {
      // By then the body has been parsed, which is the part that loads classes.
    }
    Exchange exchange = new Exchange(request, new Budget());
    exchange.respond(AnswerJson.of(method, new Answer.Rejected("rehearsed", false)));
    channel.writeOutbound(exchange.encode(true));
    channel.finishAndReleaseAll();
  }
}
