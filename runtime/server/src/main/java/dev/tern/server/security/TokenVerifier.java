package dev.tern.server.security;

import static java.util.stream.Collectors.toUnmodifiableSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.tern.api.Identity;
import dev.tern.api.Invalid;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Utf8;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.VerifiedToken;
import dev.tern.server.config.IssuerConfig.Audience;
import dev.tern.server.json.JsonCalls;
import java.text.ParseException;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Verifies JWTs, and remembers the good ones, because over HTTP every call brings one. */
final class TokenVerifier {
  static final String ROLES = "roles";

  private static final int LONGEST_TOKEN_CHARS = 7000;
  private static final long CACHED_CHARS = 16 << 20;

  /** An issuer's clock may be ahead by this much. Expiry gets no such slack. */
  private static final long EARLY_S = 60;

  /** The last second of the year 9999. A later time is a mistake, such as milliseconds. */
  private static final long LATEST_S = 253_402_300_799L;

  private final Supplier<TokenKeys> keys;
  private final Audience ofCluster;
  private final Runnable onUnknownKey;
  private final Cache<String, VerifiedToken> verified =
      Caffeine.newBuilder()
          .maximumWeight(CACHED_CHARS)
          .<String, VerifiedToken>weigher((token, _) -> token.length())
          .executor(Runnable::run)
          .build();

  TokenVerifier(Supplier<TokenKeys> keys, Runnable onUnknownKey, String audience) {
    this.onUnknownKey = onUnknownKey;
    this.keys = keys;
    this.ofCluster = new Audience(Audience.USUAL_CLAIM, List.of(audience));
  }

  /** Throws {@link Invalid}, with no cause, which might quote the token. */
  VerifiedToken verify(@Nullable String token) {
    if (token == null) {
      throw refusal("this cluster asks for a token; over HTTP, send Authorization: Bearer TOKEN");
    }
    if (token.length() > LONGEST_TOKEN_CHARS) {
      throw refusal("a token may have at most " + LONGEST_TOKEN_CHARS + " characters");
    }
    VerifiedToken pass = verified.getIfPresent(token);
    if (pass == null) {
      pass = read(token);
      verified.put(token, pass);
    } else if (!pass.validAt(System.currentTimeMillis())) {
      pass = readAgain(token, pass);
    }
    if (!pass.validAt(System.currentTimeMillis())) {
      throw refusal(AccessPolicy.LAPSED.reason());
    }
    return pass;
  }

  /** Its key may be published anew, under other labels. If not, it stays as it was: lapsed. */
  private VerifiedToken readAgain(String token, VerifiedToken lapsed) {
    try {
      VerifiedToken pass = read(token);
      verified.put(token, pass);
      return pass;
    } catch (Invalid _) {
      return lapsed;
    }
  }

  /** The token's pass, if it is good and that can be told without checking a signature. */
  @Nullable VerifiedToken recall(String token) {
    VerifiedToken pass = verified.getIfPresent(token);
    return pass != null && pass.validAt(System.currentTimeMillis()) ? pass : null;
  }

  private VerifiedToken read(String token) {
    List<TokenKeys.Signer> signers;
    JWTClaimsSet claims;
    Map<String, Object> written;
    byte[] payload;
    List<String> roles;
    try {
      SignedJWT signed = SignedJWT.parse(token);
      signers = keys.get().signersOf(signed);
      payload = signed.getPayload().toBytes();
      written = signed.getPayload().toJSONObject();
      claims = JWTClaimsSet.parse(written);
      roles = namesIn(claims, ROLES);
    } catch (ParseException | JOSEException | RuntimeException e) {
      throw refusal(
          "the token is not a signed JWT whose roles, if any, are a name or a list of names");
    }
    if (signers.isEmpty()) {
      onUnknownKey.run();
      throw refusal("the token is not signed by a key that this cluster trusts");
    }
    List.of("exp", "nbf", "iat").forEach(name -> checkTime(name, written.get(name)));
    check(claims);
    TokenKeys.Signer signer = ofAudience(ofIssuer(signers, claims.getIssuer()), claims);
    String id = signer.id();
    // A login service has roles of its own, whose holders are players like any other here.
    Set<String> given = roles.stream().filter(signer.gives()).collect(toUnmodifiableSet());
    JsonNode exact = exactly(payload);
    String subject = signer.subjects().subjectOf(exact.path("sub").asText());
    if (subject == null) {
      throw refusal("the token's subject (sub) would be one of another issuer's, by its prefix");
    }
    Map<String, String> plain = plainClaims(claims, exact);
    plain.put("sub", subject);
    return new VerifiedToken(
        new Identity(subject, given, plain),
        claims.getExpirationTime().toInstant().toEpochMilli(),
        () -> keys.get().has(id));
  }

  /** Some services write a list of one as that one. */
  private static List<String> namesIn(JWTClaimsSet claims, String claim) throws ParseException {
    return switch (claims.getClaim(claim)) {
      case null -> List.of();
      case String name -> List.of(name);
      default -> List.copyOf(claims.getStringListClaim(claim));
    };
  }

  private static List<TokenKeys.Signer> ofIssuer(
      List<TokenKeys.Signer> signers, @Nullable String named) {
    String expected = signers.getFirst().issuer();
    List<TokenKeys.Signer> ofIssuer =
        signers.stream().filter(it -> Objects.equals(it.issuer(), named)).toList();
    if (ofIssuer.isEmpty()) {
      throw refusal(
          expected == null
              ? "a token of this key must name no issuer (iss), unless security.issuers gives it one"
              : "the token's issuer (iss) must be \"" + expected + "\"");
    }
    return ofIssuer;
  }

  /** One issuer may have several entries, each with its own audience and roles. */
  private TokenKeys.Signer ofAudience(List<TokenKeys.Signer> signers, JWTClaimsSet claims) {
    for (TokenKeys.Signer signer : signers) {
      Audience wanted = audienceOf(signer);
      Object given = claims.getClaim(wanted.claim());
      if (wanted.names().stream()
          .anyMatch(it -> given instanceof List<?> all ? all.contains(it) : it.equals(given))) {
        return signer;
      }
    }
    Audience first = audienceOf(signers.getFirst());
    throw refusal(
        "the token's audience (%s) must include \"%s\""
            .formatted(first.claim(), String.join("\" or \"", first.names())));
  }

  private Audience audienceOf(TokenKeys.Signer signer) {
    return Objects.requireNonNullElse(signer.audience(), ofCluster);
  }

  /** Judges the number as it was written: the library's milliseconds wrap around. */
  private static void checkTime(String name, @Nullable Object value) {
    if (value != null
        && !(value instanceof Number it && it.doubleValue() >= 0 && it.doubleValue() <= LATEST_S)) {
      throw refusal(
          "the token's " + name + " must be in seconds since 1970, and before the year 10000");
    }
  }

  private static void check(JWTClaimsSet claims) {
    String subject = claims.getSubject();
    if (subject == null || subject.isEmpty() || claims.getExpirationTime() == null) {
      throw refusal("the token needs a subject (sub) and an expiry (exp)");
    }
    if (!Utf8.canEncode(subject)) {
      throw refusal("the token's subject (sub) has half of a surrogate pair");
    }
    if (claims.getNotBeforeTime() != null
        && claims.getNotBeforeTime().toInstant().isAfter(Instant.now().plusSeconds(EARLY_S))) {
      throw refusal("the token is not valid yet (nbf); check the clocks");
    }
  }

  /** The library rounds long numbers and replaces bad bytes, so two names could read as one. */
  private static JsonNode exactly(byte[] payload) {
    try {
      JsonNode claims = JsonCalls.parse(payload);
      if (!claims.path("sub").asText().isEmpty()) {
        return claims;
      }
    } catch (Malformed _) {
      // Its message might quote the token.
    }
    throw refusal("the token's claims must be a JSON object in UTF-8");
  }

  private static Map<String, String> plainClaims(JWTClaimsSet claims, JsonNode exact) {
    Map<String, String> plain = new HashMap<>();
    claims
        .toJSONObject()
        .forEach(
            (name, value) -> {
              if (value instanceof String || value instanceof Number || value instanceof Boolean) {
                plain.put(
                    name,
                    exact.path(name).isNumber() ? exact.get(name).asText() : value.toString());
              }
            });
    return plain;
  }

  private static Invalid refusal(String reason) {
    return new Invalid(Answer.Flaw.UNAUTHENTICATED, reason);
  }
}
