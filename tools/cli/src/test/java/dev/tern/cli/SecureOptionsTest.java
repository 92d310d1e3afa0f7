package dev.tern.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecureOptionsTest {
  private static final String RULE = "[[security.rules]]\nactor = 'Player'\n";

  @TempDir Path folder;

  @Test
  void aTableThatIsNoRuleIsRefusedByName() {
    assertThatThrownBy(() -> read(RULE + "[[security.rule]]\nactor = 'Guild'\n[host]\nloops = 2"))
        .hasMessageContaining("also has host.loops, security.rule,");
  }

  @Test
  void loginServicesArePassedOnWithTheKeysThatLieBesideTheFile() throws IOException {
    assertThat(read(RULE + "[[security.issuers]]\nkeys = 'login.json'\nroles = []"))
        .containsEntry(
            "security.issuers",
            List.of(Map.of("keys", folder.resolve("login.json").toString(), "roles", List.of())));
  }

  @Test
  void aByteOrderMarkIsSkipped() throws IOException {
    assertThat(read("\uFEFF" + RULE))
        .isEqualTo(Map.of("security.rules", List.of(Map.of("actor", "Player"))));
  }

  private Map<String, Object> read(String text) throws IOException {
    SecureOptions options = new SecureOptions();
    options.rules = Files.writeString(folder.resolve("rules.toml"), text);
    return options.addTo(Map.of(), false);
  }
}
