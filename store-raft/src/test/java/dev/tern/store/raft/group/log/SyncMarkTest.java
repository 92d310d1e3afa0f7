package dev.tern.store.raft.group.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SyncMarkTest {
  @TempDir Path folder;

  /** A link to itself stands for any reason, such as a lack of file descriptors. */
  @Test
  void aMarkThatCannotBeOpenedIsTakenNeitherForDamagedNorForMissing() throws IOException {
    Path mark = folder.resolve("synced");
    Files.createSymbolicLink(mark, mark);

    assertThatThrownBy(() -> SyncMark.isDamaged(folder)).isInstanceOf(IOException.class);
    assertThatThrownBy(() -> SyncMark.read(folder)).isInstanceOf(IOException.class);
  }
}
