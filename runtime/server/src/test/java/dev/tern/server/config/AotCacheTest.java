package dev.tern.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheTest {
  @TempDir Path folder;

  @Test
  void anUpgradeInPlaceDoesNotFindTheOldCache() throws IOException {
    Path jar = Files.writeString(folder.resolve("tern-core.jar"), "old");
    List<String> classPath = List.of(jar.toString());
    Files.createFile(AotCache.of(folder, classPath).file());
    assertThat(AotCache.of(folder, classPath).exists()).isTrue();

    Files.writeString(jar, "new");

    assertThat(AotCache.of(folder, classPath).exists()).isFalse();
  }
}
