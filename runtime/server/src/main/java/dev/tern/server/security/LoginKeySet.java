package dev.tern.server.security;

import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.OctetKeyPair;
import com.nimbusds.jose.util.JSONObjectUtils;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A login service's JWKS. Each entry is read by itself, as RFC 7517 asks in section 5, so that an
 * odd one cannot keep a retired key in force.
 *
 * @param passedOver the places, from 1, of the entries that are no RSA key, EC key or secret
 */
record LoginKeySet(List<JWK> keys, List<Integer> passedOver) {
  static final LoginKeySet EMPTY = new LoginKeySet(List.of(), List.of());

  private static final Logger LOG = LoggerFactory.getLogger(LoginKeySet.class);

  static LoginKeySet parse(String json) throws ParseException {
    Map<String, Object> set = JSONObjectUtils.parse(json);
    if (set == null || !(set.get("keys") instanceof List<?> entries)) {
      throw new ParseException("this is no JWKS, for it has no list of keys", 0);
    }
    List<JWK> keys = new ArrayList<>();
    List<Integer> passedOver = new ArrayList<>();
    for (int i = 0; i < entries.size(); i++) {
      if (keyOf(entries.get(i)) instanceof JWK key && !(key instanceof OctetKeyPair)) {
        keys.add(key);
      } else {
        passedOver.add(i + 1);
      }
    }
    return new LoginKeySet(keys, passedOver);
  }

  void warnOfPassedOver(Object source) {
    if (!passedOver.isEmpty()) {
      LOG.warn("Passing over the keys number {} of {}: Tern cannot use them", passedOver, source);
    }
  }

  @SuppressWarnings("unchecked") // The names in a JSON object are strings.
  private static @Nullable JWK keyOf(@Nullable Object entry) {
    try {
      return entry instanceof Map<?, ?> fields ? JWK.parse((Map<String, Object>) fields) : null;
    } catch (ParseException | RuntimeException _) {
      return null;
    }
  }
}
