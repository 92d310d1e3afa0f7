package dev.tern.client;

import com.nimbusds.jwt.SignedJWT;
import java.text.ParseException;
import java.util.Objects;

/** Reads whom a client's own token names. Whether it is genuine is for the nodes to say. */
final class TokenSubject {
  private TokenSubject() {}

  /** Empty if there is no token, or the nodes are going to refuse it. */
  static String of(String token) {
    try {
      return token.isEmpty()
          ? ""
          : Objects.requireNonNullElse(SignedJWT.parse(token).getJWTClaimsSet().getSubject(), "");
    } catch (ParseException e) {
      return "";
    }
  }
}
