package dev.tern.recovery;

import static dev.tern.core.directory.Topology.Standing.RECOVERED;

import dev.tern.core.directory.Topology;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Which regions a restore from some backups would give up. */
final class RestoreCoverage {
  private final Topology now;
  private final List<BackupManifest> backups;

  RestoreCoverage(Topology now, List<BackupManifest> backups) {
    this.now = now;
    this.backups = backups;
  }

  /**
   * The names of the lost regions that no backup holds. One that had handed its actors to a lost
   * region counts too, unless that heir is named itself.
   */
  List<String> lacking() {
    List<Integer> open = LostRegions.open(now).stream().map(Topology.Region::id).toList();
    List<Integer> lacking =
        now.regions().stream()
            .map(Topology.Region::id)
            .filter(id -> open.contains(now.successor(id)))
            .filter(id -> !covered(id))
            .toList();
    return lacking.stream()
        .filter(id -> heirsOf(id).noneMatch(lacking::contains))
        .map(this::nameOf)
        .distinct()
        .toList();
  }

  /** A restore gives a lost region's actors to its namesake, whose earlier backups lack them. */
  private boolean covered(int region) {
    List<Topology> holding =
        backups.stream().filter(it -> it.holds(region)).map(BackupManifest::topology).toList();
    return !holding.isEmpty()
        && IntStream.range(1, region)
            .filter(id -> now.isEarlierIncarnation(id, region) && now.is(id, RECOVERED))
            .allMatch(id -> holding.stream().anyMatch(it -> it.is(id, RECOVERED)) || covered(id));
  }

  private Stream<Integer> heirsOf(int region) {
    return topologies().map(it -> it.successor(region)).filter(heir -> heir != region);
  }

  /** A new cluster does not know the names of the old one's regions, but the backups may. */
  private String nameOf(int region) {
    List<Topology.Region> entries =
        topologies().flatMap(it -> it.regions().stream()).filter(it -> it.id() == region).toList();
    return entries.stream()
        .filter(it -> !it.former())
        .findFirst()
        .orElse(entries.getFirst())
        .name();
  }

  private Stream<Topology> topologies() {
    return Stream.concat(Stream.of(now), backups.stream().map(BackupManifest::topology));
  }
}
