package dev.tern.server.http;

import dev.tern.api.Invalid;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.effects.DeadLetterOrder;
import dev.tern.transport.ClientThrottle;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the code that answers a request, on one loop. */
final class Router {
  private final Gateway gateway;
  private final ActorRoutes actors;
  private final DataRoutes data;
  private final OperatorRoutes operator;
  private final OriginCheck origins;
  private final PathAuthorizer clearance;
  private final WebSocketUpgrader sockets;
  private final LoadShedder punctuality;

  Router(
      Gateway gateway,
      ActorRoutes actors,
      OperatorRoutes operator,
      OriginCheck origins,
      PathAuthorizer clearance,
      WebSocketUpgrader sockets) {
    this.sockets = sockets;
    this.gateway = gateway;
    this.actors = actors;
    this.data = new DataRoutes(clearance.access().policy().catalog(), gateway);
    this.operator = operator;
    this.origins = origins;
    this.clearance = clearance;
    this.punctuality = sockets.punctuality();
  }

  void responded(int code) {
    operator.responded(code);
  }

  PathAuthorizer.Payment charge(HttpRequest request, ClientThrottle throttle) {
    return clearance.charge(request, throttle);
  }

  WebSocketUpgrader sockets() {
    return sockets;
  }

  LoadShedder punctuality() {
    return punctuality;
  }

  /**
   * Responds on this loop, now or later. If it responds twice, the first must stand.
   *
   * @param admits hears whose request it is, unless it is turned away. If it says no, it responds.
   */
  void route(
      HttpRequest request,
      byte[] body,
      long waitedMs,
      Predicate<VerifiedToken> admits,
      Consumer<Response> reply) {
    Consumer<Response> respond = reply;
    try {
      if (origins.check(request.headers()) instanceof String origin) {
        respond = given -> reply.accept(given.with(Map.of("Access-Control-Allow-Origin", origin)));
        if (request.method().equals(HttpMethod.OPTIONS)) {
          respond.accept(OriginCheck.PREFLIGHT);
          return;
        }
      }
      RequestTarget target = RequestTarget.parse(request.uri());
      VerifiedToken pass = clearance.check(request, target);
      if (admits.test(pass)) {
        dispatch(request, target, pass, body, waitedMs, respond);
      }
    } catch (Invalid e) {
      respond.accept(PathAuthorizer.challenge(request, BadRequest.of(e.answer()).response()));
    } catch (BadRequest e) {
      respond.accept(e.response());
    }
  }

  /**
   * The door, if the request asks for a WebSocket and may have one. Else {@link #route} says why.
   */
  @Nullable WebSocketUpgrader doorFor(HttpRequest request) {
    if (!WebSocketUpgrader.isKnock(request)) {
      return null;
    }
    try {
      origins.check(request.headers());
      return sockets;
    } catch (BadRequest foreign) {
      return null;
    }
  }

  private void dispatch(
      HttpRequest request,
      RequestTarget target,
      VerifiedToken pass,
      byte[] body,
      long waitedMs,
      Consumer<Response> respond) {
    if (target.isUnder("actors", 3)) {
      require(HttpMethod.POST, request);
      if (punctuality.admit(
              waitedMs,
              it ->
                  respond.accept(
                      gateway.counted(
                          LoadShedder.gaveUp(it) && actors.isQuery(target)
                              ? LoadShedder.BEHIND
                              : it)))
          instanceof Consumer<Response> inTime) {
        try {
          actors.call(pass, target, request.headers(), body, inTime);
        } catch (BadRequest e) {
          inTime.accept(e.response());
        }
      }
    } else if (target.isUnder("receipts", 1)) {
      require(HttpMethod.GET, request);
      target.allowOnly(List.of());
      if (punctuality.admit(waitedMs, it -> respond.accept(LoadShedder.toRead(it)))
          instanceof Consumer<Response> inTime) {
        actors.inquire(pass, target.path().get(2), body.length, inTime);
      }
    } else {
      String path = target.pathText();
      var _ =
          (request.method().equals(HttpMethod.POST)
                  ? post(path, target, body)
                  : get(path, target, request))
              .thenAcceptAsync(respond, gateway.endpoint()::execute);
    }
  }

  private CompletableFuture<Response> get(String path, RequestTarget target, HttpRequest request) {
    require(HttpMethod.GET, request);
    if (DataRoutes.answers(target)) {
      return data.get(target);
    }
    if (target.isUnder("inspect", 2) || target.isUnder("inspect", 1)) {
      return operator.inspect(target);
    }
    if (target.isUnder("admin", 3) && target.path().get(2).equals("letters")) {
      return operator.deadLetters(target, DeadLetterOrder.Action.LIST);
    }
    if (Console.file(path) instanceof Response file) {
      return CompletableFuture.completedFuture(file);
    }
    return switch (path) {
      case "/healthz" -> CompletableFuture.completedFuture(OperatorRoutes.HEALTHY);
      case "/readyz" -> operator.ready(target);
      case "/metrics" -> operator.metrics();
      case "/v1/status" -> operator.status();
      case "/v1/cluster" -> operator.overview(target);
      case "/v1/admin/letters" -> operator.deadLetterSenders(target);
      case "/v1/time" -> CompletableFuture.completedFuture(actors.time());
      case "/v1/tasks" -> operator.unfinishedTasks(target);
      case "/v1/admin/tasks" -> operator.stuckTasks(target);
      case "/v1/openapi.json" -> CompletableFuture.completedFuture(actors.describe());
      case WebSocketUpgrader.PATH -> CompletableFuture.completedFuture(WebSocketUpgrader.NO_KNOCK);
      default -> throw unknown("GET " + path);
    };
  }

  private CompletableFuture<Response> post(String path, RequestTarget target, byte[] body) {
    if (DataRoutes.answers(target)) {
      return data.restore(target, body);
    }
    if (target.isUnder("admin", 2) && target.path().get(2).equals("changes")) {
      return data.changes(target, body);
    }
    if (target.isUnder("admin", 2) && target.path().get(2).equals("migrations")) {
      return data.migrate(target);
    }
    if (target.isUnder("admin", 2) && target.path().get(2).equals("drops")) {
      return data.countDrops(target, body);
    }
    if (target.isUnder("admin", 2) && target.path().get(2).equals("erasures")) {
      return data.erase(target, operator.operations());
    }
    if (target.isUnder("admin", 4) && target.path().get(2).equals("letters")) {
      return switch (target.path().get(5)) {
        case "retry" -> operator.deadLetters(target, DeadLetterOrder.Action.RETRY);
        case "drop" -> operator.deadLetters(target, DeadLetterOrder.Action.DROP);
        default -> throw unknown("POST " + path);
      };
    }
    return switch (path) {
      case "/v1/keys" -> {
        target.allowOnly(List.of());
        yield CompletableFuture.completedFuture(actors.mintKey());
      }
      case "/v1/admin/region/leave" -> operator.leaveRegion(target);
      case "/v1/admin/node/drain" -> operator.drainNode(target);
      case "/v1/admin/node/evict" -> operator.evictIdle(target);
      case "/v1/admin/quarantine/release" -> operator.releaseBan(target);
      case "/v1/admin/tasks/drop" -> operator.dropStuckTask(target);
      case "/v1/admin/init" -> operator.init(target);
      case "/v1/admin/replicas/gone" -> operator.declareGone(target);
      default -> throw unknown("POST " + path);
    };
  }

  private static BadRequest unknown(String request) {
    return BadRequest.notFound(
        "nothing answers "
            + request
            + "; a call is POST /v1/actors/{type}/{key}/{method}, with any / in the key as %2F");
  }

  private static void require(HttpMethod method, HttpRequest request) {
    HttpMethod used = request.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : request.method();
    if (!used.equals(method)) {
      throw BadRequest.malformed("this path does not take " + used + "; use " + method);
    }
  }
}
