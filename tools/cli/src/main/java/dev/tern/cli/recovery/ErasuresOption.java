package dev.tern.cli.recovery;

import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.ErasureList;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where the list of erased actors is. */
public final class ErasuresOption {
  @Option(
      names = "--erasures",
      paramLabel = "FOLDER",
      description = "Holds the list of erased actors (default: the folder that holds the backups).")
  @Nullable Path folder;

  public Optional<Path> folder() {
    return Optional.ofNullable(folder);
  }

  public ErasureList listFor(BackupFolder backup, long family) {
    return folder == null ? ErasureList.beside(backup, family) : new ErasureList(folder, family);
  }
}
