package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.core.Formats;
import dev.tern.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @TempDir Path path;

  private DataFolder open(String cluster, String name) {
    return DataFolder.open(config(cluster, name));
  }

  private NodeConfig config(String cluster, String name) {
    return NodeConfig.of(
        Map.of("cluster", cluster, "name", name, "region", "r", "data_dir", path.toString()));
  }

  @Test
  void aBackupOfStoppedDisksLeavesAnOlderReleasesFolderInItsFormat() throws IOException {
    Files.createFile(path.resolve("format@" + (Formats.DISK.newest() - 1)));

    try (StoppedNodes nodes = new StoppedNodes()) {
      nodes.add(config("c", "n"));
    }

    assertThat(path.resolve("format@" + Formats.DISK.newest())).doesNotExist();
  }

  @Test
  void aFolderOfFormat6MayHaveOldTasksUntilABuildHasServed() throws IOException {
    Files.createFile(path.resolve("format@6"));
    open("c", "n").close();

    try (DataFolder folder = open("c", "n")) {
      assertThat(folder.mayHaveOldTasks()).isTrue();
      folder.markBuild("1");
      assertThat(folder.mayHaveOldTasks()).isFalse();
    }
  }

  @Test
  void aFolderServesOneNodeAtATime() {
    try (var _ = open("c", "n")) {
      assertThatThrownBy(() -> open("c", "n")).hasMessageContaining("in use");
    }
    open("c", "n").close();
  }

  @Test
  void aFolderOfAnotherNodeOrClusterIsRefused() {
    open("c", "n").close();

    assertThatThrownBy(() -> open("c", "other")).hasMessageContaining("belongs to c@r@n");
    assertThatThrownBy(() -> open("other", "n")).hasMessageContaining("belongs to c@r@n");
    open("c", "n").close();
  }

  @Test
  void aFolderThatANewerReleaseHasWrittenIsRefused() throws IOException {
    open("c", "n").close();
    assertThat(path.resolve("format@" + Formats.DISK.newest())).exists();
    Files.createFile(path.resolve("format@" + (Formats.DISK.newest() + 1)));

    assertThatThrownBy(() -> open("c", "n")).hasMessageContaining("cannot be downgraded");
  }
}
