package dev.tern.store.raft.group;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.Position;
import dev.tern.store.raft.group.guard.Roster;
import dev.tern.store.raft.group.jraft.Names;
import dev.tern.store.raft.group.log.Background;
import dev.tern.store.raft.group.log.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot's manifest, which adds the checksums that JRaft's snapshots lack.
 *
 * @param checksums of the machine's files, by name
 * @param bytes their size together
 */
record Snapshot(SnapshotMeta meta, Map<String, Integer> checksums, long bytes) {
  private static final String PREFIX = "snapshot_";
  private static final String MANIFEST = "manifest";
  private static final String FILES = "machine";

  /**
   * A folded file is not in the page cache until its checksum is taken, which also serves the reads
   * after a failover. Reading a fold's files back to back held up the disk's fsyncs for 10 ms.
   */
  private static final long REST_NANOS_A_BYTE = 10;

  private static final long LONGEST_REST_NANOS = 40_000_000;

  static Path folder(Path snapshots, long index) {
    return snapshots.resolve(PREFIX + index);
  }

  static Path machineFiles(Path folder) {
    return folder.resolve(FILES);
  }

  /** The snapshot that JRaft will start from, if any. */
  static @Nullable Snapshot newest(Path snapshots) throws IOException {
    long index = newestIndex(snapshots);
    return index == 0 ? null : read(folder(snapshots, index));
  }

  /** A position that the newest snapshot is sure to reach, however damaged it is. */
  static Position furthest(Path snapshots) throws IOException {
    try {
      Snapshot newest = newest(snapshots);
      return newest == null ? Position.NONE : newest.position();
    } catch (Corrupt e) {
      return new Position(1, newestIndex(snapshots));
    }
  }

  private static long newestIndex(Path snapshots) throws IOException {
    long newest = 0;
    for (Path path : Folders.list(snapshots)) {
      String name = path.getFileName().toString();
      if (name.matches(PREFIX + "[0-9]{1,18}")) {
        newest = Math.max(newest, Long.parseLong(name.substring(PREFIX.length())));
      }
    }
    return newest;
  }

  /** Has the machine write a snapshot, and makes it durable. */
  static Snapshot save(
      Machine machine,
      SnapshotWriter writer,
      Path folder,
      @Nullable Snapshot previous,
      Background background)
      throws IOException {
    machine.save(machineFiles(folder));
    Map<String, Integer> checksums = new HashMap<>();
    long bytes = 0;
    for (Path file : Folders.list(machineFiles(folder))) {
      String name = file.getFileName().toString();
      Integer known = previous == null ? null : previous.checksumIfShared(folder, name);
      if (known == null) {
        Folders.sync(file);
        background.rest(Math.min(Files.size(file) * REST_NANOS_A_BYTE, LONGEST_REST_NANOS));
      }
      checksums.put(name, known == null ? checksum(file) : known);
      bytes += Files.size(file);
      writer.addFile(FILES + "/" + name);
    }
    Folders.sync(machineFiles(folder));
    Snapshot snapshot = new Snapshot(writer.getCurrentMeta(), checksums, bytes);
    Path manifest = folder.resolve(MANIFEST);
    Folders.sync(Files.write(manifest, Sealed.write(new Output(), snapshot::write).toBytes()));
    writer.addFile(MANIFEST);
    if (previous != null) {
      Path oldFiles = machineFiles(folder.resolveSibling(PREFIX + previous.position().index()));
      Farewell.prolong(
          previous.checksums.keySet().stream()
              .filter(name -> !checksums.containsKey(name))
              .map(oldFiles::resolve)
              .toList());
    }
    return snapshot;
  }

  /** A file hard-linked into both snapshots need not be read again. */
  private @Nullable Integer checksumIfShared(Path newFolder, String name) throws IOException {
    Path ownFile =
        machineFiles(newFolder.resolveSibling(PREFIX + position().index())).resolve(name);
    boolean shared =
        Files.exists(ownFile) && Files.isSameFile(ownFile, machineFiles(newFolder).resolve(name));
    return shared ? checksums.get(name) : null;
  }

  private void write(Output out) {
    out.writeBytes(meta.toByteArray()).writeVarLong(checksums.size());
    checksums.forEach((name, checksum) -> out.writeString(name).writeInt(checksum));
    out.writeVarLong(bytes);
  }

  /** Reads a manifest, and checks JRaft's own list against it. */
  static Snapshot read(Path folder) throws IOException {
    try {
      Input in = Sealed.open(new Input(Files.readAllBytes(folder.resolve(MANIFEST))));
      SnapshotMeta meta = SnapshotMeta.parseFrom(in.readBytes());
      Map<String, Integer> checksums = new HashMap<>();
      for (int left = in.readCount(); left > 0; left--) {
        checksums.put(in.readString(), in.readInt());
      }
      Set<String> names = new HashSet<>(Set.of(MANIFEST));
      checksums.keySet().forEach(name -> names.add(FILES + "/" + name));

      Input listing = new Input(Files.readAllBytes(folder.resolve("__raft_snapshot_meta")));
      String type = new String(listing.readRaw(listing.readInt()), UTF_8);
      LocalSnapshotPbMeta listed =
          LocalSnapshotPbMeta.parseFrom(listing.readRaw(listing.readInt()));
      List<String> listedNames = listed.getFilesList().stream().map(it -> it.getName()).toList();
      if (!type.equals(LocalSnapshotPbMeta.getDescriptor().getFullName())
          || !listed.getMeta().equals(meta)
          || !names.equals(Set.copyOf(listedNames))) {
        throw new Malformed("its two lists of contents differ");
      }
      return new Snapshot(meta, checksums, in.readVarLong());
    } catch (Malformed | InvalidProtocolBufferException | NoSuchFileException e) {
      throw new Corrupt("the snapshot in " + folder + " is damaged", e);
    }
  }

  /** Reads every file, and throws {@link Corrupt} unless it is as it was saved. */
  void verify(Path folder) throws IOException {
    for (Map.Entry<String, Integer> expected : checksums.entrySet()) {
      Path file = machineFiles(folder).resolve(expected.getKey());
      if (!Files.exists(file) || checksum(file) != expected.getValue()) {
        throw new Corrupt("the snapshot file " + file + " is damaged");
      }
    }
  }

  Position position() {
    return new Position(meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
  }

  Roster roster() {
    return new Roster(addresses(meta.getPeersList()), addresses(meta.getOldPeersList()));
  }

  private static List<Address> addresses(List<String> peers) {
    return Names.addresses(peers.stream().map(PeerId::parsePeer).toList());
  }

  private static int checksum(Path file) throws IOException {
    CRC32C crc = new CRC32C();
    byte[] chunk = new byte[256 << 10];
    try (InputStream in = Files.newInputStream(file)) {
      for (int got = in.read(chunk); got >= 0; got = in.read(chunk)) {
        crc.update(chunk, 0, got);
      }
    }
    return (int) crc.getValue();
  }
}
