package dev.tern.client;

import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.util.Map;
import java.util.Objects;

/** Whom a client's own token names. Whether it is genuine is for the nodes to say. */
record TokenSubject(String issuer, String sub) {
  private static final TokenSubject NONE = new TokenSubject("", "");

  /** Both are empty if there is no token, or the nodes are going to refuse it. */
  static TokenSubject of(String token) {
    try {
      Map<String, Object> claims =
          token.isEmpty() ? null : SignedJWT.parse(token).getPayload().toJSONObject();
      return claims == null
          ? NONE
          : new TokenSubject(
              Objects.toString(claims.get("iss"), ""), Objects.toString(claims.get("sub"), ""));
    } catch (ParseException e) {
      return NONE;
    }
  }
}
