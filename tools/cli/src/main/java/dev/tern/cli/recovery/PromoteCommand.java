package dev.tern.cli.recovery;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalPromotions;
import dev.tern.recovery.Leftovers;
import dev.tern.recovery.Promotion;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.server.StoppedNodes;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.ConfigFile;
import dev.tern.store.raft.node.StoppedLogs;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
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
      description = "The same, even if other regions still hear it, as in a drill.")
  boolean evenIfAlive;

  @Option(
      names = "--stopped",
      paramLabel = "FILE",
      description =
          "The configuration of a stopped node whose disk is left: of the region, or of the one onto whose machines it was promoted. The standby of each region on that disk first takes what it lacks. May be repeated.")
  List<Path> stopped = new ArrayList<>();

  @Spec CommandSpec command;

  private void shipLeftovers() {
    List<Topology.Region> moving =
        entrance.runFencing(region, (_, envoy, _) -> Leftovers.regionsOf(envoy, region));
    List<String> missing = new ArrayList<>();
    for (Topology.Region each : moving) {
      if (!shipLeftovers(each)) {
        missing.add(each.name());
      }
    }
    if (!missing.isEmpty() && missing.size() == moving.size()) {
      throw new BadConfig(
          "none of these nodes has a disk of %s; name another"
              .formatted(String.join(" or ", missing)));
    }
    missing.forEach(it -> out().printf("None of those disks holds %s.%n", it));
  }

  /** Returns whether any of the disks holds the region. */
  private boolean shipLeftovers(Topology.Region of) {
    try (StoppedNodes nodes = new StoppedNodes()) {
      stopped.forEach(
          file -> nodes.add(ConfigFile.read(file), StoppedNodes.guestOf(of), out()::println));
      try (StoppedLogs logs =
          nodes.openLogs(of.name(), Path.of(System.getProperty("java.io.tmpdir")))) {
        if (logs == null) {
          return false;
        }
        long entries =
            entrance.runFencing(
                region,
                (loop, envoy, _) ->
                    new Leftovers(logs::of).ship(envoy, of.name(), new GuestSites(loop, null)));
        out().printf("The standby of %s took %d entries from those disks.%n", of.name(), entries);
        return true;
      }
    } catch (IOException | UncheckedIOException e) {
      throw new RecoveryFailed(
          "Cannot read what is left of %s: %s".formatted(of.name(), e.getMessage()), e);
    }
  }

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
    if (!stopped.isEmpty()) {
      shipLeftovers();
    }
    LocalPromotions local =
        entrance.dir == null ? null : LocalCluster.open(entrance.dir).promotions();
    Topology after =
        entrance.runFencing(
            region,
            (loop, envoy, fence) ->
                Promotion.run(
                    envoy, region, byLease ? null : fence, new GuestSites(loop, local), consent()));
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
