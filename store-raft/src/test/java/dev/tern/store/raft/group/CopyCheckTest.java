package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.log.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyCheckTest {
  /** Longer than a tick of any clock that a file system uses. */
  private static final int LATER_MS = 1_100;

  @TempDir Path root;

  @Test
  void aCopyIsKnownUntilItIsAdoptedAndAFolderThatWasRenamedIsNone() throws IOException {
    Path original = Files.createDirectory(root.resolve("original"));
    assertThat(new CopyCheck(original).isCopy()).as("a folder from before the check").isFalse();
    new CopyCheck(original).adopt();
    Await.ms(LATER_MS);

    Path copy = Files.createDirectory(root.resolve("copy"));
    for (Path file : Folders.list(original)) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }

    assertThat(new CopyCheck(Files.move(original, root.resolve("renamed"))).isCopy()).isFalse();
    assertThat(new CopyCheck(copy).isCopy()).isTrue();
    new CopyCheck(copy).adopt();
    assertThat(new CopyCheck(copy).isCopy()).isFalse();
  }
}
