package dev.tern.local;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Copies and deletes a file, or a folder with all that it holds. */
public final class FileTrees {
  private FileTrees() {}

  public static void copy(Path from, Path to) {
    try {
      for (Path path : list(from.toRealPath())) {
        Files.copy(path, to.resolve(from.toRealPath().relativize(path)));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static void delete(Path root) {
    try {
      for (Path path : Files.exists(root) ? list(root).reversed() : List.<Path>of()) {
        Files.deleteIfExists(path);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Leaves an empty folder, whatever was there. */
  static Path renew(Path folder) {
    delete(folder);
    return create(folder);
  }

  static Path create(Path folder) {
    try {
      return Files.createDirectories(folder).toRealPath();
    } catch (IOException e) {
      throw new LocalClusterException(
          "Cannot create the folder " + folder + ". Choose one that you may write to.", e);
    }
  }

  private static List<Path> list(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
