package dev.tern.store.raft.table;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Replaces and deletes folders so that a crash leaves each whole or absent, never in part. */
public final class AtomicFolders {
  private AtomicFolders() {}

  /**
   * Makes {@code live} a copy of a checkpoint. Sorted files never change, so they are only linked.
   */
  public static void restore(Path checkpoint, Path live) throws IOException {
    Path staged = staged(live);
    DurableFolders.delete(staged);
    Files.createDirectory(staged);
    for (Path file : DurableFolders.list(checkpoint)) {
      Path copy = staged.resolve(file.getFileName());
      if (file.toString().endsWith(".sst")) {
        Files.createLink(copy, file);
      } else {
        Files.copy(file, copy);
      }
      DurableFolders.sync(copy);
    }
    DurableFolders.sync(staged);
    delete(live);
    Files.move(staged, live, ATOMIC_MOVE);
    DurableFolders.sync(live.resolveSibling("."));
  }

  public static void delete(Path folder) throws IOException {
    Path doomed = doomed(folder);
    DurableFolders.delete(doomed);
    if (Files.exists(folder)) {
      DurableFolders.delete(Files.move(folder, doomed, ATOMIC_MOVE));
    }
  }

  /** Deletes what a crash in {@link #restore} has left, which no erasure would find. */
  public static void sweep(Path live) throws IOException {
    for (Path left : List.of(staged(live), doomed(live))) {
      if (Files.exists(left)) {
        DurableFolders.delete(left);
        DurableFolders.sync(live.resolveSibling("."));
      }
    }
  }

  private static Path staged(Path live) {
    return live.resolveSibling(live.getFileName() + ".new");
  }

  private static Path doomed(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".old");
  }
}
