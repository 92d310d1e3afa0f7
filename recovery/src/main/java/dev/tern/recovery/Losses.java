package dev.tern.recovery;

import dev.tern.core.directory.Topology;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The changes of topology by which regions are lost, and then recovered. */
public final class Losses {
  private Losses() {}

  /**
   * Declares a region lost, which cannot be undone. A name that is lost already stays so, and a
   * region that has joined under it since is a new one, to be declared on its own.
   */
  public static CompletableFuture<Topology> declare(Envoy envoy, String name) {
    return envoy.amend(
        topology -> {
          List<Topology.Region> named =
              topology.regions().stream().filter(it -> it.name().equals(name)).toList();
          if (!named.isEmpty() && named.getLast().standing().lost()) {
            return topology.regions();
          }
          Topology.Region lost = member(topology, name);
          if (topology.regions().stream()
              .allMatch(it -> it.equals(lost) || it.standing() != Topology.Standing.ACTIVE)) {
            throw new RecoveryFailed(
                name
                    + " is the last active region. Restore its backup into a new cluster instead.");
          }
          return topology.with(lost.with(Topology.Standing.LOST, 0)).regions();
        });
  }

  /** The regions that are lost and not yet recovered. */
  static List<Topology.Region> open(Topology topology) {
    return topology.regions().stream()
        .filter(it -> it.standing().lost() && it.standing() != Topology.Standing.RECOVERED)
        .toList();
  }

  /** The topology's regions, with every open loss at a standing and under an heir. */
  static List<Topology.Region> advance(Topology topology, Topology.Standing standing, int heir) {
    List<Topology.Region> open = open(topology);
    return topology.regions().stream()
        .map(it -> open.contains(it) ? it.with(standing, heir) : it)
        .toList();
  }

  static Topology.Region member(Topology topology, String name) {
    List<Topology.Region> members =
        topology.regions().stream().filter(it -> !it.standing().gone()).toList();
    return members.stream()
        .filter(it -> it.name().equals(name))
        .findAny()
        .orElseThrow(
            () ->
                new RecoveryFailed(
                    "The cluster has no region named %s. Its regions are %s."
                        .formatted(name, members.stream().map(Topology.Region::name).toList())));
  }
}
