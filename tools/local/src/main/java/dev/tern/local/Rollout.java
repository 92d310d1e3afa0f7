package dev.tern.local;

import dev.tern.server.BuildCheck;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/**
 * Gives a running cluster another build of its actors, one node at a time, as an operator would.
 */
public final class Rollout {
  private final LocalCluster cluster;
  private final ClusterFolder folder;
  private final Launcher launcher;

  Rollout(LocalCluster cluster, ClusterFolder folder, Launcher launcher) {
    this.cluster = cluster;
    this.folder = folder;
    this.launcher = launcher;
  }

  /** Judges builds by what the running nodes know to have been deployed. */
  public BuildCheck check() {
    return BuildCheck.byStatus(
        cluster.nodes().stream()
            .filter(node -> node.state() == NodeState.RUNNING)
            .flatMap(node -> new NodeAdmin(node).report().stream())
            .toList());
  }

  /**
   * The nodes to upgrade: all but those of a lost region, which stay down, and of a promoted one,
   * which restart with their machines.
   */
  public List<LocalNode> nodes() {
    ClusterState ledger = folder.read();
    return cluster.nodes().stream()
        .filter(
            node ->
                !ledger.lost.contains(node.region()) && !ledger.sites.containsKey(node.region()))
        .toList();
  }

  /** Every node that starts from now on hosts these jars. Those that run keep theirs. */
  public void stage(List<Path> apps) {
    stage(apps, Set.of());
  }

  /** The same, for jars that drop these names, which no actor has just been found to hold. */
  public void stage(List<Path> apps, Set<String> countedDrops) {
    folder.change(
        ledger -> {
          ledger.requireUp();
          ledger.countedDrops = countedDrops;
          launcher.replaceApps(ledger, apps.stream().map(Path::toAbsolutePath).toList());
        });
  }

  /**
   * Stops a node in good order, but only while all others can stand in, and waits for its return.
   */
  public void restart(String node) {
    cluster.awaitRestartable();
    cluster.stop(node);
    cluster.start(node);
    cluster.awaitReady(node);
  }
}
