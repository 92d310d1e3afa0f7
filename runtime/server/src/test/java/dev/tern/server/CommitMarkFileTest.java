package dev.tern.server;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CommitMarkFileTest {
  private static final long STORE = 7;

  private final Path path;

  CommitMarkFileTest(@TempDir Path folder) {
    path = folder.resolve("marks");
  }

  @Test
  void theNextRunFindsTheLastSaveOfItsOwnStoreOnly() {
    for (byte mark = 1; mark <= 3; mark++) {
      save(mark);
      assertThat(found(STORE)).containsExactly(mark);
    }

    assertThat(found(STORE + 1)).isEmpty();
  }

  @Test
  void aTornSaveLeavesTheOneBefore() throws IOException {
    save((byte) 1);
    save((byte) 2);
    byte[] bytes = Files.readAllBytes(path);
    bytes[bytes.length - 1] ^= 1;
    Files.write(path, bytes);

    assertThat(found(STORE)).containsExactly(1);
  }

  @Test
  void aSaveThatFailsIsNotCalledDone() throws IOException {
    Files.createDirectory(path);
    CompletableFuture<Void> saved = new CompletableFuture<>();
    try (CommitMarkFile file = new CommitMarkFile(path)) {
      file.of(STORE, Runnable::run).save(new byte[] {1}, () -> saved.complete(null));
    }

    assertThat(saved).isNotDone();
  }

  private void save(byte mark) {
    try (CommitMarkFile file = new CommitMarkFile(path)) {
      CompletableFuture<Void> saved = new CompletableFuture<>();
      file.of(STORE, Runnable::run).save(new byte[] {mark}, () -> saved.complete(null));
      saved.orTimeout(60, SECONDS).join();
    }
  }

  private byte[] found(long store) {
    try (CommitMarkFile file = new CommitMarkFile(path)) {
      return file.of(store, Runnable::run).found();
    }
  }
}
