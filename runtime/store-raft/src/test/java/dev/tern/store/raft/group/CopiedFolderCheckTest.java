package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopiedFolderCheckTest {
  /** Longer than a tick of any clock that a file system uses. */
  private static final int LATER_MS = 1_100;

  @TempDir Path root;

  @Test
  void aCopyIsKnownUntilItIsAdoptedAndAFolderThatWasRenamedIsNone() throws IOException {
    Path original = Files.createDirectory(root.resolve("original"));
    assertThat(new CopiedFolderCheck(original).isCopy())
        .as("a folder from before the check")
        .isFalse();
    new CopiedFolderCheck(original).adopt();
    Await.ms(LATER_MS);

    Path copy = Files.createDirectory(root.resolve("copy"));
    for (Path file : DurableFolders.list(original)) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }

    assertThat(new CopiedFolderCheck(Files.move(original, root.resolve("renamed"))).isCopy())
        .isFalse();
    assertThat(new CopiedFolderCheck(copy).isCopy()).isTrue();
    new CopiedFolderCheck(copy).adopt();
    assertThat(new CopiedFolderCheck(copy).isCopy()).isFalse();
  }
}
