package dev.tern.store.raft.group;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The folder in which a {@link SnapshotCopier} gathers the files of a snapshot. Files are the same
 * if their names and checksums are. No run uses what an earlier one left. One thread at a time may
 * use it, and what changes the folder blocks.
 */
final class CopiedFiles {
  private static final String FOLDER = "copied";

  /** To sync a whole file at once would hold up the syncs of the logs. */
  private static final int SYNC_BYTES = 1 << 20;

  private final Path replica;
  private final Path folder;

  /** The checksum of each file that is whole. */
  private final Map<String, Integer> held = new HashMap<>();

  /** By name, so that the files which a snapshot keeps longest come first. */
  private final NavigableSet<String> missing = new TreeSet<>();

  /** Of what has come of the first that is missing. */
  private final CRC32C partChecksum = new CRC32C();

  private long partBytes;
  private long copiedBytes;
  private @Nullable SnapshotManifest aim;

  CopiedFiles(Path replica) {
    this.replica = replica;
    folder = replica.resolve(FOLDER);
  }

  Path folder() {
    return folder;
  }

  SnapshotManifest aim() {
    return requireNonNull(aim);
  }

  /** Since the folder was last deleted. */
  long copiedBytes() {
    return copiedBytes;
  }

  /**
   * Keeps only the files of a snapshot, and links those that the replica's own has too. Returns
   * whether the rest would leave as much room again on the disk.
   */
  boolean aimAt(SnapshotManifest snapshot, @Nullable SnapshotManifest own, Path snapshots)
      throws IOException {
    aim = snapshot;
    missing.clear();
    startPart();
    held.entrySet().retainAll(snapshot.checksums().entrySet());
    for (Path file : DurableFolders.list(Files.createDirectories(folder))) {
      if (!held.containsKey(file.getFileName().toString())) {
        Files.delete(file);
      }
    }
    long missingBytes = snapshot.bytes();
    for (String name : new TreeSet<>(snapshot.checksums().keySet())) {
      int checksum = snapshot.checksums().get(name);
      if (!name.matches("\\w[\\w.-]*")) {
        throw new IOException("a snapshot cannot have a file named '" + name + "'");
      }
      if (!held.containsKey(name)
          && own != null
          && Objects.equals(own.checksums().get(name), checksum)) {
        Path ownFolder = SnapshotManifest.folder(snapshots, own.position().index());
        Files.createLink(
            folder.resolve(name), SnapshotManifest.machineFiles(ownFolder).resolve(name));
        held.put(name, checksum);
      }
      if (held.containsKey(name)) {
        missingBytes -= Files.size(folder.resolve(name));
      } else {
        missing.add(name);
      }
    }
    return 2 * missingBytes <= DurableFolders.usableBytes(folder);
  }

  /** What is to be added next, or null if the snapshot is whole. */
  SnapshotPiece.@Nullable Wanted wanted() {
    return missing.isEmpty()
        ? null
        : new SnapshotPiece.Wanted(missing.first(), checksumOf(missing.first()), partBytes);
  }

  void add(SnapshotPiece.Chunk chunk) throws IOException {
    String name = missing.first();
    try (FileChannel file = FileChannel.open(folder.resolve(name), CREATE, WRITE)) {
      ByteBuffer bytes = ByteBuffer.wrap(chunk.bytes());
      while (bytes.hasRemaining()) {
        file.write(bytes, partBytes + bytes.position());
      }
      if (chunk.last() || partBytes % SYNC_BYTES + bytes.limit() >= SYNC_BYTES) {
        file.force(false);
      }
    }
    partChecksum.update(chunk.bytes());
    partBytes += chunk.bytes().length;
    copiedBytes += chunk.bytes().length;
    if (chunk.last()) {
      if ((int) partChecksum.getValue() != checksumOf(name)) {
        throw new IOException("its file " + name + " is damaged");
      }
      held.put(name, checksumOf(name));
      missing.remove(name);
      startPart();
    }
  }

  /** For good, since an erasure may wait for it. */
  void delete() throws IOException {
    held.clear();
    copiedBytes = 0;
    if (Files.exists(folder)) {
      DurableFolders.delete(folder);
      DurableFolders.sync(replica);
    }
  }

  private int checksumOf(String name) {
    return requireNonNull(aim().checksums().get(name));
  }

  private void startPart() {
    partChecksum.reset();
    partBytes = 0;
  }
}
