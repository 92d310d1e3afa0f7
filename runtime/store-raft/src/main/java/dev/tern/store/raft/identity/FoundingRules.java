package dev.tern.store.raft.identity;

import dev.tern.core.port.Address;
import dev.tern.store.raft.config.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an operator's command may found a region's store now, and with it the cluster.
 * Only the region's first founder decides, so two commands cannot found two stores.
 *
 * @param answers the recent answers of the nodes that were asked, this node's own among them
 */
record FoundingRules(StoreSettings settings, Map<Address, NodeIdentity> answers) {
  sealed interface Decision {}

  record Proceed(ClusterIdentity cluster, List<FoundingDisk> founders) implements Decision {}

  record Hold(FoundingProgress progress) implements Decision {}

  Decision decide(RandomGenerator random) {
    Address self = settings.self().address();
    StoreSettings.Node first = settings.founders().getFirst();
    for (Address node : answers.keySet()) {
      if (node.region().equals(self.region()) && storeOf(node) instanceof StoreIdentity store) {
        return waiting(
            "%s belongs to %s already, so nothing is founded. If that disk is left over from an earlier store, stop the node and move its data folder away"
                .formatted(node, store));
      }
    }
    if (!first.address().equals(self)) {
      return refused("only the first of store.founders founds a region; ask " + first.name());
    }
    List<Address> founders = settings.founders().stream().map(StoreSettings.Node::address).toList();
    List<Address> silent = silent(Stream.concat(founders.stream(), settings.seeds().stream()));
    if (!silent.isEmpty()) {
      return waiting(
          "waiting for %s to answer: each of store.founders and store.seeds must show an empty disk"
              .formatted(silent));
    }
    FixedSettings fixed = answerOf(self).fixed();
    for (Address founder : founders) {
      FixedSettings theirs = answerOf(founder).fixed();
      if (!theirs.equals(fixed)) {
        return refused(
            "on %s, %s"
                .formatted(
                    founder,
                    theirs
                        .differenceFrom(fixed, first.name())
                        .orElse("store.founders is in another order; give all the same list")));
      }
    }
    boolean newCluster = answers.values().stream().allMatch(node -> node.store() == null);
    for (Address node : answers.keySet()) {
      if (answerOf(node).keepsData() && (newCluster || node.region().equals(self.region()))) {
        return waiting(
            "%s has lost its identity and keeps the replicas of a store, so nothing is founded in their place. If the region is to begin anew, stop that node and move its data folder away"
                .formatted(node));
      }
    }
    return newCluster ? foundCluster(disksOf(founders), random) : joinCluster(disksOf(founders));
  }

  /** Of the regions that share the directory at first, the one whose name comes first decides. */
  private Decision foundCluster(List<FoundingDisk> founders, RandomGenerator random) {
    List<Address> directory = settings.directoryFounders();
    String decider = directory.stream().map(Address::region).sorted().findFirst().orElseThrow();
    if (!decider.equals(settings.self().address().region())) {
      return waiting(
          "waiting for a node of store.directory to answer as a member of the cluster: start one, or, if the cluster is new, run 'tern init' for %s too"
              .formatted(decider));
    }
    List<Address> silent = silent(directory.stream());
    if (!silent.isEmpty()) {
      return waiting(
          "waiting for %s to answer: a new cluster needs each of store.directory"
              .formatted(silent));
    }
    for (Address member : directory) {
      if (!Set.copyOf(answerOf(member).directory()).equals(Set.copyOf(directory))) {
        return refused(
            "store.directory is %s here, but %s on %s; give the founding regions the same list"
                .formatted(directory, answerOf(member).directory(), member));
      }
    }
    return new Proceed(new ClusterIdentity(random.nextLong(), disksOf(directory)), founders);
  }

  /** A cluster is believed if it was founded with one of this region's disks, or if it serves. */
  private Decision joinCluster(List<FoundingDisk> founders) {
    String region = settings.self().address().region();
    for (Map.Entry<Address, NodeIdentity> node : answers.entrySet()) {
      if (node.getValue().overlooks(region)) {
        String step =
            node.getValue().lists(region)
                ? "waiting for store.rejoins on %s to be raised, since an earlier %s had these addresses. Add 1 to it"
                : "waiting for store.directory on %s to name a store node of %s. Add one";
        return waiting(
            step.formatted(node.getKey(), region)
                + " on each store node of that region, so that its disks of today cannot pass for a whole cluster. That needs no restart");
      }
    }
    List<ClusterIdentity> clusters = new ArrayList<>();
    for (NodeIdentity node : answers.values()) {
      if (node.store() instanceof StoreIdentity store
          && !clusters.contains(store.cluster())
          && (node.replicas().serving() || founders.stream().anyMatch(store::names))) {
        clusters.add(store.cluster());
      }
    }
    return switch (clusters.size()) {
      case 0 -> waiting("waiting for the store of a region in store.directory to serve");
      case 1 -> new Proceed(clusters.getFirst(), founders);
      default -> refused("the nodes of store.directory belong to different clusters; correct it");
    };
  }

  private List<Address> silent(Stream<Address> nodes) {
    return nodes.distinct().filter(node -> !answers.containsKey(node)).toList();
  }

  private List<FoundingDisk> disksOf(List<Address> nodes) {
    return nodes.stream().map(node -> new FoundingDisk(node, answerOf(node).disk().id())).toList();
  }

  private @Nullable StoreIdentity storeOf(Address node) {
    return answerOf(node).store();
  }

  private NodeIdentity answerOf(Address node) {
    return Objects.requireNonNull(answers.get(node));
  }

  private static Decision waiting(String reason) {
    return new Hold(new FoundingProgress.Waiting(reason));
  }

  private static Decision refused(String reason) {
    return new Hold(new FoundingProgress.Refused(reason));
  }
}
