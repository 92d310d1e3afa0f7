package dev.tern.server.security;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.server.config.BadConfig;
import dev.tern.server.config.IssuerConfig;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node that is started again with other login services. */
final class SubjectPrefixFileTest {
  private static final IssuerConfig ONE = issuer("https://one", null);
  private static final IssuerConfig TWO = issuer("https://two", null);

  private final Path folder;

  SubjectPrefixFileTest(@TempDir Path folder) {
    this.folder = folder;
  }

  @Test
  void aSecondIssuerDoesNotRenameTheFirstOnesPlayers() {
    start(ONE);
    start(ONE);

    assertRefused("subject_prefix = \"\"", ONE, TWO);
    start(TWO, issuer("https://one", ""));
  }

  @Test
  void theIssuerThatIsLeftDoesNotGetTheBareSubjects() {
    start(issuer("https://one", ""), TWO);

    assertRefused("subject_prefix = \"https://two|\"", TWO);
    start(issuer("https://two", "https://two|"));
  }

  @Test
  void anIssuerInheritsTheSubjectsOfAnotherOnlyIfToldTo() {
    start(issuer(null, null));
    start();

    assertRefused("the same players", TWO);
    start(issuer("https://two", ""));
  }

  @Test
  void anUpgradeRenamesNobodyUnasked() {
    assertThatThrownBy(() -> SubjectPrefixFile.checkUpgrade(6, List.of(ONE, TWO)))
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining("subject_prefix");

    SubjectPrefixFile.checkUpgrade(0, List.of(ONE, TWO));
    SubjectPrefixFile.checkUpgrade(6, List.of(ONE));
    SubjectPrefixFile.checkUpgrade(6, List.of(issuer("a", ""), issuer("b", "b|")));
  }

  @Test
  void aNewClusterIsHeldToThePrefixesInItsBackup() throws IOException {
    start(ONE, TWO);

    SubjectPrefixFile.checkRestore(folder, List.of(ONE, TWO));
    assertThatThrownBy(() -> SubjectPrefixFile.checkRestore(folder, List.of(ONE)))
        .hasMessageContaining("would get other subjects");
  }

  @Test
  void soAreThePrefixesThatItsEntriesGive() throws IOException {
    start(issuer("one", "a:"), issuer("two", "b:"), issuer(null, "c:"), issuer(null, "d:"));

    SubjectPrefixFile.checkRestore(
        folder,
        List.of(issuer(null, "d:"), issuer(null, "c:"), issuer("two", "b:"), issuer("new", "e:")));
    assertThatThrownBy(
            () ->
                SubjectPrefixFile.checkRestore(
                    folder, List.of(issuer("one", "b:"), issuer("two", "a:"))))
        .hasMessageContaining("would get other subjects");
  }

  private void assertRefused(String advice, IssuerConfig... issuers) {
    assertThatThrownBy(() -> start(issuers))
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining(advice);
  }

  private void start(IssuerConfig... issuers) {
    SubjectPrefixFile.checkAndNote(folder, List.of(issuers));
  }

  private static IssuerConfig issuer(@Nullable String name, @Nullable String prefix) {
    return new IssuerConfig(name, Path.of("keys.json"), null, Set.of(), prefix, null);
  }
}
