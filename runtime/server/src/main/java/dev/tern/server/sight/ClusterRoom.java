package dev.tern.server.sight;

import dev.tern.core.standby.RegionSize;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges whether a cluster's store nodes have the disk and the memory for standbys. */
record ClusterRoom(List<OfRegion> regions) {
  private static final int REPLICAS = 3;

  /** A guest's log grows to this much before it is folded, at a spare too. */
  private static final long GUEST_LOG_BYTES = 256 << 20;

  /** What a JVM takes beside its heap. */
  private static final long JVM_BYTES = 256 << 20;

  /**
   * @param nearest the region that is nearest to it, or null if it cannot tell
   * @param whole whether all its nodes answered
   */
  record OfRegion(String name, @Nullable String nearest, boolean whole, List<NodeRoom> nodes) {
    static OfRegion silent(String name) {
      return new OfRegion(name, null, false, List.of());
    }

    private Stream<NodeRoom> stores() {
      return nodes.stream().filter(NodeRoom::stores);
    }

    private boolean ships() {
      return nodes.stream().noneMatch(NodeRoom::inDatabase);
    }

    /** What each store node holds of so much data. */
    private long shareOf(long bytes) {
      return bytes * REPLICAS / Math.max(REPLICAS, stores().count());
    }

    private long dataBytes() {
      return ofOneReplica(NodeRoom::storedBytes);
    }

    RegionSize size() {
      return new RegionSize(ofOneReplica(NodeRoom::ownBytes), ofOneReplica(NodeRoom::roomBytes));
    }

    private long ofOneReplica(ToLongFunction<NodeRoom> bytes) {
      return stores().mapToLong(bytes).sum() / Math.clamp(stores().count(), 1, REPLICAS);
    }
  }

  boolean declined() {
    return regions.stream().flatMap(it -> it.nodes().stream()).anyMatch(NodeRoom::declines);
  }

  /** Whether any region that answers has a log to ship. */
  boolean ships() {
    return regions.stream().anyMatch(it -> !it.nodes().isEmpty() && it.ships());
  }

  /** Why standbys cannot be turned on unasked. */
  Optional<String> obstacle() {
    return regions.stream()
        .filter(it -> !it.whole())
        .map(it -> "a node of " + it.name() + " has not said whether it has room")
        .findFirst()
        .or(() -> regions.stream().flatMap(this::shortagesOf).findFirst());
  }

  /** Any other region may choose it as its spare, or as its standby if it holds none. */
  private Stream<String> shortagesOf(OfRegion holder) {
    List<OfRegion> others =
        regions.stream().filter(it -> !it.equals(holder) && it.ships()).toList();
    long nearestBytes =
        others.stream()
            .filter(it -> it.nearest() == null || holder.name().equals(it.nearest()))
            .mapToLong(OfRegion::dataBytes)
            .sum();
    long copiedBytes =
        others.stream().mapToLong(OfRegion::dataBytes).reduce(nearestBytes, Math::max);
    long guestBytes = holder.shareOf(copiedBytes) + others.size() * GUEST_LOG_BYTES;
    // A quarter of the free disk may go to the log that the node keeps for its own standby.
    long diskBytes = guestBytes * 4 / 3;
    return holder
        .stores()
        .flatMap(
            node ->
                Stream.concat(
                    shortage(
                        node,
                        "disk",
                        Math.max(diskBytes, guestBytes + GuestRoom.reserveBytes(node.storedBytes()))
                            - node.freeDiskBytes()),
                    shortage(
                        node,
                        "memory",
                        JVM_BYTES
                            + others.size() * node.guestMemoryBytes()
                            - node.spareMemoryBytes())));
  }

  private static Stream<String> shortage(NodeRoom node, String what, long bytes) {
    return bytes <= 0
        ? Stream.empty()
        : Stream.of(
            "%s lacks %d MiB of %s".formatted(node.name(), Math.ceilDiv(bytes, 1 << 20), what));
  }
}
