package dev.tern.server.security;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jwt.SignedJWT;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The keys whose signatures a node accepts, from a JWKS file. */
final class TokenKeys {
  private record Key(JWK description, JWSVerifier verifier) {}

  private final Map<String, Key> byThumbprint = new LinkedHashMap<>();

  private TokenKeys() {}

  /** Throws {@link IllegalArgumentException}, with no cause, which might quote the file. */
  static TokenKeys read(Path file) {
    try {
      TokenKeys keys = new TokenKeys();
      for (JWK key : JWKSet.parse(Files.readString(file)).getKeys()) {
        keys.byThumbprint.put(key.computeThumbprint().toString(), new Key(key, verifierOf(key)));
      }
      return keys;
    } catch (IOException e) {
      throw new IllegalArgumentException("it cannot be read; check the path");
    } catch (ParseException | JOSEException e) {
      throw new IllegalArgumentException(
          "expected a JWKS of RSA keys, EC keys, or secrets of at least 256 bits");
    }
  }

  private static JWSVerifier verifierOf(JWK key) throws JOSEException {
    return switch (key) {
      case RSAKey rsa -> new RSASSAVerifier(rsa);
      case ECKey curve -> new ECDSAVerifier(curve);
      case OctetSequenceKey secret -> new MACVerifier(secret);
      default -> throw new JOSEException("another type of key");
    };
  }

  /** The thumbprint of the key that signed a token, or null if none of these did. */
  @Nullable String signerOf(SignedJWT token) throws JOSEException {
    JWSHeader header = token.getHeader();
    // It pairs algorithm and type of key, so a public key is never taken for a shared secret.
    JWKMatcher fits = JWKMatcher.forJWSHeader(header);
    for (Map.Entry<String, Key> entry : byThumbprint.entrySet()) {
      Key key = entry.getValue();
      if (fits != null
          && fits.matches(key.description())
          && key.verifier().supportedJWSAlgorithms().contains(header.getAlgorithm())
          && token.verify(key.verifier())) {
        return entry.getKey();
      }
    }
    return null;
  }

  boolean has(String thumbprint) {
    return byThumbprint.containsKey(thumbprint);
  }
}
