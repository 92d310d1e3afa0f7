package dev.tern.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AotCacheTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"tern-core.jar", "game.jar"})
  void anUpgradeInPlaceDoesNotFindTheOldCache(String name) throws IOException {
    Path jar = Files.writeString(folder.resolve(name), "old");
    List<String> classPath = List.of(jar.toString());
    Files.createFile(AotCache.of(folder, classPath).file());
    assertThat(AotCache.of(folder, classPath).exists()).isTrue();

    Files.writeString(jar, "new");

    assertThat(AotCache.of(folder, classPath).exists()).isFalse();
  }
}
