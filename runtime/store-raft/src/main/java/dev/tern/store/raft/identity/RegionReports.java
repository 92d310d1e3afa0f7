package dev.tern.store.raft.identity;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.store.raft.wire.GroupView;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What some nodes of one region know, between them, of other regions. */
record RegionReports(String region, List<ReplicaSummary> nodes) {
  /** Whether the directory's members are known, and all in this region. */
  boolean directoryIsAtHome() {
    return regionsOfMembers().toList().equals(List.of(region));
  }

  /**
   * Empty unless some are known, or both the regions and the directory's members are. One that is
   * leaving, or has just joined, has no member to show for it.
   */
  Optional<List<String>> otherRegions(Topology topology) {
    KnownRegions known =
        nodes.stream()
            .map(ReplicaSummary::regions)
            .reduce(KnownRegions.of(topology), KnownRegions::with);
    List<String> others =
        Stream.concat(known.present(), regionsOfMembers())
            .filter(it -> !it.equals(region))
            .distinct()
            .sorted()
            .toList();
    boolean informed = directoryIsAtHome() && !known.equals(KnownRegions.NONE);
    return others.isEmpty() && !informed ? Optional.empty() : Optional.of(others);
  }

  private Stream<String> regionsOfMembers() {
    return nodes.stream()
        .flatMap(it -> it.membersOf(GroupView.DIRECTORY).stream())
        .map(Address::region)
        .distinct();
  }
}
