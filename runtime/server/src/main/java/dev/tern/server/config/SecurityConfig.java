package dev.tern.server.config;

import dev.tern.core.access.AccessRule;
import dev.tern.core.access.KeyPattern;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The {@code [security]} table. It names files, and holds no secret itself.
 *
 * @param tokenKeys the keys of {@code tern certs}, which may give any role
 */
public record SecurityConfig(
    Path authority,
    Path certificate,
    Path key,
    Path httpCertificate,
    Path httpKey,
    Path tokenKeys,
    List<IssuerConfig> issuers,
    String audience,
    List<AccessRule> rules) {
  private static final Set<String> RULE_FIELDS =
      Set.of("role", "actor", "key", "methods", "issuers");

  /**
   * Null if there is no such table. Half of one is an error: tokens without certificates would let
   * anyone pose as a node, and certificates without tokens would let anyone in as a client.
   */
  static @Nullable SecurityConfig read(SettingsReader settings, String cluster, Path base) {
    // The table brings TLS, tokens and rules. Off, since it needs certificates and keys; it also
    // costs 18% of the calls a CPU-second, and about 1 ms. Give it wherever an untrusted machine
    // can reach a node. See journal/security.md.
    if (!settings.hasTable("security")) {
      return null;
    }
    Path certificate = settings.secretPath("security.certificate", base, null);
    Path key = settings.secretPath("security.key", base, null);
    List<IssuerConfig> issuers = IssuerConfig.read(settings, base);
    List<AccessRule> rules = settings.list("security.rules", List.of(), SecurityConfig::rule);
    checkSharedClaims(issuers, rules);
    return new SecurityConfig(
        settings.secretPath("security.authority", base, null),
        certificate,
        key,
        settings.secretPath("security.http_certificate", base, certificate),
        settings.secretPath("security.http_key", base, key),
        settings.secretPath("security.token_keys", base, null),
        issuers,
        settings.get("security.audience", cluster, ValueParsers::text),
        rules);
  }

  private static void checkSharedClaims(List<IssuerConfig> issuers, List<AccessRule> rules) {
    if (issuers.stream().map(it -> it.subjectPrefixAmong(issuers)).distinct().count() < 2) {
      return;
    }
    for (AccessRule rule : rules) {
      if (rule.key().mixesIssuers()) {
        throw new BadConfig(
            "security.rules: the key of a rule for "
                + rule.actor()
                + " has a claim that any of your login services could give its own players. Add issuers = [\"https://login.example\"] to the rule, with all those that you trust for that claim");
      }
    }
  }

  private static AccessRule rule(Object value) {
    if (value instanceof Map<?, ?> fields
        && RULE_FIELDS.containsAll(fields.keySet())
        && fields.get("actor") instanceof String actor
        && fields.get("key") instanceof String key
        && fields.get("methods") instanceof List<?> methods
        && (!fields.containsKey("issuers")
            || (fields.get("issuers") instanceof List<?> some && !some.isEmpty()))) {
      return new AccessRule(
          fields.containsKey("role") ? ValueParsers.text(fields.get("role")) : AccessRule.ANY,
          actor,
          KeyPattern.parse(key)
              .trusting(
                  fields.get("issuers") instanceof List<?> issuers
                      ? issuerNames(issuers)
                      : Set.of()),
          texts(methods));
    }
    throw new IllegalArgumentException(
        "expected entries such as { actor = \"Player\", key = \"{sub}\", methods = [\"*\"] },"
            + " each with a role or without");
  }

  /** An empty name stands for tokens with no {@code iss}. */
  private static Set<String> issuerNames(List<?> values) {
    return values.stream()
        .map(it -> "".equals(it) ? "" : ValueParsers.text(it))
        .collect(Collectors.toUnmodifiableSet());
  }

  private static Set<String> texts(List<?> values) {
    return values.stream().map(ValueParsers::text).collect(Collectors.toUnmodifiableSet());
  }
}
