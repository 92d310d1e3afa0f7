package dev.tern.server.security;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/**
 * Tells which keys in the file of {@code tern certs} it made itself. A login service's key may have
 * been added there, and must not pass for an operator's.
 */
final class OperatorKeys {
  /** A member of the JWKS, beside its keys, that lists their thumbprints. */
  private static final String LISTED = "tern_operator_keys";

  private OperatorKeys() {}

  static JWKSet listing(List<JWK> keys, Collection<String> thumbprints) {
    return new JWKSet(keys, Map.of(LISTED, List.copyOf(thumbprints)));
  }

  static boolean lists(JWKSet file, String thumbprint) {
    return file.getAdditionalMembers().get(LISTED) instanceof List<?> listed
        && listed.contains(thumbprint);
  }
}
