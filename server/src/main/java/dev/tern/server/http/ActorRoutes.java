package dev.tern.server.http;

import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Request;
import dev.tern.core.Catalog;
import dev.tern.core.Limits;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.server.json.JsonCalls;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The paths that an application uses: calls, receipts and minted keys. */
final class ActorRoutes {
  private static final List<String> PARAMETERS = List.of("wait", "view", "ifVersion", "move");
  private static final List<String> WAITS = List.of("confirmed", "tentative");
  private static final List<String> VIEWS = List.of("tentative", "confirmed", "latest");
  private static final List<String> MOVES = List.of("no", "here");

  private final Catalog catalog;
  private final Gateway gateway;

  ActorRoutes(Catalog catalog, Gateway gateway) {
    this.catalog = catalog;
    this.gateway = gateway;
  }

  /** {@code /v1/actors/{type}/{key}/{method}} */
  void call(Target target, List<String> idempotencyKeys, byte[] body, Consumer<Response> respond) {
    target.allowOnly(PARAMETERS);
    ActorMethod method = method(target.path().get(2), target.path().get(4));
    boolean awaitVerdict = target.choice("wait", WAITS).equals("confirmed");
    Request request =
        new Request(
            method,
            key(target.path().get(3)),
            arguments(method, body),
            View.valueOf(target.choice("view", VIEWS).toUpperCase(Locale.ROOT)),
            idempotencyKey(idempotencyKeys),
            ifVersion(method, target.parameters().get("ifVersion")),
            target.choice("move", MOVES).equals("here"));
    gateway
        .caller()
        .callOnce(request, awaitVerdict, answer -> respond.accept(AnswerJson.of(method, answer)));
  }

  /** {@code /v1/receipts/{receipt}} */
  void inquire(String token, Consumer<Response> respond) {
    UpdateReceipt receipt;
    try {
      receipt = UpdateReceipt.parse(token);
    } catch (Malformed e) {
      throw BadRequest.malformed("this is not a receipt; pass it exactly as it was issued");
    }
    ActorType<?> type = catalog.type(receipt.actor().type());
    ActorMethod method = type == null ? null : type.method(receipt.method());
    if (method == null) {
      throw BadRequest.notFound("this node does not have the receipt's method; ask one that does");
    }
    gateway
        .caller()
        .inquire(
            token,
            answer -> {
              Answer told =
                  answer instanceof Answer.Tentative it ? it.withReceipt(receipt) : answer;
              respond.accept(AnswerJson.of(method, told));
            });
  }

  /** {@code /v1/keys} */
  Response mintKey() {
    if (gateway.routes().region() == 0) {
      return Response.unavailable("this node does not know its region yet; wait for /readyz");
    }
    return Response.json(200, json -> json.writeStringField("key", gateway.caller().mintKey()));
  }

  private ActorMethod method(String typeName, String methodName) {
    ActorType<?> type = catalog.type(typeName);
    if (type == null) {
      List<String> known = catalog.types().stream().map(ActorType::name).toList();
      throw BadRequest.notFound("there is no actor type \"" + typeName + "\"; use one of " + known);
    }
    for (ActorMethod method : type.methods()) {
      if (method.name().equals(methodName)) {
        return method;
      }
    }
    List<String> known = type.methods().stream().map(ActorMethod::name).toList();
    throw BadRequest.notFound(
        typeName + " has no method \"" + methodName + "\"; use one of " + known);
  }

  private static String key(String key) {
    int bytes = key.getBytes(StandardCharsets.UTF_8).length;
    if (bytes == 0) {
      throw BadRequest.malformed("the key is empty; name the actor between its type and method");
    }
    if (bytes > Limits.KEY_BYTES) {
      throw BadRequest.tooLarge("the key has " + bytes + " bytes; use at most " + Limits.KEY_BYTES);
    }
    return key;
  }

  private static byte[] arguments(ActorMethod method, byte[] body) {
    try {
      return JsonCalls.arguments(method, body);
    } catch (Malformed e) {
      throw BadRequest.malformed(String.valueOf(e.getMessage()));
    }
  }

  private static @Nullable String idempotencyKey(List<String> headers) {
    if (headers.size() > 1 || headers.contains("")) {
      throw BadRequest.malformed("give one Idempotency-Key that is not empty, or none");
    }
    return headers.isEmpty() ? null : headers.getFirst();
  }

  private static long ifVersion(ActorMethod method, @Nullable String value) {
    if (value == null) {
      return Request.ANY_VERSION;
    }
    if (method.kind() != ActorMethod.Kind.UPDATE) {
      throw BadRequest.malformed(method.name() + " is not an update; leave ifVersion out");
    }
    if (!value.matches("[0-9]{1,18}")) {
      throw BadRequest.malformed("ifVersion cannot be \"" + value + "\"; use a version, from 0");
    }
    return Long.parseLong(value);
  }
}
