package dev.tern.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.tern.lanternfall.Player;
import dev.tern.local.LocalClusterException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code tern up} secures a new cluster. */
final class SecureOptions {
  private static final String RULES = "security.rules";
  private static final String ISSUERS = "security.issuers";
  private static final Map<String, ?> OWN_ACTORS =
      Map.of("actor", "*", "key", "{sub}", "methods", List.of("*", "@move"));

  // Lets rules and tokens be tried locally. Off, since every call then needs a token, and it costs
  // 18% of the calls a CPU-second. Turn it on to test rules. See journal/security.md.
  @Option(
      names = "--secure",
      description = "Use TLS everywhere, and ask for tokens ('tern token').")
  boolean secure;

  @Option(
      names = "--rules",
      paramLabel = "FILE",
      description =
          "A TOML file of [[security.rules]] and any [[security.issuers]], which implies --secure (default: the sample's, or with --app, that each subject may query, update and move the actors of its own key).")
  @Nullable Path rules;

  boolean wanted() {
    return secure || rules != null;
  }

  Map<String, Object> addTo(Map<String, Object> settings, boolean hostsSample) {
    Map<String, Object> all = new HashMap<>(settings);
    if (wanted()) {
      all.putAll(rules == null && !hostsSample ? Map.of(RULES, List.of(OWN_ACTORS)) : read());
    }
    return all;
  }

  private Map<String, Object> read() {
    Map<String, Object> settings = new TreeMap<>();
    try (InputStream in =
        rules != null
            ? Files.newInputStream(rules)
            : Player.class.getResourceAsStream("rules.toml")) {
      // Some editors begin a file with a byte-order mark.
      String text = new String(in.readAllBytes(), UTF_8).replaceFirst("^\\uFEFF", "");
      flatten("", new TomlMapper().readValue(text, Map.class), settings);
    } catch (IOException e) {
      throw new LocalClusterException(
          "Cannot read the rules in " + rules + ": " + e.getMessage(), e);
    }
    if (!(settings.get(RULES) instanceof List)) {
      throw new LocalClusterException(rules + " has no [[security.rules]]; see docs/security.md.");
    }
    var others =
        settings.keySet().stream().filter(it -> !it.equals(RULES) && !it.equals(ISSUERS)).toList();
    if (!others.isEmpty()) {
      throw new LocalClusterException(
          "%s also has %s, and --rules takes only [[security.rules]] and [[security.issuers]]. Mend the spelling, or take that out."
              .formatted(rules, String.join(", ", others)));
    }
    if (rules != null && settings.get(ISSUERS) instanceof List<?> issuers) {
      Path file = rules.toAbsolutePath();
      settings.put(ISSUERS, issuers.stream().map(it -> withKeysBeside(file, it)).toList());
    }
    return settings;
  }

  /** Each node's own file lies in another folder. */
  private static Object withKeysBeside(Path file, Object issuer) {
    if (!(issuer instanceof Map<?, ?> fields && fields.get("keys") instanceof String keys)) {
      return issuer;
    }
    Map<Object, Object> resolved = new HashMap<>(fields);
    resolved.put("keys", file.resolveSibling(keys).toString());
    return resolved;
  }

  private static void flatten(String prefix, Map<?, ?> table, Map<String, Object> into) {
    table.forEach(
        (key, value) -> {
          if (value instanceof Map<?, ?> inner) {
            flatten(prefix + key + ".", inner, into);
          } else {
            into.put(prefix + key, value);
          }
        });
  }
}
