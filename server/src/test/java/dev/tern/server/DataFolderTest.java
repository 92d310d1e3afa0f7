package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.server.config.NodeConfig;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
  @TempDir Path path;

  private DataFolder open(String cluster, String name) {
    return DataFolder.open(
        NodeConfig.of(
            Map.of("cluster", cluster, "name", name, "region", "r", "data_dir", path.toString())));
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
}
