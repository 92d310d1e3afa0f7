package dev.tern.core.directory;

import dev.tern.core.directory.Topology.Region;
import java.util.List;
import java.util.Optional;

/**
 * What other regions need of one region's machines. Its leave asks at its start, before it is
 * recorded as over, and before it says that the disks may be destroyed.
 */
public record SiteDuties(Topology topology, Region site) {
  /** The regions whose standby or spare it is. One that is lost needs that until it is restored. */
  public List<Region> wards() {
    return topology.regions().stream()
        .filter(it -> !it.standing().succeeded() && it.standby().since(site.id()) != 0)
        .toList();
  }

  /**
   * Why it cannot yet be recorded as having left. A region that can have no other standby keeps
   * this one until then, since the leave may need it to confirm marked updates.
   */
  public Optional<String> beforeLeaving() {
    if (!site.runsAtHome()) {
      return Optional.empty();
    }
    return wards().stream()
        .filter(it -> it.standing().lost() || hasOtherHolder(it))
        .map(this::awaitsRelease)
        .findFirst()
        .or(this::awaitsFill);
  }

  /** Why its machines are still needed, once it has left. */
  public Optional<String> beforeDestruction() {
    return topology.guestsOf(site.id()).stream()
        .map(
            it ->
                "%s runs on the machines of %s; have it leave too"
                    .formatted(it.name(), site.name()))
        .findFirst()
        .or(() -> wards().stream().map(this::awaitsRelease).findFirst());
  }

  /** What may be done with its machines once it has left, and nobody needs them on its account. */
  public String fateOfMachines() {
    Region holder = topology.siteOf(site);
    return holder.id() == site.id()
        ? "its nodes and disks may be destroyed"
        : "it ran on the machines of %s, so destroy none on its account".formatted(holder.name());
  }

  /** Why an erasure cannot end, if the site has gone and its machines run on for a guest. */
  public Optional<String> beforeErasure() {
    return topology.guestsOf(site.id()).stream()
        .filter(_ -> !site.runsAtHome())
        .map(
            it ->
                "the old store of %s is on the machines that run %s; have %s leave, and destroy them"
                    .formatted(site.name(), it.name(), it.name()))
        .findFirst();
  }

  /** Until a new standby is ready, the best copy is the one before, which no topology names. */
  private Optional<String> awaitsFill() {
    return topology.regions().stream()
        .filter(it -> !it.standing().succeeded() && it.id() != site.id())
        .filter(it -> it.standby().phase() == Standby.Phase.FILLING)
        .filter(it -> it.standing().lost() || it.standby().region() != 0)
        .map(
            it ->
                it.standing().lost()
                    ? "%s may hold the last whole standby of %s, which is lost; restore it"
                        .formatted(site.name(), it.name())
                    : "the new standby of " + it.name() + " is not ready yet")
        .findFirst();
  }

  private boolean hasOtherHolder(Region ward) {
    return topology.regions().stream()
        .anyMatch(it -> it.canHold() && it.id() != topology.siteOf(ward).id());
  }

  private String awaitsRelease(Region ward) {
    return "%s is the %s of %s, %s"
        .formatted(
            site.name(),
            ward.standby().spare() == site.id() ? "spare" : "standby",
            ward.name(),
            ward.standing().lost()
                ? "which is lost; restore it"
                : "which has no other that is ready yet; if it is down, bring it back or promote it, and if the two cannot reach each other, mend that");
  }
}
