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

  private static final String OPERATORS = "operators";

  /**
   * One key under one name, for one issuer.
   *
   * @param id the same in every reading of the files
   * @param issuer null if its tokens must name none
   * @param audience null if it is the cluster's own
   */
  record Signer(
      String id,
      JWK description,
      JWSVerifier verifier,
      @Nullable String issuer,
      IssuerConfig.@Nullable Audience audience,
      Predicate<String> gives,
      SubjectSpace subjects) {}

  private final Map<String, Signer> byId = new LinkedHashMap<>();
  private final Set<String> operatorThumbprints = new HashSet<>();
  private final List<String> problems = new ArrayList<>();
  private final List<IssuerConfig> issuers;

  private TokenKeys(List<IssuerConfig> issuers) {
    this.issuers = issuers;
  }

  /** Throws {@link IllegalArgumentException}, with no cause, which might quote a file. */
  static TokenKeys read(Path operatorKeys, List<IssuerConfig> issuers) {
    TokenKeys keys = new TokenKeys(issuers).readAgain(operatorKeys);
    if (!keys.problems.isEmpty()) {
      throw new IllegalArgumentException(keys.problems.getFirst());
    }
    return keys;
  }

  /**
   * What the files hold now. A key that will not do is left out, and a file that cannot be read
   * keeps its keys as they are here. So no mistake keeps another key from being retired.
   */
  TokenKeys readAgain(Path operatorKeys) {
    TokenKeys keys = new TokenKeys(issuers);
    if (!keys.addFile(
        OPERATORS, operatorKeys, this, json -> keys.addOperators(operatorKeys, json, this))) {
      keys.operatorThumbprints.addAll(operatorThumbprints);
    }
    for (int i = 0; i < issuers.size(); i++) {
      int entry = i;
      if (issuers.get(entry).keys() instanceof Path file) {
        keys.addFile(ownerOf(entry), file, this, json -> keys.addLoginFile(entry, file, json));
      }
    }
    return keys;
  }

  /** What was wrong with the files. None of it quotes them. */
  List<String> problems() {
    return List.copyOf(problems);
  }

  private interface KeyReader {
    void read(String json) throws ParseException, JOSEException;
  }

  /** Returns false if the file cannot be read, so that its earlier keys stay. */
  private boolean addFile(String owner, Path file, TokenKeys earlier, KeyReader reader) {
    try {
      reader.read(Files.readString(file));
      return true;
    } catch (IOException _) {
      problems.add(file + " cannot be read; check the path");
    } catch (ParseException | JOSEException | RuntimeException _) {
      problems.add(expectedIn(file));
    }
    earlier.byId.values().stream()
        .filter(it -> it.id().startsWith(owner + " "))
        .forEach(it -> byId.put(it.id(), it));
    return false;
  }

  private static String expectedIn(Path file) {
    return "expected a JWKS of RSA keys, EC keys, or secrets of at least 256 bits in " + file;
  }

  private static String ownerOf(int entry) {
    return "issuer " + entry;
  }

  private void addOperators(Path file, String json, TokenKeys earlier)
      throws ParseException, JOSEException {
    JWKSet set = JWKSet.parse(json);
    for (JWK key : set.getKeys()) {
      if (!OperatorKeys.lists(set, key.computeThumbprint().toString())
          || earlier.hasLoginKey(key)) {
        problems.add(
            "%s has a key that is not known to be from 'tern certs', and every key there can make an admin. If it has a login service's keys, move those to a file of their own, and add %s. Then run 'tern certs --retire-token-keys', and copy its token-keys.json to the nodes"
                .formatted(file, IssuerConfig.EXAMPLE));
        continue;
      }
      operatorThumbprints.add(key.computeThumbprint().toString());
      add(OPERATORS, file.toString(), key, null);
    }
  }

  private boolean hasLoginKey(JWK key) throws JOSEException {
    for (Signer it : byId.values()) {
      if (!it.id().startsWith(OPERATORS)
          && it.description().computeThumbprint().equals(key.computeThumbprint())) {
        return true;
      }
    }
    return false;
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
  private void addLoginFile(int entry, Path file, String json) throws ParseException {
    LoginKeySet set = LoginKeySet.parse(json);
    if (set.keys().isEmpty() && !set.passedOver().isEmpty()) {
      problems.add(expectedIn(file));
    }
    for (JWK key : set.keys()) {
      try {
        addLoginKey(entry, issuers.get(entry), file.toString(), key);
      } catch (IllegalArgumentException e) {
        problems.add(String.valueOf(e.getMessage()));
      } catch (JOSEException | RuntimeException _) {
        problems.add(expectedIn(file));
      }
    }
    // Files with a problem are read again every second.
    if (problems.isEmpty()) {
      set.warnOfPassedOver(file);
    }
  }

  private void addLoginKey(int entry, IssuerConfig service, String source, JWK key)
      throws JOSEException {
    if (operatorThumbprints.contains(key.computeThumbprint().toString())) {
      throw new IllegalArgumentException(
          source
              + " has a key that is also in token_keys, and so could make an admin. Give the operators a new one, with 'tern certs --rotate-token-key --retire-token-keys'");
    }
    add(ownerOf(entry), source, key, service);
  }

  /** {@code service} is null for an operators' key. */
  private void add(String owner, String source, JWK key, @Nullable IssuerConfig service)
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
    JWSVerifier verifier = verifierOf(key);
    byId.put(
        id,
        service == null
            ? new Signer(id, key, verifier, null, null, _ -> true, SubjectSpace.ALL)
            : new Signer(
                id,
                key,
                verifier,
                service.issuer(),
                service.audience(),
                service.roles()::contains,
                SubjectSpace.of(service, issuers)));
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
    JWKMatcher fits = JWKMatcher.forJWSHeader(new JWSHeader(header.getAlgorithm()));
    List<Signer> signers = new ArrayList<>();
    for (Signer key : byId.values()) {
      if (fits != null
          && fits.matches(key.description())
          && mayBeSame(header.getKeyID(), key.description().getKeyID())
          && mayBeSame(
              header.getX509CertSHA256Thumbprint(), key.description().getX509CertSHA256Thumbprint())
          && key.verifier().supportedJWSAlgorithms().contains(header.getAlgorithm())
          && key.verifier().verify(header, token.getSigningInput(), token.getSignature())) {
        signers.add(key);
      }
    }
    return signers;
  }

  /** A key's names are optional, in a token's header and in a JWKS alike. */
  private static boolean mayBeSame(@Nullable Object ofToken, @Nullable Object ofKey) {
    return ofToken == null || ofKey == null || ofToken.equals(ofKey);
  }

  boolean hasSameKeysAs(TokenKeys other) {
    return byId.keySet().equals(other.byId.keySet());
  }

  boolean has(String id) {
    return byId.containsKey(id);
  }
}
