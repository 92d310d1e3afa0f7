package dev.tern.store.raft.table;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.stream.Stream;

/** Replaces and deletes folders so that a crash leaves each whole or absent, never in part. */
public final class Folders {
  private Folders() {}

  /**
   * Makes {@code live} a copy of a checkpoint. Sorted files never change, so they are only linked.
   */
  public static void restore(Path checkpoint, Path live) throws IOException {
    Path staged = live.resolveSibling(live.getFileName() + ".new");
    deleteTree(staged);
    Files.createDirectory(staged);
    try (Stream<Path> files = Files.list(checkpoint)) {
      for (Path file : files.toList()) {
        Path copy = staged.resolve(file.getFileName());
        if (file.toString().endsWith(".sst")) {
          Files.createLink(copy, file);
        } else {
          Files.copy(file, copy);
        }
        sync(copy);
      }
    }
    sync(staged);
    delete(live);
    Files.move(staged, live, ATOMIC_MOVE);
    sync(live.resolveSibling("."));
  }

  public static void delete(Path folder) throws IOException {
    Path doomed = folder.resolveSibling(folder.getFileName() + ".old");
    deleteTree(doomed);
    if (Files.exists(folder)) {
      Files.move(folder, doomed, ATOMIC_MOVE);
      deleteTree(doomed);
    }
  }

  /** Fsyncs a file or a folder. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  private static void deleteTree(Path root) throws IOException {
    if (Files.exists(root)) {
      try (Stream<Path> paths = Files.walk(root)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
