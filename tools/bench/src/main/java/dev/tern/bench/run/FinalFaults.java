package dev.tern.bench.run;

import dev.tern.bench.check.Findings;
import dev.tern.bench.load.ClusterEntry;
import dev.tern.bench.load.DeposedHostReader;
import dev.tern.bench.load.PowerCutLoad;
import dev.tern.local.LocalCluster;
import dev.tern.local.LocalNode;
import dev.tern.local.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * The faults that follow every workload, with calls of their own. They begin once all that is
 * scored has been measured, and can add only violations of safety.
 */
final class FinalFaults {
  /** With fewer, the loss of one node leaves nobody to depose it. */
  private static final int LEAST_NODES = 3;

  private final LocalCluster cluster;
  private final List<String> regionNames;
  private final ClusterEntry site;
  private final List<String> notes;
  private final Consumer<String> say;
  private final Findings findings = new Findings();
  private final List<PowerCutLoad> loads = new ArrayList<>();

  /** {@code notes} is told of any check that could not be made. */
  FinalFaults(
      LocalCluster cluster,
      List<String> regionNames,
      ClusterEntry site,
      List<String> notes,
      Consumer<String> say) {
    this.cluster = cluster;
    this.regionNames = regionNames;
    this.site = site;
    this.notes = notes;
    this.say = say;
  }

  Findings findings() {
    return findings;
  }

  /** Isolates one node and then pauses another, and reads from each after it has been replaced. */
  void deposeHosts() throws InterruptedException {
    for (String region : cluster.regions()) {
      List<LocalNode> nodes = cluster.nodes(region);
      if (nodes.size() >= LEAST_NODES
          && nodes.stream().allMatch(it -> it.state() == NodeState.RUNNING)) {
        isolate(nodes.getFirst());
        pause(nodes.getLast());
        break;
      }
    }
    if (findings.count(Findings.Count.READS_AT_A_DEPOSED_HOST) == 0) {
      notes.add("not checked: no host could be deposed, so none was asked for a stale read");
    }
  }

  /** Cuts the power of these nodes while every region is being written to. */
  void cutPower(List<String> nodes) throws InterruptedException {
    try {
      for (String region : cluster.regions()) {
        loads.add(new PowerCutLoad(site, regionNames.indexOf(region)));
      }
      for (PowerCutLoad load : loads) {
        if (!load.awaitFlow()) {
          notes.add("a region confirmed few writes before the last power cut");
        }
      }
      say.accept("cutting the power of every server, under load");
      cluster.faults().powerLoss(nodes);
    } finally {
      loads.forEach(PowerCutLoad::close);
    }
  }

  /** Call this once the cluster serves again. */
  void readBack() {
    loads.forEach(load -> load.readBack(findings));
  }

  private void isolate(LocalNode node) throws InterruptedException {
    say.accept("isolating " + node.name() + ", to read from it once it is deposed");
    try (DeposedHostReader reader = readerOf(node)) {
      cluster.faults().isolate(node.name(), true);
      reader.check(() -> {}, findings);
      cluster.faults().isolate(node.name(), false);
    }
    cluster.awaitServing();
  }

  private void pause(LocalNode node) throws InterruptedException {
    say.accept("pausing " + node.name() + ", to read from it as it wakes");
    try (DeposedHostReader reader = readerOf(node)) {
      cluster.faults().pause(node.name());
      reader.check(() -> cluster.faults().resume(node.name()), findings);
    }
    cluster.awaitServing();
  }

  private DeposedHostReader readerOf(LocalNode node) {
    return new DeposedHostReader(site, regionNames.indexOf(node.region()), node.address());
  }
}
