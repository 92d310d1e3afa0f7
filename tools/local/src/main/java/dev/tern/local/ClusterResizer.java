package dev.tern.local;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.local.ClusterState.Seat;
import dev.tern.local.NodeAdmin.Progress;
import dev.tern.store.postgres.PostgresDatabase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Adds and removes regions and nodes. The nodes do the work and remember how far it has come, so an
 * operation that was interrupted is resumed by asking for it again.
 */
public final class ClusterResizer {
  private static final Duration BETWEEN_POLLS = Duration.ofMillis(250);

  private final LocalCluster cluster;
  private final ClusterFolder folder;
  private final Launcher launcher;

  ClusterResizer(LocalCluster cluster, ClusterFolder folder, Launcher launcher) {
    this.cluster = cluster;
    this.folder = folder;
    this.launcher = launcher;
  }

  /** Starts the region on empty disks, unless it has begun already, and waits until it serves. */
  public void join(String region, Consumer<String> progress) {
    folder.change(
        ledger -> {
          ledger.requireUp();
          if (ledger.leaving.contains(region)) {
            throw new LocalClusterException(
                region
                    + " is leaving. Finish that with 'tern region leave', and then it can join anew.");
          }
          if (ledger.lost.contains(region)) {
            requireNoGuest(ledger, region);
            keepAside(ledger, ledger.seatsOf(region));
            forget(ledger, region);
          }
          if (!ledger.regions().contains(region)) {
            ledger.join(ledger.spec.region(region)).forEach(seat -> provision(ledger, seat));
            cluster.links().publish(ledger);
          }
          // A region that has all of the directory must list the one that joins.
          ledger.seats.forEach(it -> NodeConfigFile.write(folder, ledger, it));
          ledger.seatsOf(region).stream()
              .filter(seat -> !seat.state().holdsProcess())
              .forEach(seat -> launcher.start(ledger, seat));
        });
    List<LocalNode> nodes = cluster.nodes(region);
    progress.accept(
        "waiting for " + String.join(", ", nodes.stream().map(LocalNode::name).toList()));
    cluster.foundNewRegions(List.of(region));
    for (LocalNode node : nodes) {
      cluster.awaitReady(node.name());
      progress.accept(node.name() + " serves");
    }
    cluster.awaitStandbys(nodes.getFirst().name());
  }

  private static void requireNoGuest(ClusterState ledger, String region) {
    ledger.sites.forEach(
        (guest, site) -> {
          if (site.equals(region) && !ledger.lost.contains(guest)) {
            throw new LocalClusterException(
                "%s is still on the machines of the lost %s. First promote it, or declare it lost."
                    .formatted(guest, region));
          }
        });
  }

  /**
   * Has the region hand all that it holds to another, and only then stops its nodes and deletes
   * their disks. Waits for as long as that takes, through crashes and cuts.
   */
  public void leave(String region, Consumer<String> progress) {
    leave(region, null, progress);
  }

  /** The same, with the heir named rather than the nearest region. */
  public void leave(String region, @Nullable String heir, Consumer<String> progress) {
    folder.change(
        ledger -> {
          ledger.requireUp();
          ledger.requireRegion(region);
          if (heir != null) {
            ledger.requireRegion(heir);
          }
          if (ledger.regions().stream()
              .allMatch(other -> other.equals(region) || ledger.leaving.contains(other))) {
            throw new LocalClusterException(
                region
                    + " is the last region, so its actors have nowhere to go. Join another first.");
          }
        });
    follow(
        progress,
        "no node of " + region + " answers; start one if they are down",
        () -> {
          Optional<Progress> answer =
              cluster.nodes(region).stream()
                  .filter(node -> node.state() == NodeState.RUNNING)
                  .flatMap(node -> new NodeAdmin(node).leaveRegion(heir).stream())
                  .findFirst();
          if (answer.isPresent() && !folder.read().leaving.contains(region)) {
            folder.change(ledger -> ledger.leaving.add(region));
          }
          return answer;
        });
    destroyRegion(region);
    dropSchema(region);
  }

  /** The schema of a region that has left goes with its disks, so that its name can join again. */
  private void dropSchema(String region) {
    ClusterSpec spec = cluster.spec();
    if (spec.settings().get("store.postgres_url") instanceof String url) {
      String schema = PostgresDatabase.schemaOf(spec.clusterName(), region);
      try {
        PostgresDatabase.drop(url, schema);
      } catch (SQLException e) {
        throw new LocalClusterException(
            "%s has left, but its schema %s is still there (%s). Drop it before %s joins again."
                .formatted(region, schema, e.getMessage(), region),
            e);
      }
    }
  }

  /** Kills the region's nodes and deletes their disks, whether or not it has left. */
  public void destroyRegion(String region) {
    folder.change(
        ledger -> {
          if (!ledger.departed.contains(region) || ledger.regions().contains(region)) {
            forget(ledger, region);
          }
        });
  }

  private void forget(ClusterState ledger, String region) {
    List<Seat> seats = ledger.seatsOf(region);
    ledger.leaving.remove(region);
    ledger.lost.remove(region);
    ledger.unfounded.remove(region);
    ledger.departed.add(region);
    ledger.sites.remove(region);
    List<Seat> retired = ledger.retired.stream().filter(it -> it.region.equals(region)).toList();
    if (!retired.isEmpty()) {
      keepAside(ledger, retired);
      remove(ledger, retired);
    }
    remove(ledger, seats);
  }

  /**
   * Has {@code up} leave the nodes of lost regions alone, and a {@link #join} replace them. They
   * are known by their ports, since a namesake may have been started and not yet be a member. A
   * promoted region has the ports of its holder, and is known by its name.
   */
  public void noteLost(Topology topology) {
    List<Topology.Region> lost =
        topology.regions().stream()
            .filter(it -> it.standing().lost() && it.standing() != Topology.Standing.FENCING)
            .toList();
    Set<Integer> lostPorts =
        lost.stream()
            .filter(it -> it.standby().site() == 0)
            .flatMap(it -> it.seeds().stream())
            .map(Address::port)
            .collect(Collectors.toSet());
    folder.change(
        ledger -> {
          ledger.seats.stream()
              .filter(seat -> lostPorts.contains(ledger.ports().ternOf(seat.ordinal)))
              .forEach(seat -> ledger.lost.add(seat.region));
          lost.stream()
              .filter(it -> topology.latestIncarnation(it.id()) == it.id())
              .map(Topology.Region::name)
              .filter(ledger.sites::containsKey)
              .forEach(ledger.lost::add);
        });
  }

  /** A lost region's disks may have the only copy of what it confirmed after its last backup. */
  private void keepAside(ClusterState ledger, List<Seat> seats) {
    launcher.kill(ledger, seats);
    Path kept = FileTrees.create(folder.root().resolve("lost"));
    try {
      for (Seat seat : seats.stream().filter(it -> Files.exists(folder.home(it))).toList()) {
        Files.move(folder.home(seat), kept.resolve(seat.name + "." + seat.ordinal));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Starts one more node in the region, and waits until it serves. */
  public LocalNode addNode(String region) {
    String name =
        folder.changeAndGet(
            ledger -> {
              ledger.requireUp();
              ledger.requireOwnMachines(region);
              Seat seat = ledger.addNode(region);
              provision(ledger, seat);
              // A group may wait to move onto a node until its members' store.seeds name it.
              ledger.seatsOf(region).forEach(it -> NodeConfigFile.write(folder, ledger, it));
              launcher.start(ledger, seat);
              return seat.name;
            });
    cluster.awaitReady(name);
    return cluster.node(name);
  }

  /**
   * Has the node hand over its shards and replicas, and only then stops it and deletes its disk.
   */
  public void drainNode(String node, Consumer<String> progress) {
    folder.read().requireOwnMachines(cluster.node(node).region());
    if (cluster.nodes(cluster.node(node).region()).size() == 1) {
      throw new LocalClusterException(
          node + " is the last node of its region. Use 'tern region leave' instead.");
    }
    follow(
        progress,
        node + " does not answer; start it if it is down",
        () -> new NodeAdmin(cluster.node(node)).drain());
    cluster.stop(node);
    folder.change(
        ledger -> {
          Seat seat = ledger.seat(node);
          remove(ledger, List.of(seat));
          // After a power cut, a group would wait for a node that store.seeds still lists.
          ledger.seatsOf(seat.region).forEach(it -> NodeConfigFile.write(folder, ledger, it));
        });
  }

  private void follow(Consumer<String> progress, String silence, Supplier<Optional<Progress>> ask) {
    String said = "";
    while (true) {
      folder.read().requireUp();
      Progress now = ask.get().orElse(new Progress(false, silence));
      if (!now.words().equals(said)) {
        said = now.words();
        progress.accept(said);
      }
      if (now.done()) {
        return;
      }
      Polling.pause(BETWEEN_POLLS);
    }
  }

  private void provision(ClusterState ledger, Seat seat) {
    FileTrees.renew(folder.home(seat));
    launcher.clearFaults(ledger, seat);
  }

  private void remove(ClusterState ledger, List<Seat> seats) {
    launcher.kill(ledger, seats);
    ledger.seats.removeAll(seats);
    ledger.retired.removeAll(seats);
    ledger.guests.removeIf(guest -> seats.stream().anyMatch(it -> it.name.equals(guest.machine())));
    folder.save(ledger);
    seats.forEach(seat -> FileTrees.delete(folder.data(seat)));
  }
}
