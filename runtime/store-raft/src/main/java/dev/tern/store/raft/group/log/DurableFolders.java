package dev.tern.store.raft.group.log;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Changes to folders that must survive a power cut. */
public final class DurableFolders {
  private DurableFolders() {}

  /** Fsyncs a file, or the names in a folder. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  public static Path create(Path folder) throws IOException {
    if (!Files.isDirectory(folder)) {
      Path parent = create(Objects.requireNonNull(folder.toAbsolutePath().getParent()));
      Files.createDirectories(folder);
      sync(parent);
    }
    return folder;
  }

  /** What a folder holds, by name; nothing if it does not exist. An unreadable one is not empty. */
  public static List<Path> list(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.sorted().toList();
    } catch (NoSuchFileException | NotDirectoryException e) {
      return List.of();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** The room left on a path's disk, or 0 if the disk will not say. */
  public static long usableBytes(Path path) {
    try {
      // A file store reads the whole table of mounts first.
      return path.getFileSystem().equals(FileSystems.getDefault())
          ? path.toFile().getUsableSpace()
          : Files.getFileStore(path).getUsableSpace();
    } catch (IOException e) {
      return 0;
    }
  }

  public static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      try (Stream<Path> paths = Files.walk(folder)) {
        for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(path);
        }
      }
    }
  }
}
