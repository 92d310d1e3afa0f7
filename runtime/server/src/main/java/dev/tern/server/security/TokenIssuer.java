package dev.tern.server.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.RSASSASigner;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import dev.tern.api.Identity;
import dev.tern.core.call.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Signs tokens with a key kept in a folder, for development and for operators. Players of a real
 * game get theirs from its login service. The key is RSA, whose signatures are the cheapest to
 * check.
 */
public final class TokenIssuer {
  private final Path folder;

  public TokenIssuer(Path folder) {
    this.folder = folder.toAbsolutePath();
  }

  /** The JWKS that nodes trust. It is no secret, unless somebody has added a shared one. */
  public Path publicKeys() {
    return folder.resolve("token-keys.json");
  }

  private Path signingKey() {
    return folder.resolve("token-signing.key");
  }

  public boolean hasKey() {
    return Files.exists(signingKey());
  }

  /** Makes a new key to sign with. Tokens of earlier keys stay good until {@link #retire}. */
  public void rotate() {
    try {
      RSAKey key =
          new RSAKeyGenerator(2048)
              .keyIDFromThumbprint(true)
              .keyUse(KeyUse.SIGNATURE)
              .algorithm(JWSAlgorithm.RS256)
              .generate();
      List<JWK> trusted = new ArrayList<>(List.of(key.toPublicJWK()));
      List<String> own = new ArrayList<>(List.of(key.getKeyID()));
      if (Files.exists(publicKeys())) {
        JWKSet before = JWKSet.parse(Files.readString(publicKeys()));
        for (JWK older : before.getKeys()) {
          String thumbprint = older.computeThumbprint().toString();
          if (OperatorKeys.lists(before, thumbprint) || signsWith(thumbprint)) {
            own.add(thumbprint);
          }
          // A shared secret has no public half.
          trusted.add(Objects.requireNonNullElse(older.toPublicJWK(), older));
        }
      }
      publish(trusted, own);
      SecretFiles.writePrivate(signingKey(), key.toJSONString());
    } catch (IOException | ParseException | JOSEException e) {
      throw new IllegalArgumentException(
          "cannot add a key to " + publicKeys() + "; check the file");
    }
  }

  /** A key that is damaged signs nothing, and a rotation is how it is replaced. */
  private boolean signsWith(String thumbprint) throws IOException, JOSEException {
    try {
      return hasKey()
          && RSAKey.parse(Files.readString(signingKey()))
              .computeThumbprint()
              .toString()
              .equals(thumbprint);
    } catch (ParseException e) {
      return false;
    }
  }

  /** Stops trusting every key but the one that now signs. */
  public void retire() {
    RSAKey key = key();
    try {
      publish(List.of(key.toPublicJWK()), List.of(key.computeThumbprint().toString()));
    } catch (JOSEException e) {
      throw new IllegalArgumentException(signingKey() + " is damaged; make a new key");
    }
  }

  /**
   * Gives a holder of one of Tern's roles a subject that no login service can give out. A player of
   * the same name would otherwise share its idempotency keys and receipts.
   */
  public static Identity apartFromPlayers(Identity identity) {
    return identity.subject().startsWith(SubjectSpace.OF_OPERATORS)
            || Stream.of(Role.values()).noneMatch(it -> it.isHeldBy(identity))
        ? identity
        : new Identity(
            SubjectSpace.OF_OPERATORS + identity.subject(), identity.roles(), identity.claims());
  }

  public String token(Identity identity, String audience, Duration life) {
    if (identity.claims().containsKey("iss")) {
      throw new IllegalArgumentException(
          "a token of this key names no issuer (iss), since only a login service's key may");
    }
    JWTClaimsSet.Builder claims = new JWTClaimsSet.Builder();
    identity.claims().forEach(claims::claim);
    claims
        .subject(identity.subject())
        .audience(audience)
        .claim(TokenVerifier.ROLES, identity.roles().stream().sorted().toList())
        .expirationTime(Date.from(Instant.now().plus(life)));
    RSAKey key = key();
    JWSHeader header = new JWSHeader.Builder(JWSAlgorithm.RS256).keyID(key.getKeyID()).build();
    SignedJWT token = new SignedJWT(header, claims.build());
    try {
      token.sign(new RSASSASigner(key));
    } catch (JOSEException e) {
      throw new IllegalArgumentException(signingKey() + " cannot sign; make a new key");
    }
    return token.serialize();
  }

  private void publish(List<JWK> trusted, List<String> own) {
    String text = OperatorKeys.listing(trusted, own).toString(false) + "\n";
    if (trusted.stream().anyMatch(JWK::isPrivate)) {
      SecretFiles.writePrivate(publicKeys(), text);
    } else {
      SecretFiles.writePublic(publicKeys(), text);
    }
  }

  private RSAKey key() {
    try {
      return RSAKey.parse(Files.readString(signingKey()));
    } catch (IOException | ParseException e) {
      throw new IllegalArgumentException(
          folder + " has no signing key; make one with `tern certs` or `tern up --secure`");
    }
  }
}
