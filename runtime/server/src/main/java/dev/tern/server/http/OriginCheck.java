package dev.tern.server.http;

import dev.tern.server.config.NetworkConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps web pages from calling a node through the browser of someone who can reach it. It goes only
 * by headers that browsers set and pages cannot, so other tools need do nothing.
 */
record OriginCheck(NetworkConfig network, boolean secured) {
  /** The answer to a browser that asks before it sends a call. */
  static final Response PREFLIGHT =
      new Response(200, Response.JSON, new byte[0])
          .with(
              Map.of(
                  "Access-Control-Allow-Methods", "GET, POST",
                  "Access-Control-Allow-Headers",
                      "Authorization, Content-Type, Idempotency-Key, Idempotency-Key-Date, traceparent, tracestate",
                  "Access-Control-Max-Age", "600"));

  /**
   * Returns the origin that must be told that it may read the response, if there is one.
   *
   * @throws BadRequest if the request comes from a page that may not call
   */
  @Nullable String check(HttpHeaders headers) {
    String authority = headers.get(HttpHeaderNames.HOST, "");
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    if (origin != null && isAllowed(origin)) {
      return origin;
    }
    // A page can point its own domain at this node, and then looks like the node's own. Under TLS
    // the browser sees through that itself, by the certificate.
    boolean mayBeRebound = !secured && (origin != null || network.bind().isLoopbackAddress());
    if (mayBeRebound && !isOwnName(authority)) {
      throw BadRequest.forbidden(
          "this node is not known by that Host; use its address, or add to network.allowed_hosts");
    }
    boolean foreign =
        origin == null
            ? isEmbeddedElsewhere(headers)
            : !origin.equals((secured ? "https://" : "http://") + authority);
    if (foreign) {
      throw BadRequest.forbidden(
          "pages of that origin may not call this node; add it to network.allowed_origins");
    }
    return null;
  }

  private boolean isAllowed(String origin) {
    return network.allowedOrigins().contains(origin)
        || network.allowedOrigins().contains(origin.replaceFirst(":[0-9]+$", "") + ":*");
  }

  /** An image or a script sends no Origin. A link that a person follows is fine. */
  private static boolean isEmbeddedElsewhere(HttpHeaders headers) {
    return headers.get("Sec-Fetch-Site", "").endsWith("-site")
        && !headers.get("Sec-Fetch-Dest", "").equals("document");
  }

  /** Nobody outside can register a name that has no dot. */
  private boolean isOwnName(String authority) {
    int colon = authority.lastIndexOf(':');
    String host = colon > authority.lastIndexOf(']') ? authority.substring(0, colon) : authority;
    if (host.indexOf('.') < 0 || NetUtil.isValidIpV4Address(host) || host.startsWith("[")) {
      return true;
    }
    String name = host.toLowerCase(Locale.ROOT);
    return name.equalsIgnoreCase(network.host())
        || name.endsWith(".localhost")
        || network.allowedHosts().contains(name);
  }
}
