package dev.tern.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Formats;
import dev.tern.core.Limits;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * A backup on disk: a compressed file for each shard, and a manifest with their checksums and its
 * own. The manifest is written last, so a backup that was cut short is never taken for whole.
 */
public record BackupFolder(Path path, BackupFiles files) {
  private static final String MANIFEST = "manifest";
  private static final int DIGEST_CHARS = 64;

  public BackupFolder(Path path) {
    this(path, new DiskBackupFiles(path));
  }

  /** Checks every byte of the backup, or throws {@link RecoveryFailed}. */
  public BackupManifest verify() {
    if (!files.exists(MANIFEST)) {
      throw new RecoveryFailed(
          path
              + " has no manifest, so it is not a backup, or one that never finished. Use another.");
    }
    Input in = manifest();
    int format = in.readVarInt();
    if (!Formats.BACKUP.includes(format)) {
      throw new RecoveryFailed(
          "%s is in backup format %d, and this release of Tern reads format %s. Use the release that wrote it."
              .formatted(path, format, Formats.BACKUP));
    }
    BackupManifest manifest = BackupLayout.readManifest(format, in.readRaw(in.remaining()));
    IntStream.range(0, Limits.SHARDS).forEach(shard -> loadShard(manifest, shard));
    return manifest;
  }

  private Input manifest() {
    byte[] file = load(MANIFEST);
    int split = Math.min(DIGEST_CHARS, file.length);
    byte[] body = Arrays.copyOfRange(file, split, file.length);
    return new Input(
        checked(MANIFEST, body, new String(file, 0, split, StandardCharsets.US_ASCII)));
  }

  List<ShardBackup> read(BackupManifest manifest, int shard) {
    try (InputStream plain =
        new GZIPInputStream(new ByteArrayInputStream(loadShard(manifest, shard)))) {
      return new Input(plain.readAllBytes())
          .readList(in -> ShardBackup.read(in, manifest.layout()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  /** Returns the file's digest. */
  String write(int shard, List<ShardBackup> snapshots) {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(new Output().writeList(snapshots, ShardBackup::write).toBytes());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    byte[] file = packed.toByteArray();
    save(nameOf(shard), file);
    return digest(file);
  }

  void finish(BackupManifest manifest) {
    Output out = new Output().writeVarLong(manifest.format());
    manifest.write(out);
    byte[] body = out.toBytes();
    save(
        MANIFEST,
        new Output()
            .writeRaw(digest(body).getBytes(StandardCharsets.US_ASCII))
            .writeRaw(body)
            .toBytes());
    try {
      files.syncNames();
    } catch (IOException e) {
      throw unwritable(e);
    }
  }

  private byte[] loadShard(BackupManifest manifest, int shard) {
    return checked(nameOf(shard), load(nameOf(shard)), manifest.digests().get(shard));
  }

  private byte[] checked(String name, byte[] bytes, String digest) {
    if (!digest(bytes).equals(digest)) {
      throw new RecoveryFailed(
          path.resolve(name)
              + " is damaged: its checksum is wrong. Fetch the backup again, or use another.");
    }
    return bytes;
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

  private static String digest(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
