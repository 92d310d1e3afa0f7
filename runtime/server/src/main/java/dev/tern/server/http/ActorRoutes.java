package dev.tern.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.Trace;
import dev.tern.api.spi.Utf8;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.NumberedKey;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.GuardedCaller;
import dev.tern.core.access.RenamedKeys;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.Catalog;
import dev.tern.server.json.JsonCalls;
import dev.tern.server.json.OpenApi;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The paths that an application uses: calls, receipts and minted keys. */
final class ActorRoutes {
  private static final List<String> PARAMETERS =
      List.of("wait", "view", "ifVersion", "minVersion", SeenTokens.FIELD, "move");
  private static final List<String> WAITS = List.of("confirmed", "tentative");
  private static final List<String> VIEWS = List.of("tentative", "confirmed", "latest");
  private static final List<String> MOVES = List.of("no", "here");
  private static final Pattern CHARSET = Pattern.compile("(?i)charset=\"?([^\";\\s]*)");

  private static final Pattern VERSION = Pattern.compile("[0-9]{1,18}");

  /** A token takes up to 80 bytes once parsed, so one body has under a twelfth of the heap. */
  private static final long MOST_BODY_TOKENS = Runtime.getRuntime().maxMemory() >> 10;

  private final AccessPolicy policy;
  private final Catalog catalog;
  private final Gateway gateway;
  private final PauseDetector pauses;

  ActorRoutes(AccessPolicy policy, Gateway gateway) {
    this.policy = policy;
    this.catalog = policy.catalog();
    this.gateway = gateway;
    this.pauses = new PauseDetector(gateway.endpoint(), gateway.routes()::dateMs);
  }

  boolean hasPresence() {
    return catalog.hasPresence();
  }

  /** {@code /v1/actors/{type}/{key}/{method}} */
  void call(
      VerifiedToken pass,
      RequestTarget target,
      HttpHeaders headers,
      byte[] body,
      Consumer<Response> respond) {
    requireUtf8(headers, body);
    Request request =
        request(
                pass,
                target,
                idempotencyKey(headers),
                () -> JsonCalls.parse(body, MOST_BODY_TOKENS))
            .withTrace(Trace.parse(headers.get("traceparent")));
    List<String> dates = headers.getAll(KeyDates.HEADER);
    request =
        dated(
            pass, request, dates.isEmpty() ? null : String.join(",", dates), BadRequest::malformed);
    ActorMethod method = request.method();
    boolean awaitVerdict = target.choice("wait", WAITS).equals("confirmed");
    Topology topology = gateway.routes().topology();
    Consumer<Answer> listener = answer -> respond.accept(AnswerJson.of(method, answer, topology));
    long leastVersion = leastVersion(target, request);
    if (leastVersion > 0) {
      callerFor(pass, body.length).query(request, leastVersion, listener);
    } else {
      callerFor(pass, body.length).callOnce(request, awaitVerdict, listener);
    }
  }

  boolean isQuery(RequestTarget call) {
    return method(call.path().get(2), call.path().get(4)).kind() == ActorMethod.Kind.QUERY;
  }

  /** The call that a target names, whether it came in a URL or over a socket. */
  Request request(
      VerifiedToken pass,
      RequestTarget target,
      @Nullable String idempotencyKey,
      Supplier<JsonNode> body) {
    target.allowOnly(PARAMETERS);
    ActorMethod method = method(target.path().get(2), target.path().get(4));
    String key = key(target.path().get(3));
    View view = View.valueOf(target.choice("view", VIEWS).toUpperCase(Locale.ROOT));
    long ifVersion = ifVersion(method, target.parameters().get("ifVersion"));
    boolean moveHere = target.choice("move", MOVES).equals("here");
    long wallMs = gateway.endpoint().wallMs();
    if (policy.objectionWhateverTheArguments(pass, method, key, moveHere, wallMs)
        instanceof Answer.Invalid objection) {
      throw BadRequest.of(objection);
    }
    byte[] arguments = arguments(method, body);
    try {
      return new Request(method, key, arguments, view, idempotencyKey, ifVersion, moveHere);
    } catch (IllegalArgumentException e) {
      throw BadRequest.malformed(String.valueOf(e.getMessage()));
    }
  }

  /**
   * A request with the date that its client gave, if any. {@code ifAhead} makes the error for one
   * in the future.
   */
  Request dated(
      VerifiedToken pass,
      Request request,
      @Nullable String given,
      Function<String, BadRequest> ifAhead) {
    if (given == null) {
      if (policy.renamedKeys().mayIncludeKeyOfCall(gateway.endpoint().wallMs())
          && isRenamed(pass, request)) {
        throw BadRequest.inDoubt(RenamedKeys.DOUBT.reason());
      }
      if (request.method().kind() != ActorMethod.Kind.QUERY && pauses.justPaused()) {
        throw BadRequest.unavailable("this node has just been paused; try again");
      }
      return request;
    }
    long keyDateMs = KeyDates.parse(given, request.idempotencyKey());
    if (policy.renamedKeys().mayInclude(keyDateMs) && isRenamed(pass, request)) {
      throw BadRequest.inDoubt(RenamedKeys.DOUBT.reason());
    }
    long nowMs = timeMs();
    if (KeyDates.objection(keyDateMs, nowMs) instanceof String objection) {
      throw ifAhead.apply(objection);
    }
    return KeyDates.dated(request, keyDateMs, nowMs);
  }

  /** Whether its key is of a kind among the {@link RenamedKeys}. */
  private static boolean isRenamed(VerifiedToken pass, Request request) {
    return request.idempotencyKey() instanceof String key
        && request.method().kind() != ActorMethod.Kind.QUERY
        && NumberedKey.of(request) == null
        && (!pass.identity().isAnonymous() || key.chars().anyMatch(it -> it > Byte.MAX_VALUE));
  }

  /** The time by which the region dates calls. */
  long timeMs() {
    long timeMs = gateway.routes().dateMs(gateway.endpoint().millis());
    if (timeMs == 0) {
      gateway.routes().doubt(0);
      throw BadRequest.unavailable("this node does not know its region's time yet; try again");
    }
    return timeMs;
  }

  /** {@code /v1/time} */
  Response time() {
    long timeMs = timeMs();
    return Response.json(200, json -> json.writeNumberField("timeMs", timeMs));
  }

  /** The version that a target says its caller has been told, or 0. */
  long leastVersion(RequestTarget target, Request request) {
    long least = 0;
    if (ofQuery("minVersion", target, request) instanceof String given) {
      least = version("minVersion", given);
    }
    if (ofQuery(SeenTokens.FIELD, target, request) instanceof String tokens) {
      long actor = ActorId.of(request.method().type().id(), request.key()).digest();
      least =
          Math.max(
              least, SeenTokens.parse(tokens, gateway.routes().topology()).getOrDefault(actor, 0L));
    }
    return least;
  }

  private static @Nullable String ofQuery(String parameter, RequestTarget target, Request request) {
    String value = target.parameters().get(parameter);
    if (value != null && request.method().kind() != ActorMethod.Kind.QUERY) {
      throw BadRequest.malformed(
          "%s is not a query; generate the client's types again, or leave %s out"
              .formatted(request.method().name(), parameter));
    }
    return value;
  }

  /** {@code /v1/receipts/{receipt}} */
  void inquire(VerifiedToken pass, String token, int bodyBytes, Consumer<Response> respond) {
    GuardedCaller caller = callerFor(pass, bodyBytes);
    ActorMethod method = methodOf(caller.own(token));
    caller.inquire(token, answer -> respond.accept(AnswerJson.of(method, answer)));
  }

  ActorMethod methodOf(UpdateReceipt permitted) {
    if (catalog.methodOfReceipt(permitted.actor(), permitted.method()) instanceof ActorMethod it) {
      return it;
    }
    throw BadRequest.unavailable(catalog.lacking(permitted.actor()).reason());
  }

  /** {@code /v1/openapi.json} */
  Response describe() {
    return Response.text(200, Response.JSON, OpenApi.of(catalog));
  }

  GuardedCaller callerFor(VerifiedToken pass, int heldBytes) {
    return new GuardedCaller(
        gateway.caller(),
        gateway.endpoint(),
        policy,
        gateway.endpoint().allowances(),
        pass,
        heldBytes);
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

  private static byte[] arguments(ActorMethod method, Supplier<JsonNode> body) {
    try {
      return JsonCalls.arguments(method, body.get());
    } catch (Malformed e) {
      throw BadRequest.malformed(String.valueOf(e.getMessage()));
    }
  }

  /** Bytes of another charset may happen to be UTF-8 too, and would be read as other text. */
  private static void requireUtf8(HttpHeaders headers, byte[] body) {
    Matcher declared = CHARSET.matcher(headers.get(HttpHeaderNames.CONTENT_TYPE, ""));
    if (declared.find() && !declared.group(1).matches("(?i)utf-?8")) {
      for (byte b : body) {
        if (b < 0) {
          throw BadRequest.malformed("the body is said not to be UTF-8; send UTF-8, and say so");
        }
      }
    }
  }

  private static @Nullable String idempotencyKey(HttpHeaders headers) {
    List<String> given = headers.getAll("Idempotency-Key");
    if (given.size() > 1 || given.contains("")) {
      throw BadRequest.malformed("give one Idempotency-Key that is not empty, or none");
    }
    if (given.isEmpty()) {
      return null;
    }
    // Each char of a header is one of its bytes.
    byte[] bytes = given.getFirst().getBytes(StandardCharsets.ISO_8859_1);
    if (Utf8.decode(bytes, 0, bytes.length) instanceof String key) {
      return key;
    }
    throw BadRequest.malformed("the Idempotency-Key is not UTF-8; encode it so, or keep to ASCII");
  }

  private static long ifVersion(ActorMethod method, @Nullable String value) {
    if (value == null) {
      return Request.ANY_VERSION;
    }
    if (method.kind() != ActorMethod.Kind.UPDATE) {
      throw BadRequest.malformed(method.name() + " is not an update; leave ifVersion out");
    }
    return version("ifVersion", value);
  }

  private static long version(String parameter, String value) {
    if (!VERSION.matcher(value).matches()) {
      throw BadRequest.malformed(parameter + " cannot be \"" + value + "\"; use a version, from 0");
    }
    return Long.parseLong(value);
  }
}
