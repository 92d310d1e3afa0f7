package dev.tern.store.raft.identity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class IdentityFileTest {
  /** A link to itself fails to open, as any file does when descriptors have run out. */
  @Test
  void anIdentityThatCannotBeOpenedIsNotReplaced(@TempDir Path folder) throws IOException {
    for (String name : List.of("identity", "identity.copy")) {
      Files.createSymbolicLink(folder.resolve(name), folder.resolve(name));
    }

    assertThatThrownBy(() -> new IdentityFile(folder).open(new SplittableRandom(1)))
        .hasMessageContaining("cannot read");
    assertThat(folder.resolve("identity")).isSymbolicLink();
  }
}
