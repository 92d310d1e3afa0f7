package dev.tern.store.raft.group.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncedIndexFileTest {
  @TempDir Path root;

  /** A folder that is a link to itself stands for a lack of file descriptors. */
  @Test
  void whileNothingCanBeOpenedAMarkIsTakenNeitherForDamagedNorForMissing() throws IOException {
    Path folder = root.resolve("log");
    Files.createSymbolicLink(folder, folder);

    assertThatThrownBy(() -> SyncedIndexFile.isDamaged(folder)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> SyncedIndexFile.read(folder)).isInstanceOf(IOException.class);
  }
}
