package dev.tern.server.security;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import dev.tern.core.CallId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file in a node's data folder with the keys that a {@code jwks_uri} last gave, for a node that
 * restarts while that service is away. No trouble with it keeps a node from serving.
 */
record KeptKeys(Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(KeptKeys.class);

  /** A node that has been off for longer may well have missed the retirement of a key. */
  private static final Duration TRUSTED_FOR = Duration.ofDays(7);

  static KeptKeys of(Path dataDir, URI uri) {
    CallId digest = CallId.named(uri.toString());
    HexFormat hex = HexFormat.of();
    String name = hex.toHexDigits(digest.client()) + hex.toHexDigits(digest.sequence());
    return new KeptKeys(dataDir.resolve("login-keys").resolve(name + ".json"));
  }

  LoginKeySet read() {
    try {
      Instant fetched = Files.getLastModifiedTime(file).toInstant();
      if (fetched.plus(TRUSTED_FOR).isAfter(Instant.now())) {
        return LoginKeySet.parse(Files.readString(file));
      }
    } catch (NoSuchFileException _) {
      // It has never had them.
    } catch (IOException | ParseException e) {
      LOG.warn("Passing over the login keys in {}: {}", file, e.getMessage());
    }
    return LoginKeySet.EMPTY;
  }

  /** Call it after every fetch, since the file's age is that of the last. */
  void write(List<JWK> keys) {
    try {
      SecretFiles.writePrivate(file, new JWKSet(keys).toString());
    } catch (UncheckedIOException e) {
      LOG.warn("After a restart this node may lack a login service's keys: {}", e.getMessage());
      forget();
    }
  }

  /** It may hold a key that has been retired since. */
  private void forget() {
    try {
      Files.deleteIfExists(file);
    } catch (IOException e) {
      LOG.warn("Delete {}, which is out of date: {}", file, e.getMessage());
    }
  }
}
