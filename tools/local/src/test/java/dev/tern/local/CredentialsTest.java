package dev.tern.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
  @Test
  void theCommandsTrustBothAuthoritiesWhileOneReplacesTheOther(@TempDir Path folder)
      throws Exception {
    StringBuilder both = new StringBuilder();
    for (String name : List.of("old", "next")) {
      Credentials credentials = new Credentials(folder.resolve(name), "game");
      var _ = credentials.issue("a", List.of("localhost"));
      both.append(Files.readString(credentials.authority()));
    }
    Path file = Files.writeString(folder.resolve("both.pem"), both);

    assertThat(Credentials.authoritiesIn(file).size()).isEqualTo(2);
  }
}
