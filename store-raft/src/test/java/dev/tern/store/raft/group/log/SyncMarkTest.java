package dev.tern.store.raft.group.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncMarkTest {
  @TempDir Path root;

  /** A folder that is a link to itself stands for a lack of file descriptors. */
  @Test
  void whileNothingCanBeOpenedAMarkIsTakenNeitherForDamagedNorForMissing() throws IOException {
    Path folder = root.resolve("log");
    Files.createSymbolicLink(folder, folder);

    assertThatThrownBy(() -> SyncMark.isDamaged(folder)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> SyncMark.read(folder)).isInstanceOf(IOException.class);
  }
}
