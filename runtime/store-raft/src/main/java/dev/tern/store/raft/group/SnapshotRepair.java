package dev.tern.store.raft.group;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.group.scrub.ParityFile;
import dev.tern.store.raft.group.scrub.ReadPacer;
import dev.tern.store.raft.group.scrub.UncachedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mends a replica's snapshot with no help from the others, whose snapshots are made of different
 * files. It keeps parity for each file and a second manifest, in a folder of its own. All of that
 * can be recomputed, so a snapshot is taken even if none of it can be written.
 */
final class SnapshotRepair {
  static final String FOLDER = "parity";

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotRepair.class);

  private final Path parity;
  private final DiskCounters counters;

  SnapshotRepair(Path replica, DiskCounters counters) {
    this.parity = replica.resolve(FOLDER);
    this.counters = counters;
  }

  /** Writes the parity of a new file, and returns its checksum. */
  int protect(Path file) throws IOException {
    try {
      Path unnamed = DurableFolders.create(parity).resolve("new");
      Files.deleteIfExists(unnamed);
      int checksum = new ParityFile(unnamed).write(file, ReadPacer.FULL_SPEED);
      Path named = parityOf(file.getFileName().toString(), checksum);
      Files.move(unnamed, named, ATOMIC_MOVE);
      return checksum;
    } catch (IOException e) {
      LOG.warn("{} has no parity until the next scrub: {}", file, e.toString());
      return SnapshotManifest.checksum(file);
    }
  }

  /** Sees to it that there is a sound second copy of a sound manifest. */
  void protectManifest(SnapshotManifest snapshot, byte[] manifest) {
    Path copy = manifestCopy(snapshot.position().index());
    try {
      if (!Files.exists(copy) || !Arrays.equals(manifest, UncachedFile.readAll(copy))) {
        DurableFolders.create(parity);
        Files.write(copy, manifest);
      }
    } catch (IOException e) {
      LOG.warn("{} is missing until the next scrub: {}", copy, e.toString());
    }
  }

  /** As {@link SnapshotManifest#read}, but it first mends what it can of the lists of contents. */
  SnapshotManifest read(Path folder) throws IOException {
    try {
      return SnapshotManifest.read(folder);
    } catch (CorruptData damage) {
      if (SnapshotManifest.newestIndex(Objects.requireNonNull(folder.getParent()))
          > SnapshotManifest.indexOf(folder)) {
        throw damage; // It has been replaced, and JRaft may be deleting it.
      }
      Path manifest = SnapshotManifest.manifest(folder);
      for (Path source : new Path[] {manifest, manifestCopy(SnapshotManifest.indexOf(folder))}) {
        byte[] bytes = Files.exists(source) ? UncachedFile.readAll(source) : new byte[0];
        SnapshotManifest snapshot = SnapshotManifest.parse(bytes);
        if (snapshot != null) {
          if (!source.equals(manifest)) {
            DurableFolders.sync(Files.write(manifest, bytes));
          }
          snapshot.writeListing(folder);
          DurableFolders.sync(folder);
          repaired(folder);
          return SnapshotManifest.read(folder);
        }
      }
      throw damage;
    }
  }

  /**
   * Reads and mends every file, and throws {@link CorruptData} unless all is then as it was saved.
   */
  void verify(Path folder) throws IOException {
    SnapshotManifest snapshot = verifyManifest(folder);
    for (String name : snapshot.checksums().keySet()) {
      verifyFile(folder, snapshot, name, ReadPacer.FULL_SPEED);
    }
  }

  SnapshotManifest verifyManifest(Path folder) throws IOException {
    SnapshotManifest snapshot = read(folder);
    protectManifest(snapshot, Files.readAllBytes(SnapshotManifest.manifest(folder)));
    return snapshot;
  }

  void verifyFile(Path folder, SnapshotManifest snapshot, String name, ReadPacer pacer)
      throws IOException {
    Path file = SnapshotManifest.machineFiles(folder).resolve(name);
    if (!Files.exists(file)) {
      throw new CorruptData("the snapshot file " + file + " is missing");
    }
    int checksum = snapshot.checksums().get(name);
    switch (new ParityFile(parityOf(name, checksum)).check(file, checksum, pacer)) {
      case SOUND -> {}
      case REPAIRED -> repaired(file);
      case BEYOND_REPAIR ->
          throw new CorruptData("the snapshot file " + file + " is damaged beyond its parity");
    }
  }

  /** Deletes what does not belong to this snapshot. */
  void keepOnly(@Nullable SnapshotManifest snapshot) throws IOException {
    Set<Path> needed = new HashSet<>();
    if (snapshot != null) {
      needed.add(manifestCopy(snapshot.position().index()));
      snapshot.checksums().forEach((name, checksum) -> needed.add(parityOf(name, checksum)));
    }
    for (Path file : DurableFolders.list(parity)) {
      if (!needed.contains(file)) {
        Files.deleteIfExists(file);
      }
    }
  }

  private void repaired(Path what) {
    counters.repairs.increment();
    LOG.warn("{} was damaged, and has been mended; if that recurs, replace the disk", what);
  }

  /** Two snapshots may hold different files under one name. */
  private Path parityOf(String name, int checksum) {
    return parity.resolve("%s-%08x".formatted(name, checksum));
  }

  private Path manifestCopy(long index) {
    return parity.resolve("manifest-" + index);
  }
}
