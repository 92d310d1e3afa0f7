package dev.tern.server;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tern.core.Formats;
import dev.tern.core.access.RenamedKeys;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.config.SecurityConfig;
import dev.tern.server.security.SubjectPrefixFile;
import dev.tern.server.sight.GuestRoom;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.StreamSupport;

/** A node's folder, locked against other processes and marked against other nodes. */
final class DataFolder implements AutoCloseable {
  /** The mark is a file's name and not its content, which a power cut could leave half written. */
  private static final String MARK = "belongs-to@";

  private static final String FORMAT = "format@";
  private static final int FORMAT_WITH_OTHER_IDS = 3;
  private static final int LAST_FORMAT_WITHOUT_DIGESTS = 6;
  private static final String OLD_TASKS = "old-tasks";
  private static final String BUILD = "served-with@";

  /** A process that was just killed holds its lock for a moment longer. */
  private static final int LOCK_TRIES = 40;

  private static final long LOCK_RETRY_NANOS = 50_000_000;

  /** A second open and close of the lock file within this process would release its lock. */
  private static final Set<Path> HELD_HERE = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lock;

  private DataFolder(Path path, FileChannel lock) {
    this.path = path;
    this.lock = lock;
  }

  static DataFolder open(NodeConfig config) {
    return open(config, true);
  }

  /** Leaves its format as it is, so that the release that wrote it can still start on it. */
  static DataFolder openToRead(NodeConfig config) {
    return open(config, false);
  }

  private static DataFolder open(NodeConfig config, boolean writing) {
    try {
      DataFolder folder = hold(Files.createDirectories(config.dataDir()).toRealPath());
      try {
        folder.lock();
        folder.mark(String.join("@", config.cluster(), config.region(), config.name()));
        int format = folder.knownFormat();
        if (format != Formats.DISK.newest() && writing) {
          if (config.security() instanceof SecurityConfig security) {
            SubjectPrefixFile.checkUpgrade(format, security.issuers());
          }
          if (format > 0 && format <= LAST_FORMAT_WITHOUT_DIGESTS && !folder.mayHaveOldTasks()) {
            folder.markDurably(OLD_TASKS);
          }
          // Durable before anything is written in it, so that no older release misreads the folder.
          folder.markDurably(FORMAT + Formats.DISK.newest());
        }
        return folder;
      } catch (IOException | RuntimeException e) {
        folder.close();
        throw e;
      }
    } catch (IOException e) {
      throw new BadConfig(
          "cannot use " + config.dataDir() + " (" + e + "); check data_dir and its permissions", e);
    }
  }

  private static DataFolder hold(Path path) throws IOException {
    if (!HELD_HERE.add(path)) {
      throw inUse(path);
    }
    try {
      return new DataFolder(path, FileChannel.open(path.resolve("node.lock"), CREATE, WRITE));
    } catch (IOException e) {
      HELD_HERE.remove(path);
      throw e;
    }
  }

  private void lock() throws IOException {
    for (int tries = 1; lock.tryLock() == null; tries++) {
      if (tries == LOCK_TRIES) {
        throw inUse(path);
      }
      LockSupport.parkNanos(LOCK_RETRY_NANOS);
    }
  }

  private static BadConfig inUse(Path path) {
    return new BadConfig(path + " is in use by a running node; stop it, or pick another data_dir");
  }

  private void mark(String owner) throws IOException {
    try (DirectoryStream<Path> marks = Files.newDirectoryStream(path, MARK + "*")) {
      for (Path mark : marks) {
        String found = mark.getFileName().toString().substring(MARK.length());
        if (!found.equals(owner)) {
          throw new BadConfig(
              "%s belongs to %s, but this is %s (cluster@region@node); give each node its own data_dir"
                  .formatted(path, found, owner));
        }
      }
    }
    if (Files.notExists(path.resolve(MARK + owner))) {
      Files.createFile(path.resolve(MARK + owner));
    }
  }

  /** Refuses a folder in a format that this release does not know. A new one's is 0. */
  private int knownFormat() throws IOException {
    int found = 0;
    try (DirectoryStream<Path> marks = Files.newDirectoryStream(path, FORMAT + "[0-9]*")) {
      for (Path mark : marks) {
        found =
            Math.max(
                found, Integer.parseInt(mark.getFileName().toString().substring(FORMAT.length())));
      }
    }
    if (found != 0 && !Formats.DISK.includes(found)) {
      throw new BadConfig(
          "%s is in disk format %d, and this release of Tern reads format %s; %s"
              .formatted(
                  path,
                  found,
                  Formats.DISK,
                  found > Formats.DISK.newest()
                      ? "it cannot be downgraded, so run the release that wrote it"
                      : "take a backup with the release that wrote it, and restore that into a new cluster"));
    }
    return found;
  }

  /** The marks of earlier formats stay, so the next one's time is that of the upgrade. */
  RenamedKeys renamedKeys() {
    if (Files.notExists(path.resolve(FORMAT + FORMAT_WITH_OTHER_IDS))) {
      return RenamedKeys.NONE;
    }
    return new RenamedKeys(
        IntStream.rangeClosed(FORMAT_WITH_OTHER_IDS + 1, Formats.DISK.newest())
            .mapToLong(it -> path.resolve(FORMAT + it).toFile().lastModified())
            .filter(it -> it != 0)
            .findFirst()
            .orElse(0));
  }

  /** Whether no build has served since a format whose tasks' logs have no digests. */
  boolean mayHaveOldTasks() {
    return Files.exists(path.resolve(OLD_TASKS));
  }

  /** The fingerprint of the schema that this node last served with. */
  Optional<String> build() throws IOException {
    try (DirectoryStream<Path> marks = Files.newDirectoryStream(path, BUILD + "*")) {
      return StreamSupport.stream(marks.spliterator(), false)
          .map(mark -> mark.getFileName().toString().substring(BUILD.length()))
          .findAny();
    }
  }

  void markBuild(String fingerprint) throws IOException {
    for (Optional<String> last = build(); last.isPresent(); last = build()) {
      Files.delete(path.resolve(BUILD + last.get()));
    }
    Files.deleteIfExists(path.resolve(OLD_TASKS));
    markDurably(BUILD + fingerprint);
  }

  private void markDurably(String mark) throws IOException {
    Files.createFile(path.resolve(mark));
    try (FileChannel entries = FileChannel.open(path)) {
      entries.force(true);
    }
  }

  Path stuckRuns() {
    return path.resolve("stuck-runs");
  }

  Path marks() {
    return path.resolve("marks");
  }

  Path store() {
    return storeIn(path);
  }

  static Path guestsIn(Path folder) {
    return GuestRoom.folderIn(folder);
  }

  static Path storeIn(Path folder) {
    return folder.resolve("store");
  }

  @Override
  public void close() {
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      HELD_HERE.remove(path);
    }
  }
}
