package dev.tern.recovery;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.data.Erasure;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Every actor that a family of clusters has erased, in one file. It lies beside the backups and not
 * in one, because each of them lacks the erasures that came after it. It only grows.
 */
public record ErasureList(Path folder, long family) {
  /** The one in the folder that holds a backup. */
  public static ErasureList beside(BackupFolder backup, long family) {
    return new ErasureList(parentOf(backup.path()), family);
  }

  static Path parentOf(Path backup) {
    return backup.toAbsolutePath().resolve("..").normalize();
  }

  public Path path() {
    return folder.resolve("erasures-" + HexFormat.of().toHexDigits(family));
  }

  boolean exists() {
    return Files.exists(path());
  }

  /** Adds those that a backup's cluster knew of, and makes the file even if there are none. */
  public void addFrom(BackupFolder backup) {
    add(backup.erasures().toList());
  }

  /** They are durable when this returns. */
  public void add(Collection<Erasure> erasures) {
    BackupFiles files = new DiskBackupFiles(folder);
    try (FileChannel lock =
        FileChannel.open(
            Path.of(path() + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      var _ = lock.lock();
      List<Erasure> listed = listed();
      List<Erasure> all =
          Stream.of(listed, inOlderBackups(_ -> {}), erasures)
              .flatMap(Collection::stream)
              .distinct()
              .toList();
      if (!exists() || all.size() > listed.size()) {
        files.replace(path().getFileName().toString(), toFile(all));
      }
      files.syncNames();
    } catch (IOException e) {
      throw new RecoveryFailed(
          "Cannot write the list of erased actors, %s (%s). Check its permissions, or name another folder with --erasures."
              .formatted(path(), e),
          e);
    }
  }

  /** {@code line} is told of each older backup's file that is damaged. */
  public List<Erasure> read(Consumer<String> line) {
    return Stream.concat(listed().stream(), inOlderBackups(line).stream()).distinct().toList();
  }

  private List<Erasure> listed() {
    try {
      return exists()
          ? read(Checksums.unseal(Files.readAllBytes(path())).orElseThrow(this::damaged))
          : List.of();
    } catch (IOException e) {
      throw new RecoveryFailed(
          "Cannot read the list of erased actors, %s (%s).".formatted(path(), e), e);
    }
  }

  private RecoveryFailed damaged() {
    return new RecoveryFailed(
        path()
            + ", the list of erased actors, is damaged. Fetch it again, or delete it and take a backup, which writes it anew.");
  }

  /** Up to format 6 there was no list, and each backup was told by itself. */
  private List<Erasure> inOlderBackups(Consumer<String> line) {
    List<Erasure> found = new ArrayList<>();
    File[] folders = folder.toFile().listFiles(File::isDirectory);
    for (File each : Stream.<File[]>ofNullable(folders).flatMap(Stream::of).sorted().toList()) {
      BackupFolder backup = new BackupFolder(each.toPath());
      if (isOlder(backup)) {
        for (int shard = 0; shard < Limits.SHARDS; shard++) {
          try {
            backup.erasures(shard).stream().filter(it -> it.family() == family).forEach(found::add);
          } catch (RecoveryFailed e) {
            line.accept("A list of erased actors cannot be read. " + e.getMessage());
          }
        }
      }
    }
    return found;
  }

  static boolean isOlder(BackupFolder backup) {
    try {
      return !backup.describe().hasErasureList();
    } catch (RecoveryFailed _) {
      return false;
    }
  }

  static List<Erasure> read(Input body) {
    return body.readList(it -> Erasure.read(it.readBytes()));
  }

  static byte[] toFile(List<Erasure> erasures) {
    return Checksums.seal(
        new Output().writeList(erasures, (it, to) -> to.writeBytes(it.toBytes())).toBytes());
  }
}
