package dev.tern.store.raft.identity;

import dev.tern.store.raft.group.KeptData;
import dev.tern.store.raft.group.log.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * What a disk holds once nothing on it says whose it is. It may be of any store, so it cannot be
 * used, and it may be a last copy, so it is kept until an operator deletes it. Every method blocks.
 */
final class UnidentifiedReplicas {
  private final Path store;
  private final Path kept;

  /** Where the files gather, so that a move which a crash cuts short ends in one folder. */
  private final Path partial;

  UnidentifiedReplicas(Path store) {
    this.store = store;
    kept = KeptData.folderFor(store.resolve("unidentified"));
    partial = kept.resolve("partial");
  }

  /** Whether there is a replica to set aside, or an earlier start did not finish doing so. */
  boolean exist() throws IOException {
    return Files.exists(partial) || inUse().stream().anyMatch(Files::isDirectory);
  }

  /** Durably leaves the store's folder with nothing but kept data, and says where the rest went. */
  Path setAside() throws IOException {
    Folders.create(partial);
    for (Path path : inUse()) {
      Files.move(path, partial.resolve(path.getFileName()));
      Folders.sync(partial);
      Folders.sync(store);
    }
    int number = 0;
    while (Files.exists(kept.resolve(Integer.toString(number)))) {
      number++;
    }
    Path whole = Files.move(partial, kept.resolve(Integer.toString(number)));
    Folders.sync(kept);
    return whole;
  }

  private List<Path> inUse() throws IOException {
    return Folders.list(store).stream().filter(path -> !KeptData.isFolder(path)).toList();
  }
}
