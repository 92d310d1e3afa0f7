package dev.tern.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Finds the code that answers a request, on one loop. */
final class Router {
  private final Gateway gateway;
  private final ActorRoutes actors;
  private final OperatorRoutes operator;
  private final String ownHost;

  Router(Gateway gateway, ActorRoutes actors, OperatorRoutes operator, String ownHost) {
    this.gateway = gateway;
    this.actors = actors;
    this.operator = operator;
    this.ownHost = ownHost;
  }

  /** Responds exactly once, on this loop, now or later. */
  void route(HttpRequest request, byte[] body, Consumer<Response> respond) {
    try {
      checkOrigin(request);
      dispatch(request, Target.parse(request.uri()), body, respond);
    } catch (BadRequest e) {
      respond.accept(e.response());
    }
  }

  private void dispatch(
      HttpRequest request, Target target, byte[] body, Consumer<Response> respond) {
    if (target.isUnder("actors", 3)) {
      require(HttpMethod.POST, request);
      actors.call(target, request.headers().getAll("Idempotency-Key"), body, respond);
    } else if (target.isUnder("receipts", 1)) {
      require(HttpMethod.GET, request);
      target.allowOnly(List.of());
      actors.inquire(target.path().get(2), respond);
    } else {
      String path = "/" + String.join("/", target.path());
      var _ =
          (request.method().equals(HttpMethod.POST) ? post(path, target) : get(path, request))
              .thenAcceptAsync(respond, gateway.endpoint()::execute);
    }
  }

  private CompletableFuture<Response> get(String path, HttpRequest request) {
    require(HttpMethod.GET, request);
    return switch (path) {
      case "/" -> CompletableFuture.completedFuture(OperatorRoutes.CONSOLE);
      case "/healthz" -> CompletableFuture.completedFuture(OperatorRoutes.HEALTHY);
      case "/readyz" -> operator.ready();
      case "/metrics" -> operator.metrics();
      case "/v1/status" -> operator.status();
      default -> throw unknown("GET " + path);
    };
  }

  private CompletableFuture<Response> post(String path, Target target) {
    return switch (path) {
      case "/v1/keys" -> {
        target.allowOnly(List.of());
        yield CompletableFuture.completedFuture(actors.mintKey());
      }
      case "/v1/admin/region/leave" -> operator.leaveRegion(target);
      case "/v1/admin/node/drain" -> operator.drainNode(target);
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

  /**
   * Keeps web pages from calling a node through the browser of someone who can reach it. Equality
   * with Host is not enough, because a page can point its own domain name at this node.
   */
  private void checkOrigin(HttpRequest request) {
    String origin = request.headers().get(HttpHeaderNames.ORIGIN);
    if (origin == null) {
      return;
    }
    String authority = request.headers().get(HttpHeaderNames.HOST, "");
    String host = authority.replaceFirst(":[0-9]+$", "");
    boolean ownName =
        host.equals("localhost")
            || host.equals(ownHost)
            || NetUtil.isValidIpV4Address(host)
            || NetUtil.isValidIpV6Address(host);
    if (!ownName || !origin.equals("http://" + authority)) {
      throw BadRequest.forbidden(
          "pages from " + origin + " may not call this node; call it from your own server");
    }
  }
}
