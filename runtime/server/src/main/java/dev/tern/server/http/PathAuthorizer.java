package dev.tern.server.http;

import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.Role;
import dev.tern.server.security.NodeAuthentication;
import dev.tern.transport.ClientThrottle;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What each path asks of a request's token. A path that is not named here needs an operator. */
record PathAuthorizer(NodeAuthentication access) {
  /** How far a request has been paid for by its headers alone. */
  enum Payment {
    REFUSED,
    /** Its subject has paid for all of it. */
    WHOLE,
    /** Its subject or its size is not known yet. */
    PART
  }

  /** Probes have no credentials, and a socket brings its token in its first frame. */
  private static final Set<List<String>> PUBLIC =
      Set.of(List.of("healthz"), List.of("readyz"), List.of("v1", "socket"));

  /** The rules judge each call under these. */
  private static final Set<String> FOR_PLAYERS =
      Set.of("actors", "receipts", "keys", "time", "openapi.json");

  /** What a request to a public path holds, whatever it sent. It opens nothing else. */
  private static final VerifiedToken NONE =
      VerifiedToken.until(Long.MIN_VALUE, VerifiedToken.OPEN.identity());

  /** Throws {@link dev.tern.api.Invalid} or {@link BadRequest} unless the request may go on. */
  VerifiedToken check(HttpRequest request, RequestTarget target) {
    if (PUBLIC.contains(target.path())) {
      return NONE;
    }
    VerifiedToken pass =
        access.admit(tokenIn(request.headers().get(HttpHeaderNames.AUTHORIZATION)));
    String resource =
        target.path().size() > 1 && target.path().get(0).equals("v1") ? target.path().get(1) : "";
    if (FOR_PLAYERS.contains(resource)) {
      return pass;
    }
    boolean reads =
        request.method().equals(HttpMethod.GET) || request.method().equals(HttpMethod.HEAD);
    Role needed = reads && !resource.equals("admin") ? Role.OBSERVER : Role.ADMIN;
    if (!needed.isHeldBy(pass.identity())) {
      throw BadRequest.forbidden("this path needs a token with the role " + needed.claim());
    }
    return pass;
  }

  /** Charges for a request by its headers alone. */
  Payment charge(HttpRequest request, ClientThrottle throttle) {
    String token = tokenIn(request.headers().get(HttpHeaderNames.AUTHORIZATION));
    boolean chunked = HttpUtil.isTransferEncodingChunked(request);
    long bytes =
        chunked
            ? 1
            : Math.min(HttpUtil.getContentLength(request, 0L), OpenRequest.LARGEST_BODY_BYTES);
    VerifiedToken known = token == null ? null : access.recall(token);
    boolean admitted =
        known != null
            ? throttle.admits(known.identity(), bytes)
            : throttle.admitsStranger(token != null, bytes);
    return !admitted ? Payment.REFUSED : known != null && !chunked ? Payment.WHOLE : Payment.PART;
  }

  /** Makes a browser ask for the console's token, but never in the middle of a game. */
  static Response challenge(HttpRequest request, Response refusal) {
    String scheme = request.uri().startsWith("/v1/") ? "Bearer" : "Basic";
    return refusal.code() == 401
        ? refusal.with(
            Map.of("WWW-Authenticate", scheme + " realm=\"Tern: the password is a token\""))
        : refusal;
  }

  /** A browser that shows the console can only send a password, so the token may be that. */
  private static @Nullable String tokenIn(@Nullable String authorization) {
    if (authorization == null) {
      return null;
    }
    String credentials = authorization.substring(authorization.indexOf(' ') + 1).strip();
    if (authorization.regionMatches(true, 0, "Bearer ", 0, 7)) {
      return credentials;
    }
    if (!authorization.regionMatches(true, 0, "Basic ", 0, 6)) {
      return null;
    }
    try {
      String pair = new String(Base64.getDecoder().decode(credentials), StandardCharsets.UTF_8);
      return pair.substring(pair.indexOf(':') + 1);
    } catch (IllegalArgumentException notBase64) {
      return null;
    }
  }
}
