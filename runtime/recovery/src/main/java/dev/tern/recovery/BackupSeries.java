package dev.tern.recovery;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A folder of backups, each named after the time at which it was begun. Their names sort in the
 * order in which they were taken, whatever the clock did.
 */
public record BackupSeries(Path root) {
  private static final DateTimeFormatter NAME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH-mm-ss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
  private static final Pattern NAMES =
      Pattern.compile("\\d{4}-\\d\\d-\\d\\dT\\d\\d-\\d\\d-\\d\\dZ");

  /** A backup has this name while it is being written or deleted. */
  private static final String UNFINISHED = ".unfinished";

  /** The backups whose manifests can be read, the newest first. */
  public List<BackupReader> list() {
    List<BackupReader> found = new ArrayList<>();
    try (Stream<Path> all = Files.list(root)) {
      for (Path path :
          all.filter(it -> NAMES.matcher(it.getFileName().toString()).matches())
              .sorted()
              .toList()) {
        try {
          found.addFirst(
              new BackupReader(new BackupFolder(path), new BackupFolder(path).describe()));
        } catch (RecoveryFailed _) {
          // It is neither built on nor deleted.
        }
      }
    } catch (IOException e) {
      throw unusable(e);
    }
    return found;
  }

  /**
   * Has a backup taken as an increment on the last. Then it deletes those of the same cluster that
   * are older than the newest {@code keep} complete ones.
   */
  public BackupManifest add(
      Instant now,
      int keep,
      Function<BackupFolder, BackupManifest> take,
      Consumer<String> progress) {
    try (FileChannel lock =
        FileChannel.open(
            Files.createDirectories(root).resolve(".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      if (lock.tryLock() == null) {
        throw new RecoveryFailed("Another backup is being added to " + root + ". Wait for it.");
      }
      deleteUnfinished();
      BackupFolder fresh = new BackupFolder(root.resolve(UNFINISHED));
      BackupManifest manifest =
          take.apply(list().stream().findFirst().map(it -> fresh.since(it.folder())).orElse(fresh));
      Path added = Files.move(fresh.path(), root.resolve(nextName(now, progress)));
      new DiskBackupFiles(root).syncNames();
      progress.accept("Added " + added);
      // What it replaces is deleted only once all of it has been read back.
      if (new BackupFolder(added).verify().isComplete()) {
        prune(added, manifest, keep - 1, progress);
      }
      return manifest;
    } catch (IOException e) {
      throw unusable(e);
    }
  }

  private String nextName(Instant now, Consumer<String> progress) {
    String last =
        list().stream()
            .findFirst()
            .map(it -> it.folder().path().getFileName().toString())
            .orElse("");
    if (NAME.format(now).compareTo(last) > 0) {
      return NAME.format(now);
    }
    progress.accept(
        "The clock says %s, and the last backup is named %s, so this one is named a second later. If the clock is right, rename the backups, in their order."
            .formatted(NAME.format(now), last));
    return NAME.format(NAME.parse(last, Instant::from).plusSeconds(1));
  }

  private void prune(Path added, BackupManifest newest, int others, Consumer<String> progress)
      throws IOException {
    int complete = 0;
    for (BackupReader backup : list()) {
      Path path = backup.folder().path();
      if (path.equals(added) || !backup.manifest().isOf(newest.topology())) {
        continue;
      }
      if (complete < others) {
        complete += backup.manifest().isComplete() ? 1 : 0;
      } else {
        Files.move(path, root.resolve(UNFINISHED));
        deleteUnfinished();
        progress.accept("Deleted " + path);
      }
    }
  }

  private void deleteUnfinished() throws IOException {
    if (Files.exists(root.resolve(UNFINISHED), LinkOption.NOFOLLOW_LINKS)) {
      try (Stream<Path> all = Files.walk(root.resolve(UNFINISHED))) {
        for (Path path : all.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  private RecoveryFailed unusable(IOException cause) {
    return new RecoveryFailed(
        "Cannot use " + root + " (" + cause + "). Check its permissions and its room.", cause);
  }
}
