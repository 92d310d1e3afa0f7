package dev.tern.server.config;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One entry of {@code security.issuers}: a login service, and what its keys may sign.
 *
 * @param issuer what its tokens' {@code iss} must be, or null if they must have none
 * @param keys its JWKS file
 * @param roles those that it may give. Any others in its tokens are ignored.
 */
public record IssuerConfig(@Nullable String issuer, Path keys, Set<String> roles) {
  /** How an entry looks, for errors. */
  public static final String EXAMPLE =
      "[[security.issuers]] with issuer = \"https://login.example\", keys = \"login-keys.json\" and roles = [], which lists the roles that it may give";

  private static final Set<String> FIELDS = Set.of("issuer", "keys", "roles");

  /** Its errors quote no value, in case a secret was pasted for the path. */
  static List<IssuerConfig> read(SettingsReader settings, Path base) {
    if (settings.optional("security.issuer", it -> it) != null) {
      throw new BadConfig(
          "security.issuer is gone, since each key now has its own issuer. Remove it, move your login service's keys from token_keys to a file of their own, and add "
              + EXAMPLE);
    }
    if (settings.get("security.issuers", List.of(), it -> it) instanceof List<?> entries) {
      return entries.stream().map(it -> entry(it, base)).toList();
    }
    throw malformed();
  }

  private static IssuerConfig entry(Object value, Path base) {
    if (value instanceof Map<?, ?> fields
        && FIELDS.containsAll(fields.keySet())
        && fields.containsKey("keys")
        && fields.get("roles") instanceof List<?> roles) {
      Path keys =
          new SettingsReader(Map.of("security.issuers", fields))
              .secretPath("security.issuers.keys", base, null);
      try {
        return new IssuerConfig(
            fields.containsKey("issuer") ? ValueParsers.text(fields.get("issuer")) : null,
            keys,
            roles.stream().map(ValueParsers::text).collect(Collectors.toUnmodifiableSet()));
      } catch (IllegalArgumentException e) {
        throw malformed();
      }
    }
    throw malformed();
  }

  private static BadConfig malformed() {
    return new BadConfig("security.issuers: expected entries such as " + EXAMPLE);
  }
}
