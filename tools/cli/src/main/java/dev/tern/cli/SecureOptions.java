package dev.tern.cli;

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
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code tern up} secures a new cluster. */
final class SecureOptions {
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
          "A TOML file of [[security.rules]], which implies --secure (default: the sample's, or with --app, that each subject may query, update and move the actors of its own key).")
  @Nullable Path rules;

  boolean wanted() {
    return secure || rules != null;
  }

  Map<String, Object> addTo(Map<String, Object> settings, boolean hostsSample) {
    Map<String, Object> all = new HashMap<>(settings);
    if (wanted()) {
      all.put("security.rules", rules == null && !hostsSample ? List.of(OWN_ACTORS) : readRules());
    }
    return all;
  }

  private List<?> readRules() {
    try (InputStream in =
        rules != null
            ? Files.newInputStream(rules)
            : Player.class.getResourceAsStream("rules.toml")) {
      if (new TomlMapper().readValue(in, Map.class).get("security") instanceof Map<?, ?> table
          && table.get("rules") instanceof List<?> found) {
        return found;
      }
      throw new LocalClusterException(rules + " has no [[security.rules]]; see docs/security.md.");
    } catch (IOException e) {
      throw new LocalClusterException("Cannot read the rules: " + e.getMessage(), e);
    }
  }
}
