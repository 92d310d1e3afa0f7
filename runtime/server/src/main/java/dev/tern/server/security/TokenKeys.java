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
import dev.tern.server.config.IssuerConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The keys whose signatures a node accepts, each tied to an issuer and to the roles it may give.
 */
final class TokenKeys {
  private static final Logger LOG = LoggerFactory.getLogger(TokenKeys.class);

  /** RFC 7518, section 3.3. */
  private static final int LEAST_RSA_BITS = 2048;

  /**
   * One key under one name, for one issuer.
   *
   * @param id the same in every reading of the files
   * @param issuer null if its tokens must name none
   */
  record Signer(
      String id,
      JWK description,
      JWSVerifier verifier,
      @Nullable String issuer,
      Predicate<String> gives,
      SubjectSpace subjects) {}

  private final Map<String, Signer> byId = new LinkedHashMap<>();
  private final Set<String> operatorThumbprints = new HashSet<>();
  private final List<IssuerConfig> issuers;

  private TokenKeys(List<IssuerConfig> issuers) {
    this.issuers = issuers;
  }

  /** Throws {@link IllegalArgumentException}, with no cause, which might quote a file. */
  static TokenKeys read(Path operatorKeys, List<IssuerConfig> issuers) {
    TokenKeys keys = new TokenKeys(issuers);
    Path reading = operatorKeys;
    try {
      keys.addOperators(operatorKeys);
      for (int entry = 0; entry < issuers.size(); entry++) {
        if (issuers.get(entry).keys() instanceof Path file) {
          reading = file;
          keys.addLoginFile(entry, issuers.get(entry), file);
        }
      }
      return keys;
    } catch (IOException e) {
      throw new IllegalArgumentException(reading + " cannot be read; check the path");
    } catch (ParseException | JOSEException e) {
      throw new IllegalArgumentException(
          "expected a JWKS of RSA keys, EC keys, or secrets of at least 256 bits in " + reading);
    }
  }

  private void addOperators(Path file) throws IOException, ParseException, JOSEException {
    JWKSet set = JWKSet.parse(Files.readString(file));
    for (JWK key : set.getKeys()) {
      if (!OperatorKeys.includes(set, key)) {
        throw new IllegalArgumentException(
            "%s has a key that is not known to be from 'tern certs', and every key there can make an admin. Move a login service's keys to a file of their own, and add %s. Then run 'tern certs --retire-token-keys', and copy its token-keys.json to the nodes"
                .formatted(file, IssuerConfig.EXAMPLE));
      }
      operatorThumbprints.add(key.computeThumbprint().toString());
      add("operators", file.toString(), key, null, _ -> true, SubjectSpace.ALL);
    }
  }

  /**
   * These and what a login service publishes. Nobody here can mend that, so a key that will not do
   * is passed over.
   */
  TokenKeys with(int entry, IssuerConfig service, List<JWK> published) {
    TokenKeys more = new TokenKeys(issuers);
    more.byId.putAll(byId);
    more.operatorThumbprints.addAll(operatorThumbprints);
    for (JWK key : published) {
      try {
        more.addLoginKey(entry, service, "a jwks_uri", key);
      } catch (JOSEException | RuntimeException e) {
        LOG.warn("Passing over the published key {}: {}", key.getKeyID(), e.getMessage());
      }
    }
    return more;
  }

  /** Keys of other types are ignored, as RFC 7517 asks in section 5, unless there are only such. */
  private void addLoginFile(int entry, IssuerConfig service, Path file)
      throws IOException, ParseException, JOSEException {
    LoginKeySet set = LoginKeySet.parse(Files.readString(file));
    if (set.keys().isEmpty() && !set.passedOver().isEmpty()) {
      throw new JOSEException("no usable key");
    }
    set.warnOfPassedOver(file);
    for (JWK key : set.keys()) {
      addLoginKey(entry, service, file.toString(), key);
    }
  }

  private void addLoginKey(int entry, IssuerConfig service, String source, JWK key)
      throws JOSEException {
    if (operatorThumbprints.contains(key.computeThumbprint().toString())) {
      throw new IllegalArgumentException(
          source
              + " has a key that is also in token_keys, and so could make an admin. Give the operators a new one, with 'tern certs --rotate-token-key --retire-token-keys'");
    }
    SubjectSpace subjects = SubjectSpace.of(service, issuers);
    add("issuer " + entry, source, key, service.issuer(), service.roles()::contains, subjects);
  }

  private void add(
      String owner,
      String source,
      JWK key,
      @Nullable String issuer,
      Predicate<String> gives,
      SubjectSpace subjects)
      throws JOSEException {
    if (key instanceof RSAKey rsa
        && rsa.getModulus().decodeToBigInteger().bitLength() < LEAST_RSA_BITS) {
      throw new IllegalArgumentException(
          "%s has an RSA key of under %d bits, which can be broken. Remove it, and sign with a longer one"
              .formatted(source, LEAST_RSA_BITS));
    }
    String id =
        "%s %s %s %s %s"
            .formatted(
                owner,
                key.computeThumbprint(),
                key.getAlgorithm(),
                key.getKeyUse(),
                key.getKeyID());
    byId.put(id, new Signer(id, key, verifierOf(key), issuer, gives, subjects));
  }

  private static JWSVerifier verifierOf(JWK key) throws JOSEException {
    return switch (key) {
      case RSAKey rsa -> new RSASSAVerifier(rsa);
      case ECKey curve -> new ECDSAVerifier(curve);
      case OctetSequenceKey secret -> new MACVerifier(secret);
      default -> throw new JOSEException("another type of key");
    };
  }

  /** Those that signed a token. There are several if issuers share a key. */
  List<Signer> signersOf(SignedJWT token) throws JOSEException {
    JWSHeader header = token.getHeader();
    // It pairs algorithm and type of key, so a public key is never taken for a shared secret.
    JWKMatcher fits = JWKMatcher.forJWSHeader(header);
    List<Signer> signers = new ArrayList<>();
    for (Signer key : byId.values()) {
      if (fits != null
          && fits.matches(key.description())
          && key.verifier().supportedJWSAlgorithms().contains(header.getAlgorithm())
          && key.verifier().verify(header, token.getSigningInput(), token.getSignature())) {
        signers.add(key);
      }
    }
    return signers;
  }

  boolean has(String id) {
    return byId.containsKey(id);
  }
}
