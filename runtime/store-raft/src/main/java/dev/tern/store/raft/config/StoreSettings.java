package dev.tern.store.raft.config;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import dev.tern.store.raft.wire.GuestId;
import java.util.List;

/**
 * How one store node runs. The endpoint of any address given here is ignored.
 *
 * @param founders the region's first store nodes, the same list on every node for the life of the
 *     region; the first of them founds it on command. A node that is not among them joins, and is
 *     given replicas as they are needed
 * @param seeds more store nodes of the region to ask, for when the founders are gone
 * @param groups how many groups share the region's shards; fixed for the life of the region
 * @param directoryFounders the directory's first members: one store node of each founding region,
 *     and at least three if there are as many. In a region that joins later, any store nodes of the
 *     other regions.
 * @param rejoins raised before a region is founded at an address from which one has left this
 *     region alone, so that disks from the time between know that they must ask it
 * @param memoryBytes what all of this node's replicas may use, outside the Java heap
 * @param replaceAfterMs how long a node may be silent, or its disk failing, before its replicas are
 *     made anew elsewhere
 * @param snapshotLogBytes how much a group's log grows between snapshots
 * @param batchGapUs the least time between two rounds of a leader of the region's shards
 */
public record StoreSettings(
    Node self,
    List<Node> founders,
    List<Address> seeds,
    int groups,
    List<Address> directoryFounders,
    int rejoins,
    long memoryBytes,
    long replaceAfterMs,
    long snapshotLogBytes,
    WritePath writePath,
    int batchGapUs,
    ScrubSettings scrub,
    Stated stated) {
  /** The endpoint at which a node's replicas listen. */
  public static final int ENDPOINT = 1000;

  private static final long LEAST_MEMORY_BYTES = 32 << 20;

  /** A store node. Its address identifies it, and its name is for people. */
  public record Node(String name, String zone, Address address) {
    public Node {
      address = address.withEndpoint(ENDPOINT);
    }
  }

  /** A setting that the configuration leaves out counts only for a founding. */
  public record Stated(boolean founders, boolean groups) {
    public static final Stated ALL = new Stated(true, true);
  }

  /** How a committed write reaches RocksDB. A replica may change it between runs. */
  public enum WritePath {
    /** Gathered in memory, and folded in later as sorted files. */
    FOLDED,
    /** Applied as it is committed. */
    DIRECT
  }

  public StoreSettings {
    if (founders.isEmpty()) {
      throw new IllegalArgumentException("list the region's founding store nodes");
    }
    if (directoryFounders.isEmpty()) {
      throw new IllegalArgumentException(
          "list at least one store node that leads to the directory");
    }
    if (groups < 1 || groups > Limits.SHARDS) {
      throw new IllegalArgumentException(
          "a region has 1 to " + Limits.SHARDS + " store groups, not " + groups);
    }
    if (memoryBytes < LEAST_MEMORY_BYTES) {
      throw new IllegalArgumentException("give the store at least 32 MiB, not " + memoryBytes);
    }
    founders = List.copyOf(founders);
    seeds = atEndpoint(seeds);
    directoryFounders = atEndpoint(directoryFounders);
  }

  public static StoreSettings defaults(
      Node self,
      List<Node> founders,
      int groups,
      List<Address> directoryFounders,
      long memoryBytes) {
    return new StoreSettings(
        self,
        founders,
        List.of(),
        groups,
        directoryFounders,
        0,
        memoryBytes,
        300_000,
        256 << 20,
        WritePath.FOLDED,
        2000,
        ScrubSettings.DEFAULT,
        Stated.ALL);
  }

  /** How many promotions lie behind a store with these founders, once it serves. */
  public static int siteTermOf(List<Node> founders) {
    return GuestId.parse(founders.getFirst().name()).map(GuestId::siteTerm).orElse(0);
  }

  public StoreSettings withSeeds(List<Address> others) {
    return new StoreSettings(
        self,
        founders,
        others,
        groups,
        directoryFounders,
        rejoins,
        memoryBytes,
        replaceAfterMs,
        snapshotLogBytes,
        writePath,
        batchGapUs,
        scrub,
        stated);
  }

  /** With what a store was founded with, in place of what is not stated. */
  public StoreSettings ofStore(List<Node> itsFounders, int itsGroups) {
    return with(
        stated.founders ? founders : itsFounders, stated.groups ? groups : itsGroups, stated);
  }

  public StoreSettings stating(Stated which) {
    return with(founders, groups, which);
  }

  private StoreSettings with(List<Node> first, int firstGroups, Stated which) {
    return new StoreSettings(
        self,
        first,
        seeds,
        firstGroups,
        directoryFounders,
        rejoins,
        memoryBytes,
        replaceAfterMs,
        snapshotLogBytes,
        writePath,
        batchGapUs,
        scrub,
        which);
  }

  public StoreSettings withRejoins(int count) {
    return new StoreSettings(
        self,
        founders,
        seeds,
        groups,
        directoryFounders,
        count,
        memoryBytes,
        replaceAfterMs,
        snapshotLogBytes,
        writePath,
        batchGapUs,
        scrub,
        stated);
  }

  public StoreSettings withReplaceAfterMs(long silenceMs) {
    return new StoreSettings(
        self,
        founders,
        seeds,
        groups,
        directoryFounders,
        rejoins,
        memoryBytes,
        silenceMs,
        snapshotLogBytes,
        writePath,
        batchGapUs,
        scrub,
        stated);
  }

  public StoreSettings withSnapshotLogBytes(long bytes) {
    return new StoreSettings(
        self,
        founders,
        seeds,
        groups,
        directoryFounders,
        rejoins,
        memoryBytes,
        replaceAfterMs,
        bytes,
        writePath,
        batchGapUs,
        scrub,
        stated);
  }

  public StoreSettings withWritePath(WritePath path) {
    return new StoreSettings(
        self,
        founders,
        seeds,
        groups,
        directoryFounders,
        rejoins,
        memoryBytes,
        replaceAfterMs,
        snapshotLogBytes,
        path,
        batchGapUs,
        scrub,
        stated);
  }

  public StoreSettings withBatchGapUs(int gapUs) {
    return new StoreSettings(
        self,
        founders,
        seeds,
        groups,
        directoryFounders,
        rejoins,
        memoryBytes,
        replaceAfterMs,
        snapshotLogBytes,
        writePath,
        gapUs,
        scrub,
        stated);
  }

  public StoreSettings withScrub(ScrubSettings scrubbing) {
    return new StoreSettings(
        self,
        founders,
        seeds,
        groups,
        directoryFounders,
        rejoins,
        memoryBytes,
        replaceAfterMs,
        snapshotLogBytes,
        writePath,
        batchGapUs,
        scrubbing,
        stated);
  }

  public static List<Address> atEndpoint(List<Address> addresses) {
    return addresses.stream().map(address -> address.withEndpoint(ENDPOINT)).distinct().toList();
  }
}
