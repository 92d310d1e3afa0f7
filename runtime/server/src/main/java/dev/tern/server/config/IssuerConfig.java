package dev.tern.server.config;

import java.net.URI;
import java.net.URISyntaxException;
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
 * @param keys its JWKS file, or null if it publishes that
 * @param jwksUri where it does
 * @param roles those that it may give. Any others in its tokens are ignored.
 * @param subjectPrefix what goes before each of its subjects, or null for the default
 * @param audience whom its tokens must be for, or null for the cluster's own
 */
public record IssuerConfig(
    @Nullable String issuer,
    @Nullable Path keys,
    @Nullable URI jwksUri,
    Set<String> roles,
    @Nullable String subjectPrefix,
    @Nullable Audience audience) {
  /** A token's {@code claim} must have one of the {@code names}. */
  public record Audience(String claim, List<String> names) {
    public static final String USUAL_CLAIM = "aud";
  }

  /** How an entry looks, for errors. */
  public static final String EXAMPLE =
      "[[security.issuers]] with issuer = \"https://login.example\", keys = \"login-keys.json\" (or else a jwks_uri) and roles = [], which lists the roles that it may give";

  private static final Set<String> FIELDS =
      Set.of("issuer", "keys", "jwks_uri", "roles", "subject_prefix", "audience", "audience_claim");

  public IssuerConfig(
      @Nullable String issuer, @Nullable Path keys, @Nullable URI jwksUri, Set<String> roles) {
    this(issuer, keys, jwksUri, roles, null, null);
  }

  /** What keeps its subjects apart from those of the other login services. */
  public String subjectPrefixAmong(List<IssuerConfig> all) {
    if (subjectPrefix != null) {
      return subjectPrefix;
    }
    return all.stream().allMatch(it -> it.name().equals(name())) ? "" : name() + "|";
  }

  /** Empty if its tokens name no issuer. */
  public String name() {
    return issuer == null ? "" : issuer;
  }

  /** Its errors quote no value, in case a secret was pasted for the path. */
  static List<IssuerConfig> read(SettingsReader settings, Path base) {
    if (settings.optional("security.issuer", it -> it) != null) {
      throw new BadConfig(
          "security.issuer is gone, since each key now has its own issuer. Remove it, move your login service's keys from token_keys to a file of their own, and add "
              + EXAMPLE);
    }
    if (settings.get("security.issuers", List.of(), it -> it) instanceof List<?> entries) {
      List<IssuerConfig> all = entries.stream().map(it -> entry(it, base)).toList();
      List<IssuerConfig> nameless = all.stream().filter(it -> it.issuer == null).toList();
      if (nameless.size() > 1 && nameless.stream().anyMatch(it -> it.subjectPrefix == null)) {
        throw new BadConfig(
            "security.issuers: several entries have no issuer, so nothing tells their players apart. Give each a subject_prefix, and the same one only if they have the same players");
      }
      return all;
    }
    throw malformed();
  }

  private static IssuerConfig entry(Object value, Path base) {
    if (value instanceof Map<?, ?> fields
        && FIELDS.containsAll(fields.keySet())
        && fields.containsKey("keys") != fields.containsKey("jwks_uri")
        && (!fields.containsKey("subject_prefix") || fields.get("subject_prefix") instanceof String)
        && fields.get("roles") instanceof List<?> roles) {
      URI jwksUri = fields.containsKey("jwks_uri") ? trustworthy(fields.get("jwks_uri")) : null;
      Path keys =
          jwksUri != null
              ? null
              : new SettingsReader(Map.of("security.issuers", fields))
                  .secretPath("security.issuers.keys", base, null);
      try {
        return new IssuerConfig(
            fields.containsKey("issuer") ? ValueParsers.text(fields.get("issuer")) : null,
            keys,
            jwksUri,
            roles.stream().map(ValueParsers::text).collect(Collectors.toUnmodifiableSet()),
            (String) fields.get("subject_prefix"),
            audienceIn(fields));
      } catch (IllegalArgumentException e) {
        throw malformed();
      }
    }
    throw malformed();
  }

  private static @Nullable Audience audienceIn(Map<?, ?> fields) {
    Object given = fields.get("audience");
    Object claim = fields.get("audience_claim");
    if (given == null && claim == null) {
      return null;
    }
    List<?> names =
        given instanceof List<?> list ? list : given == null ? List.of() : List.of(given);
    if (names.isEmpty()
        || !names.stream().allMatch(it -> it instanceof String name && !name.isEmpty())
        || !(claim == null || claim instanceof String)) {
      throw new BadConfig(
          "security.issuers: give an audience as a name or a list of names, such as audience = \"my-client-id\", and an audience_claim only beside it");
    }
    return new Audience(
        claim instanceof String it ? it : Audience.USUAL_CLAIM,
        names.stream().map(String.class::cast).toList());
  }

  /** Whoever could change the keys on their way could sign any player's token. */
  private static URI trustworthy(Object value) {
    try {
      URI uri = new URI(ValueParsers.text(value));
      if (uri.getHost() instanceof String host
          && ("https".equals(uri.getScheme())
              || ("http".equals(uri.getScheme())
                  && Set.of("localhost", "127.0.0.1", "[::1]").contains(host)))) {
        return uri;
      }
    } catch (URISyntaxException | IllegalArgumentException _) {
      // The advice below holds.
    }
    throw new BadConfig(
        "security.issuers: a jwks_uri must start with https://, or with http://localhost");
  }

  private static BadConfig malformed() {
    return new BadConfig("security.issuers: expected entries such as " + EXAMPLE);
  }
}
