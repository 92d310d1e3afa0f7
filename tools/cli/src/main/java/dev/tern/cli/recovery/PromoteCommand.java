package dev.tern.cli.recovery;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalPromotions;
import dev.tern.recovery.Leftovers;
import dev.tern.recovery.Promotion;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code tern promote}. */
@Command(
    name = "promote",
    description = {
      "Power a region off, and have its actors served from its standby. This cannot be undone.",
      "It runs the configuration's fence.command. In a local cluster it kills the region's nodes.",
      "What the region had confirmed and not yet shipped is lost, unless --stopped names a disk that has it. It is safe to interrupt and to repeat."
    })
public final class PromoteCommand implements Runnable {
  @ArgGroup(multiplicity = "1")
  ClusterConnection entrance;

  @Parameters(paramLabel = "REGION")
  String region;

  @Option(
      names = "--wait-out-lease",
      description = "Power nothing off, and wait until the region's lease has run out instead.")
  boolean byLease;

  @Option(
      names = "--accept-unshipped-loss",
      description =
          "Give up the ordinary updates that it has confirmed since it fell silent. Tern cannot tell whether there are any.")
  boolean ifSilent;

  @Option(
      names = "--accept-data-loss",
      description =
          "The same, even if other regions still hear it, as in a drill. Also give up what the standby cannot take from the disks of --stopped.")
  boolean evenIfAlive;

  @Option(
      names = "--stopped",
      paramLabel = "FILE",
      description =
          "The configuration of a stopped node whose disk is left: of the region, or of the one onto whose machines it was promoted. The standby of each region on that disk first takes what it lacks, and the command refuses if it cannot. May be repeated.")
  List<Path> stopped = new ArrayList<>();

  @Spec CommandSpec command;

  private PrintWriter out() {
    return command.commandLine().getOut();
  }

  private Promotion.Consent consent() {
    if (evenIfAlive) {
      return Promotion.Consent.EVEN_IF_ALIVE;
    }
    return ifSilent ? Promotion.Consent.IF_SILENT : Promotion.Consent.NONE;
  }

  @Override
  public void run() {
    LocalPromotions local =
        entrance.dir == null ? null : LocalCluster.open(entrance.dir).promotions();
    Topology after =
        StoppedDisks.with(
            stopped,
            () -> entrance.runFencing(region, (_, envoy, _) -> Leftovers.regionsOf(envoy, region)),
            out()::println,
            left ->
                entrance.runFencing(
                    region,
                    (loop, envoy, fence) ->
                        Promotion.run(
                            envoy,
                            region,
                            byLease ? null : fence,
                            new GuestSites(loop, local),
                            consent(),
                            left)));

    Standby plan =
        after.regions().stream()
            .filter(it -> it.name().equals(region))
            .toList()
            .getLast()
            .standby();
    String site = Objects.requireNonNull(after.region(plan.site())).name();
    if (local != null) {
      local.noteMoved(region, site);
      local.awaitReady(region);
    }
    out()
        .printf(
            "%s is served from the machines of %s. Its old nodes will never serve again. 'tern status' shows when it has a new standby.%n",
            region, site);
  }
}
