package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Files that a replica has no more use for, but that may be the last copy of something confirmed.
 * They lie beside the replica's folder, and only an operator deletes them.
 */
public final class SetAsideFiles {
  static final String DAMAGED = "damaged";

  private static final Logger LOG = LoggerFactory.getLogger(SetAsideFiles.class);
  private static final String SUFFIX = ".kept";

  private SetAsideFiles() {}

  /** Durably moves a replica's folder, or a part of it, to where it is kept. */
  static void keep(Path replica, Path part) throws IOException {
    Path kept = DurableFolders.create(folderFor(replica));
    int number = 0;
    while (Files.exists(kept.resolve(number + "-" + part.getFileName()))) {
      number++;
    }
    Path target = Files.move(part, kept.resolve(number + "-" + part.getFileName()));
    DurableFolders.sync(kept);
    LOG.warn("Keeping {}, since it may be the last copy of what it holds", target);
  }

  /**
   * Whether a log may hold confirmed entries that its group, which has a leader in a term, lacks.
   * Raft and the guard see to it that it cannot, unless it has since gone on without a member.
   */
  static boolean mayBeLastCopy(LogPosition end, long groupTerm) {
    return !end.equals(LogPosition.NONE)
        && RejoinGuard.predatesLoss(end, new LogPosition(groupTerm, 0));
  }

  /** Takes out of a closed replica's folder whatever must not be deleted with it. */
  public static void keepLastCopies(Path replica, long groupTerm) throws IOException {
    if (RejoinGuard.jumpsBefore(groupTerm) > 0) {
      new DamagedFiles(replica).forget(end -> !mayBeLastCopy(end, groupTerm));
      if (mayBeLastCopy(ReplicaStorage.furthest(replica), groupTerm)) {
        keep(replica, replica);
      }
    }
  }

  /** Keeps the whole of a closed replica, unless there is no trace of an entry in it. */
  public static void keepUnlessEmpty(Path replica) throws IOException {
    LogPosition reached =
        ReplicaStorage.furthest(replica)
            .max(new DamagedFiles(replica).lost())
            .max(new CommitIndexFile(replica).position());
    if (!reached.equals(LogPosition.NONE)) {
      keep(replica, replica);
    }
  }

  /** Comes before the replica is kept aside, and outlasts both it and what is kept. */
  static void markRanApart(Path replica) throws IOException {
    Path mark = ranApartMark(replica);
    DurableFolders.sync(Files.write(mark, new byte[0]));
    DurableFolders.sync(Objects.requireNonNull(mark.getParent()));
  }

  /** Whether a replica in this place was ever of a second group; see {@link MultiRegionGuard}. */
  public static boolean ranApart(Path replica) {
    return Files.exists(ranApartMark(replica));
  }

  private static Path ranApartMark(Path replica) {
    return replica.resolveSibling(replica.getFileName() + ".ran-apart");
  }

  /** Where what is taken out of a replica's folder is kept. */
  public static Path folderFor(Path replica) {
    return replica.resolveSibling(replica.getFileName() + SUFFIX);
  }

  /** The earlier replicas in this one's place that were kept whole. */
  public static List<Path> wholeReplicas(Path replica) throws IOException {
    return DurableFolders.list(folderFor(replica)).stream()
        .filter(it -> it.getFileName().toString().endsWith("-" + replica.getFileName()))
        .toList();
  }

  /** Whether this, in a store's folder, is a folder of kept data. */
  public static boolean isFolder(Path path) {
    return path.getFileName().toString().endsWith(SUFFIX);
  }

  /** The folders of kept data among a store's replicas. */
  public static List<Path> folders(Path store) throws IOException {
    List<Path> folders = new ArrayList<>();
    for (Path path : DurableFolders.list(store)) {
      if (isFolder(path) && !DurableFolders.list(path).isEmpty()) {
        folders.add(path);
      }
    }
    return folders;
  }
}
