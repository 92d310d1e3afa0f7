package dev.tern.store.raft.identity;

import dev.tern.store.raft.group.SetAsideFiles;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.wire.GroupView;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a disk holds once nothing on it says whose it is. It may be of any store, and it may be a
 * last copy. So it is set aside until the neighbours have named the store, and taken back if its
 * marks name the same. Otherwise only an operator deletes it. Every method blocks.
 */
final class UnidentifiedReplicas {
  private static final Logger LOG = LoggerFactory.getLogger(UnidentifiedReplicas.class);

  private final Path store;
  private final Path kept;

  /** Where the files gather, so that a move which a crash cuts short ends in one folder. */
  private final Path partial;

  UnidentifiedReplicas(Path store) {
    this.store = store;
    kept = SetAsideFiles.folderFor(store.resolve("unidentified"));
    partial = kept.resolve("partial");
  }

  /** Whether there is a replica to set aside, or an earlier start did not finish doing so. */
  boolean exist() throws IOException {
    return Files.exists(partial) || inUse().stream().anyMatch(Files::isDirectory);
  }

  /** Durably leaves the store's folder with nothing but kept data, and says where the rest went. */
  Path setAside() throws IOException {
    DurableFolders.create(partial);
    for (Path path : inUse()) {
      // A crash in takeBack leaves a blank identity here, and the damaged one there.
      Files.move(path, partial.resolve(path.getFileName()), StandardCopyOption.ATOMIC_MOVE);
      DurableFolders.sync(partial);
      DurableFolders.sync(store);
    }
    int number = 0;
    while (Files.exists(kept.resolve(Integer.toString(number)))) {
      number++;
    }
    Path whole = Files.move(partial, kept.resolve(Integer.toString(number)));
    DurableFolders.sync(kept);
    return whole;
  }

  /**
   * Durably puts back the newest replicas that are known to be of this store, if there are any. It
   * must come before the disk takes that identity: a restart then sets them all aside again.
   */
  void takeBack(StoreIdentity identity) throws IOException {
    for (Path whole : foldersIn(kept).reversed()) {
      if (!Files.exists(partial) && belongsTo(identity, whole)) {
        LOG.info("Taking back the replicas in {}, which belong to {}", whole, identity);
        Files.move(whole, partial);
      }
    }
    if (!Files.exists(partial)) {
      takeBackDirectory(identity);
      return;
    }
    DurableFolders.sync(kept);
    for (Path part : DurableFolders.list(partial)) {
      if (Files.isDirectory(part)) {
        Files.move(part, store.resolve(part.getFileName()));
        DurableFolders.sync(store);
        DurableFolders.sync(partial);
      }
    }
    // The files that are left are the damaged identity, and hints that the node will learn again.
    DurableFolders.delete(partial);
    DurableFolders.sync(kept);
  }

  /** Takes the directory's replica alone from among others of which no mark names the store. */
  private void takeBackDirectory(StoreIdentity identity) throws IOException {
    String name = GroupView.nameOf(GroupView.DIRECTORY);
    long cluster = identity.cluster().id();
    for (Path whole : foldersIn(kept).reversed()) {
      Path directory = whole.resolve(name);
      if (!Files.exists(store.resolve(name))
          && Files.exists(directory.resolve(StoreIdFile.nameFor(cluster)))
          && !hasOtherMark(whole, cluster)) {
        LOG.info("Taking back the replica in {}, which belongs to this cluster", directory);
        Files.move(directory, store.resolve(name));
        DurableFolders.sync(store);
        DurableFolders.sync(whole);
      }
    }
  }

  private static boolean hasOtherMark(Path whole, long id) throws IOException {
    for (Path replica : foldersIn(whole)) {
      for (Path file : DurableFolders.list(replica)) {
        if (StoreIdFile.isForeign(file.getFileName().toString(), id)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * A disk is of one store, so one mark speaks for the replicas that had none yet. The directory's
   * mark names only the cluster, and so speaks for no other.
   */
  private static boolean belongsTo(StoreIdentity identity, Path whole) throws IOException {
    List<Path> replicas = foldersIn(whole);
    Path directory = whole.resolve(GroupView.nameOf(GroupView.DIRECTORY));
    long id = replicas.equals(List.of(directory)) ? identity.cluster().id() : identity.id();
    return replicas.stream().anyMatch(it -> Files.exists(it.resolve(StoreIdFile.nameFor(id))));
  }

  private static List<Path> foldersIn(Path folder) throws IOException {
    return DurableFolders.list(folder).stream().filter(Files::isDirectory).toList();
  }

  private List<Path> inUse() throws IOException {
    return DurableFolders.list(store).stream()
        .filter(path -> !SetAsideFiles.isFolder(path))
        .toList();
  }
}
