package dev.tern.bench.players;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.server.json.JsonCalls;
import java.util.Locale;

/** Requests as a socket's frames, and its frames as answers. */
final class PlayerFrames {
  private PlayerFrames() {}

  /** A frame that lacks its closing brace, so that each attempt can add its own fields. */
  static String opening(long id, String op, Request request) {
    ActorMethod method = request.method();
    StringBuilder frame = new StringBuilder(256).append("{\"id\":").append(id);
    frame.append(",\"op\":\"").append(op).append("\",\"actor\":\"").append(method.type().name());
    JsonStringEncoder.getInstance().quoteAsString(request.key(), frame.append("\",\"key\":\""));
    frame.append("\",\"method\":\"").append(method.name());
    frame.append("\",\"args\":").append(JsonCalls.argumentsAsJson(method, request.arguments()));
    if (request.view() != View.TENTATIVE) {
      frame
          .append(",\"view\":\"")
          .append(request.view().name().toLowerCase(Locale.ROOT))
          .append('"');
    }
    return frame.append(request.moveHere() ? ",\"move\":\"here\"" : "").toString();
  }

  /** A receipt is left out. */
  static Answer answerIn(JsonNode reply, ActorMethod method) {
    byte[] result =
        reply.hasNonNull("result") ? JsonCalls.result(method, reply.get("result")) : null;
    long version = reply.path("version").asLong();
    String reason = reply.path("reason").asText();
    return switch (reply.path("status").asText()) {
      case "confirmed" -> new Answer.Confirmed(version, result, reply.path("staleMs").asLong());
      case "tentative" ->
          new Answer.Tentative(
              version,
              result,
              reply.path("objection").textValue(),
              reply.path("epoch").asLong(),
              reply.path("position").asLong(),
              reply.path("staleMs").asLong(),
              null);
      case "rejected" -> new Answer.Rejected(reason, reply.path("lost").asBoolean());
      case "refused" -> new Answer.Refused(Answer.Cause.OVERLOADED, reason);
      case "in_doubt" -> new Answer.InDoubt(reason);
      default -> new Answer.Invalid(Answer.Flaw.MALFORMED, reason);
    };
  }
}
