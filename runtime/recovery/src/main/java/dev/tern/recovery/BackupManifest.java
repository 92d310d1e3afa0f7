package dev.tern.recovery;

import static java.util.Objects.requireNonNull;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a backup holds.
 *
 * @param startedAt all that the regions had confirmed by then is in it
 * @param topology the directory's, when the backup ended; the directory's claims follow from the
 *     actors
 * @param regions the ids of those that were read
 * @param inTransit how many actors were found in no region, because they kept moving
 * @param digests the SHA-256 of each shard's file
 * @param stopped whether it was read from what was left of a stopped region. Then it may lack any
 *     update, whenever it was started, and its topology is the last that the region had saved.
 * @param unshipped the ids of the regions whose standbys and spares lacked some of what was read
 * @param untrusted the ids of those that had restarted, and could not tell whether on old disks
 * @param cut whether it has every row of those regions, and no effect without its cause. A power
 *     cut could have left them so.
 * @param cutNumber that which all bears that followed the cut in those regions, or 0
 * @param disks null unless it is of stopped disks, and of format 8 or later
 */
public record BackupManifest(
    int format,
    BackupLayout layout,
    String cluster,
    Instant startedAt,
    Topology topology,
    List<Integer> regions,
    long actors,
    long inTransit,
    List<String> digests,
    boolean stopped,
    List<Integer> unshipped,
    List<Integer> untrusted,
    boolean cut,
    long cutNumber,
    @Nullable DiskContents disks) {
  private static final int FIRST_TO_HOLD_LETTERS = 3;
  private static final int FIRST_WITH_ERASURE_LIST = 7;
  private static final int FIRST_WITH_EVERY_ROW = 7;

  /** Whether the release that took this backup held letters while it ran. */
  boolean heldLetters() {
    return format >= FIRST_TO_HOLD_LETTERS;
  }

  /** Whether the command that took it kept an {@link ErasureList} beside it. */
  boolean hasErasureList() {
    return format >= FIRST_WITH_ERASURE_LIST;
  }

  /** Whether its files hold whole shards, and not only their actors. */
  boolean hasEveryRow() {
    return format >= FIRST_WITH_EVERY_ROW;
  }

  /** Whether a new cluster can start on it as after a power cut. */
  public boolean isWholeCut() {
    return cut && isComplete();
  }

  /**
   * As if it had been taken of a cluster that was restored from it whole, whose regions have these
   * ids. This itself if the topology is of any other.
   */
  BackupManifest asInheritedBy(Topology heir) {
    if (heir.ancestry().backup() != id() || heir.awaitsBackup() || isOf(heir)) {
      return this;
    }
    List<Topology.Region> inherited =
        topology.regions().stream()
            .map(it -> it.takenOverBy(requireNonNull(heir.region(it.id()))).with(Standby.NEVER))
            .toList();
    return new BackupManifest(
        format,
        layout,
        cluster,
        startedAt,
        new Topology(topology.version(), inherited, topology.schemas(), heir.ancestry()),
        regions,
        actors,
        inTransit,
        digests,
        stopped,
        List.of(),
        untrusted,
        cut,
        0, // The heir numbers its cuts afresh.
        disks);
  }

  public List<String> regionNames() {
    return regions.stream().map(id -> region(id).name()).toList();
  }

  /** The names of the regions that had actors of their own, lost or not, and were not read. */
  public List<String> omitted() {
    return topology.regions().stream()
        .filter(it -> topology.successor(it.id()) == it.id() && !regions.contains(it.id()))
        .map(it -> it.standing().lost() ? it.name() + " (lost)" : it.name())
        .toList();
  }

  /** The names of the regions that were read, and of which it may lack any confirmed update. */
  public List<String> perhapsStale() {
    return regions.stream().filter(this::mayBeStale).map(id -> region(id).name()).toList();
  }

  boolean mayBeStale(int region) {
    return stopped || untrusted.contains(region);
  }

  /** Whether a region that had neither left nor been lost was not read. */
  public boolean lacksLivingRegion() {
    return topology.regions().stream()
        .anyMatch(it -> !it.standing().gone() && !regions.contains(it.id()));
  }

  /** Whether it has every region, as of a time at which no letter passed. */
  boolean isWhole() {
    return perhapsStale().isEmpty() && omitted().isEmpty();
  }

  /** Whether it is whole, and no actor escaped it. */
  boolean isComplete() {
    return isWhole() && inTransit == 0;
  }

  /** Whether it may have updates of a region that had reached neither its standby nor its spare. */
  boolean mayHoldUnshipped(int region) {
    return stopped || unshipped.contains(region);
  }

  /** Whether a topology tells of a promotion of the region that came after this backup. */
  boolean predatesPromotion(int region, Topology other) {
    return topology.standby(region).siteTerm() < other.standby(region).siteTerm();
  }

  /** Whether it was taken of the cluster that has this topology now. */
  boolean isOf(Topology now) {
    return now.region(founder().id()) instanceof Topology.Region it
        && !it.former()
        && it.token() == founder().token();
  }

  /** Whether it has every actor of a region, from that region or from its heir. */
  boolean holds(int region) {
    return !mayBeStale(topology.successor(region))
        && inTransit == 0
        && (regions.contains(region) || regions.contains(topology.successor(region)));
  }

  /** Tells one backup from another by what it holds. */
  public long id() {
    return digests.stream()
        .mapToLong(digest -> HexFormat.fromHexDigitsToLong(digest, 0, 16))
        .reduce(0, (sum, next) -> 31 * sum + next);
  }

  /** The first region that was the cluster's own. Its id is no lower in any successor. */
  Topology.Region founder() {
    return topology.regions().stream().filter(it -> !it.former()).findFirst().orElseThrow();
  }

  Topology.Region region(int id) {
    return requireNonNull(topology.region(id));
  }

  static BackupManifest read(Input in, int format, BackupLayout layout) {
    BackupManifest manifest =
        new BackupManifest(
            format,
            layout,
            in.readString(),
            Instant.ofEpochMilli(in.readLong()),
            layout.readTopology(in),
            in.readList(Input::readVarInt),
            in.readVarLong(),
            in.readVarLong(),
            in.readList(Input::readString),
            in.remaining() > 0 && in.readBoolean(), // Backup format 2 has no such field.
            // Up to format 5, a backup waited until all was shipped.
            in.remaining() > 0 ? in.readList(Input::readVarInt) : List.of(),
            in.remaining() > 0 ? in.readList(Input::readVarInt) : List.of(),
            in.remaining() > 0 && in.readBoolean(), // Nor has format 6.
            in.remaining() > 0 ? in.readLong() : 0, // Nor has format 7.
            in.remaining() > 0 ? DiskContents.read(in) : null);
    in.expectEnd();
    if (manifest.digests.size() != Limits.SHARDS) {
      throw new Malformed("a manifest lacks the digests of some shards");
    }
    return manifest;
  }

  void write(Output out) {
    topology.write(out.writeString(cluster).writeLong(startedAt.toEpochMilli()));
    out.writeList(regions, (id, to) -> to.writeVarLong(id))
        .writeVarLong(actors)
        .writeVarLong(inTransit);
    out.writeList(digests, (digest, to) -> to.writeString(digest)).writeBoolean(stopped);
    out.writeList(unshipped, (id, to) -> to.writeVarLong(id));
    out.writeList(untrusted, (id, to) -> to.writeVarLong(id)).writeBoolean(cut);
    out.writeLong(cutNumber);
    if (disks != null) {
      disks.write(out);
    }
  }
}
