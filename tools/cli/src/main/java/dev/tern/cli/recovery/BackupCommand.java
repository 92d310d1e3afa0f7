package dev.tern.cli.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.core.store.StoppedStore;
import dev.tern.local.LocalClusterException;
import dev.tern.recovery.Backup;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.BackupManifest;
import dev.tern.recovery.BackupSeries;
import dev.tern.recovery.DiskContents;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.recovery.StoppedBackup;
import dev.tern.server.StoppedNodes;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.ConfigFile;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.config.SecurityConfig;
import dev.tern.server.security.SubjectPrefixFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tern backup}. */
@Command(
    name = "backup",
    description =
        "Copy the actors of a running cluster, or of a stopped region, to a folder, or check such a copy.")
public final class BackupCommand implements Callable<Integer> {
  /**
   * The exit code when a backup of all was written, but a region was away or could not vouch for
   * its disks, or when stopped disks lack shards.
   */
  private static final int PARTIAL = 3;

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

  /** Either a cluster that runs or the disks of a region that does not. */
  static final class Source {
    @ArgGroup @Nullable ClusterConnection entrance;

    @Option(
        names = "--stopped",
        paramLabel = "FILE",
        description =
            "Instead, the configuration of a stopped node whose region cannot go on. Reads its disk, or its database. Repeat it for every disk that is left.")
    List<Path> stopped = new ArrayList<>();
  }

  static final class Taking {
    @ArgGroup(multiplicity = "1")
    Source source;

    @Option(
        names = "--to",
        required = true,
        paramLabel = "BACKUP",
        description = "An empty or new folder; with --keep, a folder of backups.")
    Path to;

    @Option(
        names = "--since",
        paramLabel = "BACKUP",
        description =
            "Store only what has changed since this one, on the same file system. With --stopped, it also says which region the disks are of, if they do not.")
    @Nullable Path since;

    @Option(
        names = "--keep",
        paramLabel = "N",
        description =
            "Add an incremental backup, named after the time, and keep so many whole ones.")
    @Nullable Integer keep;

    @Option(
        names = "--every",
        paramLabel = "MINUTES",
        description = "With --keep, go on doing that.")
    @Nullable Integer everyMinutes;

    @Option(
        names = "--region",
        paramLabel = "NAME",
        description = "Only this region (default: all). May be repeated.")
    List<String> regions = new ArrayList<>();

    @Option(
        names = "--guest",
        paramLabel = "FOLDER",
        description =
            "With --stopped, read this folder of data_dir/guests instead: another region's standby, or one that was promoted.")
    @Nullable String guest;
  }

  @Mixin ErasuresOption erasures;

  @ArgGroup(multiplicity = "1")
  Task task;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws InterruptedException {
    if (!(task.taking instanceof Taking taking)) {
      return once();
    }
    if (taking.guest != null && taking.source.entrance != null) {
      throw new ParameterException(command.commandLine(), "--guest goes only with --stopped.");
    }
    int everyMinutes = Objects.requireNonNullElse(taking.everyMinutes, 1);
    if (taking.keep == null
        ? taking.everyMinutes != null
        : taking.keep < 1
            || everyMinutes < 1
            || taking.since != null
            || !taking.regions.isEmpty()
            || taking.source.entrance == null) {
      throw new ParameterException(
          command.commandLine(),
          "--every needs --keep. Both take 1 or more, and go with none of --since, --region and --stopped.");
    }
    while (taking.everyMinutes != null) {
      long beganNanos = System.nanoTime();
      try {
        once();
      } catch (RecoveryFailed | LocalClusterException e) {
        command.commandLine().getErr().println(Instant.now() + " " + e.getMessage());
      }
      long tookNanos = System.nanoTime() - beganNanos;

      TimeUnit.NANOSECONDS.sleep(TimeUnit.MINUTES.toNanos(everyMinutes) - tookNanos);
    }
    return once();
  }

  private int once() {
    PrintWriter out = command.commandLine().getOut();
    BackupManifest manifest =
        task.taking instanceof Taking it
            ? take(it, out)
            : new BackupFolder(requireNonNull(task.verify)).verify();
    if (manifest.inTransit() > 0) {
      throw new RecoveryFailed(
          manifest.inTransit()
              + " actors kept moving between regions, and are not in the backup. Take another.");
    }
    if (manifest.stopped()) {
      out.printf(
          "The backup is sound. It holds the %d actors that were left of %s in cluster %s, and may lack confirmed updates. Restore it together with the last backup of the running cluster.%n",
          manifest.actors(), manifest.regionNames(), manifest.cluster());
      adviseNewCluster(manifest, out);
      if (manifest.disks() instanceof DiskContents disks && !disks.gaps().isEmpty()) {
        out.printf(
            "It is partial: no group on these nodes holds %d of the shards, and %d more had gone further. If other nodes have replicas, stop them, and take it again with a --stopped for each.%n",
            disks.missing().size(), disks.cutShort().size());
        return task.taking == null ? 0 : PARTIAL;
      }
      return 0;
    }
    List<String> omitted = manifest.omitted();
    if (!manifest.perhapsStale().isEmpty()) {
      out.printf(
          "The backup is sound, but may lack confirmed updates of %s, which had restarted and could not check its disks with the other regions. It holds %d actors of %s in cluster %s. Keep the last whole backup, and restore both together.%n",
          String.join(", ", manifest.perhapsStale()),
          manifest.actors(),
          manifest.regionNames(),
          manifest.cluster());
      adviseNewCluster(manifest, out);
      return task.taking == null ? 0 : PARTIAL;
    }
    out.printf(
        "The backup %s. It holds %d actors of %s in cluster %s, with all that was confirmed before %s.%n",
        omitted.isEmpty() ? "is whole" : "is sound, but lacks " + String.join(", ", omitted),
        manifest.actors(),
        manifest.regionNames(),
        manifest.cluster(),
        manifest.startedAt());
    adviseNewCluster(manifest, out);
    if (task.taking instanceof Taking it && it.regions.isEmpty() && !omitted.isEmpty()) {
      if (!manifest.lacksLivingRegion()) {
        throw new RecoveryFailed(
            "A lost region awaits its restore, and only earlier backups hold its actors. Keep them.");
      }
      out.println("Keep the last whole backup, and take another once every region is back.");
      return PARTIAL;
    }
    return 0;
  }

  private static void adviseNewCluster(BackupManifest manifest, PrintWriter out) {
    out.printf(
        "To restore it into a new cluster, found that under another name, with former_regions = %d.%n",
        manifest.topology().regions().size());
  }

  private BackupManifest take(Taking taking, PrintWriter out) {
    if (taking.keep instanceof Integer keep) {
      return new BackupSeries(taking.to)
          .add(Instant.now(), keep, folder -> takeWithNotes(taking, folder, out), out::println);
    }
    BackupFolder folder = new BackupFolder(taking.to);
    return takeWithNotes(
        taking, taking.since == null ? folder : folder.since(new BackupFolder(taking.since)), out);
  }

  /** Adds what a restore must know besides the actors. A backup is worth keeping without that. */
  private BackupManifest takeWithNotes(Taking taking, BackupFolder folder, PrintWriter out) {
    NodeConfig node =
        taking.source.entrance instanceof ClusterConnection entrance
            ? entrance.node()
            : ConfigFile.read(taking.source.stopped.getFirst());
    BackupManifest manifest = take(taking, folder, out);
    if (node.security() instanceof SecurityConfig security) {
      SubjectPrefixFile.checkAndNote(folder.path(), security.issuers());
    }
    try {
      erasures.listFor(folder, manifest.topology().family()).addFrom(folder);
    } catch (RecoveryFailed e) {
      command.commandLine().getErr().println(e.getMessage());
    }
    return manifest;
  }

  private BackupManifest take(Taking taking, BackupFolder folder, PrintWriter out) {
    if (taking.source.entrance instanceof ClusterConnection entrance) {
      return entrance.run(
          (cluster, envoy) -> Backup.take(envoy, cluster, taking.regions, folder, out::println));
    }
    if (!taking.regions.isEmpty()) {
      throw new ParameterException(
          command.commandLine(), "--stopped reads the region of its nodes. Leave out --region.");
    }
    List<NodeConfig> configs = taking.source.stopped.stream().map(ConfigFile::read).toList();
    Path beside = requireNonNull(taking.to.toAbsolutePath().getParent());
    try (StoppedNodes nodes = new StoppedNodes()) {
      configs.forEach(nodes::add);
      if (!(nodes.find(taking.guest, out::println) instanceof StoppedNodes.Found found)) {
        throw new BadConfig("none of these nodes has its disk; name another, or restore a backup");
      }
      String cluster = configs.getFirst().cluster();
      try (StoppedStore store = found.open(beside, out::println)) {
        // A standby bears the number of the site that it would become.
        int siteTerm = found.siteTerm() - (store.standby() == null ? 0 : 1);
        return StoppedBackup.take(
            store,
            cluster,
            Instant.now(),
            folder,
            () ->
                Optional.ofNullable(taking.since)
                    .map(it -> new BackupFolder(it).describe())
                    .map(it -> StoppedBackup.regionIn(it, cluster, found.region(), siteTerm)));
      }

    } catch (IOException | UncheckedIOException e) {
      throw new RecoveryFailed("Cannot read what is left of the region: " + e.getMessage(), e);
    }
  }
}
