package dev.tern.store.raft.table;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Replaces and deletes folders so that a crash leaves each whole or absent, never in part. */
public final class AtomicFolders {
  private AtomicFolders() {}

  /**
   * Makes {@code live} a copy of a checkpoint. Sorted files never change, so they are only linked.
   */
  public static void restore(Path checkpoint, Path live) throws IOException {
    Path staged = live.resolveSibling(live.getFileName() + ".new");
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
    Path doomed = folder.resolveSibling(folder.getFileName() + ".old");
    DurableFolders.delete(doomed);
    if (Files.exists(folder)) {
      DurableFolders.delete(Files.move(folder, doomed, ATOMIC_MOVE));
    }
  }
}
