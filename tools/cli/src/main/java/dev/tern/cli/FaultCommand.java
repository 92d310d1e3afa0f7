package dev.tern.cli;

import dev.tern.local.Cut;
import dev.tern.local.Degradation;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalClusterException;
import dev.tern.local.SyncDelay;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "fault",
    description = "Break a local cluster's nodes, disks and links, and mend them.",
    synopsisSubcommandLabel = "FAULT",
    footer = "%n* needs a cluster made with 'tern up --fault-shim'.")
final class FaultCommand extends ClusterCommand {
  @Command(description = "Start nodes on whatever their data folders now hold.")
  void start(@Parameters(paramLabel = "NODE", arity = "1..*") List<String> nodes) {
    LocalCluster cluster = cluster();
    nodes.forEach(cluster::start);
    for (String node : nodes) {
      String standing =
          cluster.letCatchUp(node)
              ? "has caught up"
              : "is not ready yet; 'tern status' shows when it is";
      say("%s runs as process %d, and %s.".formatted(node, cluster.node(node).pid(), standing));
    }
  }

  @Command(description = "SIGKILL.")
  void kill(@Parameters(paramLabel = "NODE", arity = "1..*") List<String> nodes) {
    cluster().faults().kill(nodes);
    say("Killed " + String.join(", ", nodes) + ".");
  }

  @Command(description = "SIGTERM, and wait for the node to hand over and exit.")
  void stop(@Parameters(paramLabel = "NODE") String node) {
    cluster().stop(node);
    say("Stopped " + node + ".");
  }

  @Command(description = "SIGSTOP.")
  void pause(@Parameters(paramLabel = "NODE") String node) {
    cluster().faults().pause(node);
    say("Paused " + node + ".");
  }

  @Command(description = "SIGCONT.")
  void resume(@Parameters(paramLabel = "NODE") String node) {
    cluster().faults().resume(node);
    say("Resumed " + node + ".");
  }

  @Command(description = "Kill a node and empty its disk.")
  void wipe(@Parameters(paramLabel = "NODE") String node) {
    cluster().faults().wipe(node);
    say("Killed " + node + " and emptied its disk.");
  }

  @Command(name = "power-loss", description = "* Silence nodes and drop their unsynced writes.")
  void powerLoss(@Parameters(paramLabel = "NODE", arity = "1..*") List<String> nodes) {
    cluster().faults().powerLoss(nodes);
    say("Cut the power of " + String.join(", ", nodes) + ".");
  }

  @Command(description = "* Cut a node off from other servers, but not from clients.")
  void isolate(
      @Parameters(paramLabel = "NODE") String node,
      @Option(names = "--end", description = "End it.") boolean end) {
    cluster().faults().isolate(node, !end);
    say(node + (end ? " reaches the other servers again." : " is isolated."));
  }

  @Command(description = "* Set a node's wall clock this far from the true time.")
  void clock(
      @Parameters(paramLabel = "NODE") String node,
      @Parameters(paramLabel = "OFFSET_MS") long offsetMs) {
    cluster().faults().stepClock(node, offsetMs);
    say("The clock of " + node + " is off by " + offsetMs + " ms.");
  }

  @Command(name = "slow-disk", description = "* Add this much to each fsync of a node. 0 ends it.")
  void slowDisk(
      @Parameters(paramLabel = "NODE") String node, @Parameters(paramLabel = "MS") double delayMs) {
    cluster().faults().slowSync(node, new SyncDelay(delayMs, delayMs, delayMs));
    say("Each fsync of " + node + " takes " + delayMs + " ms more.");
  }

  @Command(name = "full-disk", description = "* Fail a node's writes with ENOSPC.")
  void fullDisk(
      @Parameters(paramLabel = "NODE") String node,
      @Option(names = "--end", description = "End it.") boolean end) {
    cluster().faults().fillDisk(node, !end);
    say("The disk of " + node + (end ? " has room again." : " is full."));
  }

  @Command(
      description =
          "Silently drop all traffic on the link between regions A and B, or on all of A's links.")
  void cut(
      @Parameters(paramLabel = "A") String from,
      @Parameters(paramLabel = "B", arity = "0..1") @Nullable String to,
      @Option(names = "--one-way", description = "Drop only what A sends.") boolean oneWay,
      @Option(
              names = "--flap",
              paramLabel = "SECONDS",
              description = "Cut and heal in turn, for this long each.")
          double flapS,
      @Option(
              names = "--no-detour",
              description = "Let no third region relay between A and B either.")
          boolean noDetour) {
    LocalCluster cluster = cluster();
    List<String> others =
        to != null
            ? List.of(to)
            : cluster.regions().stream().filter(region -> !region.equals(from)).toList();
    others.forEach(
        other ->
            cluster.links().cut(new Cut(from, other, oneWay, Math.round(flapS * 1000), noDetour)));
    say("Cut " + from + (oneWay ? "'s traffic to " : " from ") + String.join(", ", others) + ".");
  }

  @Command(description = "End all cuts, or those between regions A and B.")
  void heal(
      @Parameters(paramLabel = "A", arity = "0..1") @Nullable String a,
      @Parameters(paramLabel = "B", arity = "0..1") @Nullable String b) {
    if (a == null) {
      cluster().links().heal();
      say("Healed every link.");
    } else if (b == null) {
      throw new LocalClusterException(
          "Name two regions to heal the link between them, or none to heal all.");
    } else {
      cluster().links().heal(a, b);
      say("Healed the link between " + a + " and " + b + ".");
    }
  }

  @Command(description = "Worsen the link between regions A and B, both ways.")
  void degrade(
      @Parameters(paramLabel = "A") String a,
      @Parameters(paramLabel = "B") String b,
      @Option(
              names = "--extra-rtt-ms",
              paramLabel = "MS",
              description = "Add this to the round trip.")
          double extraRttMs,
      @Option(names = "--loss-pct", paramLabel = "PCT", description = "Lose this share of packets.")
          double lossPct,
      @Option(names = "--mbit-s", paramLabel = "MBIT", description = "Cap each direction.")
          double mbitS) {
    cluster().links().degrade(a, b, new Degradation(extraRttMs, lossPct, mbitS));
    say("Degraded the link between " + a + " and " + b + ".");
  }

  @Command(description = "End the degradation of the link between regions A and B.")
  void restore(@Parameters(paramLabel = "A") String a, @Parameters(paramLabel = "B") String b) {
    cluster().links().restore(a, b);
    say("Restored the link between " + a + " and " + b + ".");
  }
}
