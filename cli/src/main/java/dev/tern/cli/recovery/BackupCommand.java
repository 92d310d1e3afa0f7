package dev.tern.cli.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.recovery.Backup;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.Manifest;
import dev.tern.recovery.RecoveryFailed;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tern backup}. */
@Command(
    name = "backup",
    description = "Copy a running cluster's actors to a folder, or check such a copy.")
public final class BackupCommand implements Runnable {
  /** Either a new backup or a check. */
  static final class Task {
    @ArgGroup(exclusive = false)
    @Nullable Taking taking;

    @Option(
        names = "--verify",
        paramLabel = "BACKUP",
        description = "Check every byte of a backup, and say what it holds.")
    @Nullable Path verify;
  }

  static final class Taking {
    @ArgGroup(multiplicity = "1")
    Entrance entrance;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "BACKUP",
        description = "An empty or new folder.")
    Path to;

    @Option(
        names = "--region",
        paramLabel = "NAME",
        description = "Only this region (default: all). May be repeated.")
    List<String> regions = new ArrayList<>();
  }

  @ArgGroup(multiplicity = "1")
  Task task;

  @Spec CommandSpec command;

  @Override
  public void run() {
    PrintWriter out = command.commandLine().getOut();
    Manifest manifest =
        task.taking instanceof Taking it
            ? it.entrance.run(
                (cluster, envoy) ->
                    Backup.take(envoy, cluster, it.regions, new BackupFolder(it.to), out::println))
            : new BackupFolder(requireNonNull(task.verify)).verify();
    if (manifest.inTransit() > 0) {
      throw new RecoveryFailed(
          manifest.inTransit()
              + " actors kept moving between regions, and are not in the backup. Take another.");
    }
    List<String> omitted = manifest.omitted();
    out.printf(
        "The backup %s. It holds %d actors of %s in cluster %s, with all that was confirmed before %s.%n",
        omitted.isEmpty() ? "is whole" : "is sound, but lacks " + String.join(", ", omitted),
        manifest.actors(),
        manifest.regionNames(),
        manifest.cluster(),
        manifest.startedAt());
    out.printf(
        "To restore it into a new cluster, found that with former_regions = %d.%n",
        manifest.topology().regions().size());
    if (task.taking instanceof Taking it && it.regions.isEmpty() && !omitted.isEmpty()) {
      throw new RecoveryFailed(
          "A lost region awaits its restore, and only earlier backups hold its actors. Keep them.");
    }
  }
}
