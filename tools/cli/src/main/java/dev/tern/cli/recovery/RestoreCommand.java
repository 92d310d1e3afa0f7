package dev.tern.cli.recovery;

import dev.tern.local.LocalCluster;
import dev.tern.recovery.BackupManifest;
import dev.tern.recovery.ClusterFence;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.recovery.Restore;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.config.SecurityConfig;
import dev.tern.server.security.SubjectPrefixFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tern restore}. */
@Command(
    name = "restore",
    description = {
      "Bring back the actors of every region that is lost.",
      "Actors that have moved to another region stay there. If it is interrupted, repeat it."
    })
public final class RestoreCommand implements Runnable {
  private static final Pattern SUCCESSOR = Pattern.compile("tern-after-(\\d{1,18})");

  /** Going without a backup must be asked for, region by region. */
  static final class Origin {
    @Option(
        names = "--from",
        paramLabel = "BACKUP",
        description =
            "A backup. May be repeated for backups of other regions, and for those of stopped disks.")
    List<Path> backups = new ArrayList<>();

    @Option(
        names = "--without-backup",
        paramLabel = "REGION",
        description =
            "A lost region that no backup holds. Its actors start afresh, and no later restore can bring them back. May be repeated.")
    Set<String> givenUp = new HashSet<>();
  }

  @ArgGroup(multiplicity = "1")
  ClusterConnection entrance;

  @ArgGroup(exclusive = false, multiplicity = "1")
  Origin origin;

  @Mixin RestoreOptions options;

  @Option(
      names = "--heir",
      required = true,
      paramLabel = "REGION",
      description =
          "Takes the lost regions' minted keys, and any actor whose region's name has not joined again.")
  String heir;

  // Lets a restore go on from backups that were not taken together, or are from before a field was
  // dropped; the gain has no figure. Off, since letters or values can be lost. Give it only if
  // there
  // is no better backup. See journal/bugs/U7-letter-between-two-reads-of-a-backup.md and
  // journal/bugs/U121-a-restore-from-before-a-drop-gave-zeros.md.
  @Option(
      names = "--accept-data-loss",
      description =
          "Give up the fields that were dropped since a backup, trades that are over a week old or too many for one actor, tentative updates that cannot be ordered, and in a new cluster the letters that passed between separate backups. Also use the disks of a site that a promotion gave up.")
  boolean acceptsLoss;

  /** What becomes of the cluster that a new one replaces. */
  static final class OldCluster {
    @Option(
        names = "--fence-old-cluster",
        description = "In a new cluster, first power off all of the old one, with fence.command.")
    boolean fence;

    @Option(
        names = "--without-fence",
        description = "Instead, say that you have stopped the old one for good.")
    boolean leave;
  }

  @ArgGroup OldCluster old = new OldCluster();

  @Spec CommandSpec command;

  @Override
  public void run() {
    if (old.fence && options.rehearsal) {
      throw new ParameterException(
          command.commandLine(),
          "A rehearsal leaves the old cluster running. Leave one of --rehearsal and --fence-old-cluster out.");
    }
    List<Restore.Source> sources = options.verified(origin.backups);
    restore(
        entrance,
        sources,
        heir,
        origin.givenUp,
        it -> options.applyTo(acceptsLoss ? it.acceptingLoss() : it).fencingBy(this::fenceOf),
        command.commandLine().getOut());
  }

  private ClusterFence fenceOf(String oldCluster) {
    // A local cluster is a copy on one machine, which no player reaches.
    if (!old.fence && !old.leave && !options.rehearsal && entrance.dir == null) {
      throw new RecoveryFailed(
          "The old cluster, %s, may still run, and each actor would then live twice. Nothing was changed. Power it off by repeating tern restore with --fence-old-cluster. If you have stopped it for good, give --without-fence. If it is to go on, give --rehearsal."
              .formatted(oldCluster));
    }
    return old.fence ? entrance.fenceOf(oldCluster) : ClusterFence.NONE;
  }

  /** What a new cluster must be founded with, to take the place of the one in these backups. */
  public static Map<String, Object> settingsAfter(List<Restore.Source> sources) {
    BackupManifest latest =
        sources.stream()
            .map(Restore.Source::manifest)
            .max(Comparator.comparingInt(it -> it.topology().regions().size()))
            .orElseThrow();
    int former = latest.topology().regions().size();
    List<String> names = sources.stream().map(it -> it.manifest().cluster()).toList();
    return Map.of("cluster", nameAfter(names, former), "former_regions", former);
  }

  /** Counts on from the number in any of these names, so that it is none of them. */
  static String nameAfter(List<String> clusters, int least) {
    long number =
        clusters.stream()
            .map(SUCCESSOR::matcher)
            .filter(Matcher::matches)
            .mapToLong(it -> Long.parseLong(it.group(1)) + 1)
            .reduce(least, Math::max);
    return "tern-after-" + number;
  }

  /**
   * Restores into a local cluster, whose first region is the heir. A stopped region's disks need no
   * other backup beside them, and the restore asks about any shard that they lack.
   */
  public static void restore(
      LocalCluster cluster, List<Restore.Source> sources, RestoreOptions options, PrintWriter out) {
    ClusterConnection entrance = new ClusterConnection();
    entrance.dir = cluster.dir();
    Set<String> stopped =
        sources.stream()
            .map(Restore.Source::manifest)
            .flatMap(it -> it.perhapsStale().stream())
            .collect(Collectors.toSet());
    restore(entrance, sources, cluster.regions().getFirst(), stopped, options::applyTo, out);
  }

  private static void restore(
      ClusterConnection entrance,
      List<Restore.Source> sources,
      String heir,
      Set<String> givenUp,
      UnaryOperator<Restore> choices,
      PrintWriter out) {
    sources.forEach(it -> requireSameSubjects(entrance.node(), it.folder().path()));
    Restore.Tally tally =
        entrance.run(
            (cluster, envoy) -> {
              Restore restore = new Restore(envoy, cluster, sources, heir, givenUp);
              return choices.apply(restore).run(out::println);
            });
    if (tally.wholeCut()) {
      out.printf(
          "Restored %d actors, as after a power cut. The tasks, trades and letters that were under way go on.%n",
          tally.restored());
      return;
    }
    out.printf(
        "Restored %d actors. %d had moved to other regions, and stay as they are. %d that other regions knew of were in no backup, and start afresh.%n",
        tally.restored(), tally.kept(), tally.emptied());
    out.println(
        "Run 'tern letters list' in a minute. Any letter or reminder of the cause 'restored' may have had its turn, or is a part of a trade that failed when it was run again. It waits for you to retry or drop it.");
  }

  /** Actors' keys are made of subjects, and new nodes know nothing of the old ones' issuers. */
  private static void requireSameSubjects(NodeConfig node, Path backup) {
    try {
      if (node.security() instanceof SecurityConfig security) {
        SubjectPrefixFile.checkRestore(backup, security.issuers());
      }
    } catch (BadConfig | IOException e) {
      throw new RecoveryFailed(backup + ": " + e.getMessage() + ". Nothing was changed.", e);
    }
  }
}
