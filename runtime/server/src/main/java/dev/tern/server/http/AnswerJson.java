package dev.tern.server.http;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.AbsentUpdate;
import dev.tern.core.access.SubjectQuotas;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.directory.Topology;
import dev.tern.server.json.JsonCalls;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The status code and body of each kind of answer. */
final class AnswerJson {
  private static final Logger LOG = LoggerFactory.getLogger(AnswerJson.class);

  private AnswerJson() {}

  static Response of(ActorMethod method, Answer answer) {
    return of(method, answer, false, null);
  }

  /** For a call, which may be of a task. */
  static Response of(ActorMethod method, Answer answer, Topology whenCalled) {
    return of(method, answer, false, SeenTokens.of(answer, whenCalled));
  }

  /** A socket's updates have an order, so its tentative answers also say where their view ends. */
  static Response placed(ActorMethod method, Answer answer, Topology whenCalled) {
    return of(method, answer, true, SeenTokens.of(answer, whenCalled));
  }

  private static Response of(
      ActorMethod method, Answer answer, boolean placed, @Nullable String seen) {
    try {
      return render(method, answer, placed, seen);
    } catch (Malformed | UncheckedIOException e) {
      if (method.kind() == ActorMethod.Kind.QUERY && JsonCalls.NULL_KEY.equals(e.getMessage())) {
        return Response.failure(400, "invalid", "the result has no JSON form: " + e.getMessage());
      }
      // The call has run, so neither "refused" nor "invalid" would be true.
      LOG.error(
          "The result of {}.{} has no JSON form here", method.type().name(), method.name(), e);
      return Response.failure(
          504,
          "in_doubt",
          "this node cannot read the result, and its log says why; check that all nodes run the"
              + " same application, and retry with the same Idempotency-Key");
    }
  }

  private static Response render(
      ActorMethod method, Answer answer, boolean placed, @Nullable String seen) {
    return switch (answer) {
      case Answer.Confirmed it ->
          Response.json(
              200,
              json -> {
                confirmed(method, it, json);
                seen(seen, json);
              });
      case Answer.Tentative it ->
          Response.json(
              method.kind() == ActorMethod.Kind.UPDATE ? 202 : 200,
              json -> {
                tentative(method, it, json);
                if (placed) {
                  json.writeNumberField("epoch", it.epoch());
                  json.writeNumberField("position", it.position());
                }
              });
      case Answer.Rejected it ->
          Response.json(
              409,
              json -> {
                rejected(it, json);
                seen(seen, json);
              });
      case Answer.Refused it when SubjectQuotas.isRefusal(it) -> Response.overloaded(it.reason());
      case Answer.Refused it ->
          it.cause() == Answer.Cause.OVERLOADED
              ? Response.shed(it.reason())
              : Response.unavailable(it.reason());
      case Answer.InDoubt it when it.equals(CallDates.TOO_OLD) -> finalDoubt(504, it.reason());
      case Answer.Invalid it when it.equals(UpdateReceipt.EXPIRED) -> finalDoubt(404, it.reason());
      case Answer.InDoubt it -> Response.failure(504, "in_doubt", it.reason());
      case Answer.Invalid it -> BadRequest.of(it).response();
    };
  }

  /** A doubt that asking again will not settle. */
  private static Response finalDoubt(int code, String reason) {
    return Response.json(
        code,
        json -> {
          json.writeStringField("status", "in_doubt");
          json.writeStringField("reason", reason);
          json.writeBooleanField("final", true);
        });
  }

  private static void confirmed(ActorMethod method, Answer.Confirmed answer, JsonGenerator json)
      throws IOException {
    json.writeStringField("status", "confirmed");
    result(method, answer.result(), json);
    boolean dropped =
        method instanceof AbsentUpdate
            ? answer.result() == null || answer.result().length > 0
            : answer.result() == null && method.result() != Shape.Primitive.VOID;
    if (dropped) {
      json.writeBooleanField("resultDropped", true);
    }
    version(answer.version(), answer.staleMs(), json);
  }

  private static void tentative(ActorMethod method, Answer.Tentative answer, JsonGenerator json)
      throws IOException {
    json.writeStringField("status", "tentative");
    result(method, answer.result(), json);
    version(answer.version(), answer.staleMs(), json);
    if (answer.receipt() != null) {
      json.writeStringField("receipt", answer.receipt().token());
    }
    if (answer.objection() != null) {
      json.writeStringField("objection", answer.objection());
    }
  }

  private static void rejected(Answer.Rejected answer, JsonGenerator json) throws IOException {
    json.writeStringField("status", "rejected");
    json.writeStringField("reason", answer.reason());
    if (answer.lost()) {
      json.writeBooleanField("lost", true);
    }
    if (answer.basis() instanceof Answer.Basis basis) {
      version(basis.version(), basis.staleMs(), json);
      if (basis.tentative()) {
        json.writeBooleanField("tentative", true);
      }
    }
  }

  private static void result(ActorMethod method, byte @Nullable [] result, JsonGenerator json)
      throws IOException {
    json.writeFieldName("result");
    if (result == null || method instanceof AbsentUpdate) {
      json.writeNull();
    } else {
      JsonCalls.writeResult(method, result, json);
    }
  }

  private static void seen(@Nullable String token, JsonGenerator json) throws IOException {
    if (token != null) {
      json.writeStringField(SeenTokens.FIELD, token);
    }
  }

  private static void version(long version, long staleMs, JsonGenerator json) throws IOException {
    json.writeNumberField("version", version);
    if (staleMs > 0) {
      json.writeNumberField("staleMs", staleMs);
    }
  }
}
