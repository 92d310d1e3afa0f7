package dev.tern.recovery;

import static dev.tern.recovery.Checksums.digest;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Formats;
import dev.tern.core.Limits;
import dev.tern.core.data.Erasure;
import dev.tern.core.store.StoredShard;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A backup on disk: a compressed file for each shard, and a manifest with their checksums and its
 * own. The manifest is written last, so a backup that was cut short is never taken for whole.
 *
 * <p>A shard's file may be an increment. The file that it builds on is then linked into this
 * folder, so no backup needs another.
 *
 * @param earlier the backup that a new one builds on
 */
public record BackupFolder(Path path, BackupFiles files, @Nullable BackupReader earlier) {
  private static final String MANIFEST = "manifest";

  public BackupFolder(Path path) {
    this(path, new DiskBackupFiles(path));
  }

  public BackupFolder(Path path, BackupFiles files) {
    this(path, files, null);
  }

  /**
   * For a new backup that stores only what has changed, if this release could have written the
   * other.
   */
  public BackupFolder since(BackupFolder other) {
    BackupManifest manifest = other.describe();
    return manifest.format() == Formats.BACKUP.newest()
        ? new BackupFolder(path, files, new BackupReader(other, manifest))
        : this;
  }

  /** Checks every byte of the backup, or throws {@link RecoveryFailed}. */
  public BackupManifest verify() {
    BackupManifest manifest = describe();
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      ShardFile file = loadShard(manifest, shard);
      if (file.isIncrement()) {
        var _ = loadBase(file, shard);
      }
      var _ = erasures(shard);
    }
    return manifest;
  }

  /** The same, for the manifest alone. */
  public BackupManifest describe() {
    if (!hasManifest()) {
      throw new RecoveryFailed(
          path
              + " has no manifest, so it is not a backup, or one that never finished. Use another. If it is a folder of backups, name one of those in it.");
    }
    Input in = loadSealed(MANIFEST);
    int format = in.readVarInt();
    if (!Formats.BACKUP.includes(format)) {
      throw new RecoveryFailed(
          "%s is in backup format %d, and this release of Tern reads format %s. Use the release that wrote it."
              .formatted(path, format, Formats.BACKUP));
    }
    return BackupLayout.readManifest(format, in.readRaw(in.remaining()));
  }

  boolean hasManifest() {
    return files.exists(MANIFEST);
  }

  /** Those that the cluster had recorded. Up to format 6, also those that it was told of later. */
  List<Erasure> erasures(int shard) {
    return files.exists(erasuresOf(shard))
        ? ErasureList.read(loadSealed(erasuresOf(shard)))
        : List.of();
  }

  /** The same, of every shard. */
  Stream<Erasure> erasures() {
    return IntStream.range(0, Limits.SHARDS).mapToObj(this::erasures).flatMap(List::stream);
  }

  private void deleteIfThere(String name) throws IOException {
    if (files.exists(name)) {
      files.delete(name);
    }
  }

  private Input loadSealed(String name) {
    return Checksums.unseal(load(name)).orElseThrow(() -> damaged(name));
  }

  /** A shard's actors in each of the manifest's regions, and then in any further readings. */
  List<ShardBackup> read(BackupManifest manifest, int shard) {
    return readFile(manifest, shard).stream().map(ShardBackup::actors).toList();
  }

  /** Whether it has anything at all of a shard. */
  boolean hasRows(BackupManifest manifest, int shard) {
    return manifest.hasEveryRow()
        ? readStored(manifest, shard).stream().anyMatch(it -> !it.rows().isEmpty())
        : read(manifest, shard).stream().anyMatch(it -> it.sightings().findAny().isPresent());
  }

  /** All of a shard in each of the regions of a {@linkplain BackupManifest#cut cut}. */
  List<StoredShard> readStored(BackupManifest manifest, int shard) {
    return readFile(manifest, shard).stream().map(ShardBackup::stored).toList();
  }

  private List<ShardBackup> readFile(BackupManifest manifest, int shard) {
    ShardFile file = loadShard(manifest, shard);
    return file.isIncrement()
        ? file.applyTo(loadBase(file, shard).read(manifest.layout()), manifest.layout())
        : file.read(manifest.layout());
  }

  /** The same, and all that lies in the file which an increment builds on. */
  Stream<ShardBackup> readWithBase(BackupManifest manifest, int shard) {
    ShardFile file = loadShard(manifest, shard);
    return Stream.concat(
        readFile(manifest, shard).stream(),
        file.isIncrement() ? loadBase(file, shard).read(manifest.layout()).stream() : Stream.of());
  }

  void create() {
    try {
      if (!files.create()) {
        throw new RecoveryFailed(path + " is not empty. Give each backup a folder of its own.");
      }
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  /** Takes back a shard's file, so that it can be written again. */
  void delete(int shard) {
    try {
      files.delete(nameOf(shard));
      deleteIfThere(baseOf(shard));
      deleteIfThere(erasuresOf(shard));
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  /** Returns the file's digest. */
  String write(int shard, List<ShardBackup> snapshots) {
    byte[] file =
        Objects.requireNonNullElseGet(
            earlier == null ? null : increment(shard, snapshots, earlier),
            () -> ShardFile.whole(snapshots));
    save(nameOf(shard), file);
    List<Erasure> erasures = snapshots.stream().flatMap(ShardBackup::erasures).distinct().toList();
    if (!erasures.isEmpty()) {
      save(erasuresOf(shard), ErasureList.toFile(erasures));
    }
    return digest(file);
  }

  /** Links the file that it builds on, or returns null. */
  private byte @Nullable [] increment(int shard, List<ShardBackup> snapshots, BackupReader on) {
    try {
      ShardFile last = on.folder().loadShard(on.manifest(), shard);
      ShardFile base = last.isIncrement() ? on.folder().loadBase(last, shard) : last;
      byte[] file =
          ShardFile.increment(snapshots, base.read(on.manifest().layout()), digest(base.packed()));
      String name = last.isIncrement() ? baseOf(shard) : nameOf(shard);
      return file != null && files.link(baseOf(shard), on.folder().files, name) ? file : null;
    } catch (RecoveryFailed _) {
      // Damage to an earlier backup must not reach this one.
      return null;
    }
  }

  void finish(BackupManifest manifest) {
    Output out = new Output().writeVarLong(manifest.format());
    manifest.write(out);
    save(MANIFEST, Checksums.seal(out.toBytes()));
    try {
      files.syncNames();
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  private ShardFile loadShard(BackupManifest manifest, int shard) {
    return ShardFile.parse(
        checked(nameOf(shard), load(nameOf(shard)), manifest.digests().get(shard)));
  }

  private ShardFile loadBase(ShardFile increment, int shard) {
    return ShardFile.parse(checked(baseOf(shard), load(baseOf(shard)), increment.baseDigest()));
  }

  private byte[] checked(String name, byte[] bytes, String digest) {
    if (!digest(bytes).equals(digest)) {
      throw damaged(name);
    }
    return bytes;
  }

  private RecoveryFailed damaged(String name) {
    return new RecoveryFailed(
        path.resolve(name)
            + " is damaged: its checksum is wrong. Fetch the backup again, or use another.");
  }

  private byte[] load(String name) {
    try {
      return files.read(name);
    } catch (IOException e) {
      throw new RecoveryFailed(
          path + " is damaged (" + e + "). Fetch the backup again, or use another.", e);
    }
  }

  private void save(String name, byte[] bytes) {
    try {
      files.write(name, bytes);
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  private RecoveryFailed unwritable(IOException cause) {
    return new RecoveryFailed(
        "Cannot write to " + path + " (" + cause + "). Check its permissions and its room.", cause);
  }

  private static String nameOf(int shard) {
    return String.format(Locale.ROOT, "shard-%04d.gz", shard);
  }

  private static String erasuresOf(int shard) {
    return String.format(Locale.ROOT, "erased-%04d", shard);
  }

  private static String baseOf(int shard) {
    return "base-" + nameOf(shard);
  }
}
