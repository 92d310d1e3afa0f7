package dev.tern.cli;

import dev.tern.local.LocalNode;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "region",
    description = {
      "Add and remove the regions of a local cluster, and their nodes.",
      "Each action returns when it is done. If one is interrupted, repeat it."
    },
    synopsisSubcommandLabel = "ACTION")
final class RegionCommand extends ClusterCommand {
  @Command(description = "Start a new region and add it to the cluster.")
  void join(@Parameters(paramLabel = "NAME") String region) {
    cluster().growth().join(region, progress());
    say(region + " has joined.");
  }

  @Command(
      description =
          "Move all of a region's actors to another, then stop its nodes and delete their disks.")
  void leave(
      @Parameters(paramLabel = "NAME") String region,
      @Option(
              names = "--heir",
              paramLabel = "REGION",
              description = "Who takes its actors and receipts (default: the nearest).")
          @Nullable String heir) {
    cluster().growth().leave(region, heir, progress());
    say("The nodes of " + region + " are stopped, and their disks deleted.");
  }

  @Command(name = "add-node", description = "Start one more node in a region.")
  void addNode(@Parameters(paramLabel = "NAME") String region) {
    LocalNode node = cluster().growth().addNode(region);
    say(node.name() + " serves at " + node.http() + ".");
  }

  @Command(
      name = "drain-node",
      description =
          "Move a node's shards and replicas to others, then stop it and delete its disk.")
  void drainNode(@Parameters(paramLabel = "NODE") String node) {
    cluster().growth().drainNode(node, progress());
    say(node + " is drained and gone.");
  }

  private Consumer<String> progress() {
    long startNanos = System.nanoTime();
    return words -> say("%6.1f s  %s".formatted((System.nanoTime() - startNanos) / 1e9, words));
  }
}
