package dev.tern.core.directory;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The directory's check of its own past. After a cold start its log may have gone back, so a round
 * begins in which each region says what it knows: its coordinator the topology, and each shard the
 * names. A name belongs to one shard number, so it waits for only that shard of each region.
 * journal/directory-check.md has the argument.
 *
 * @param position where the log is now. Its round is 0 until the first cold start.
 * @param earlier where each of the latest rounds before this one ended, in this log
 * @param awaited the regions that have yet to answer in full, or, if lost, to be restored
 * @param vouched whether an operator ended the round, as one could up to disk format 7
 */
public record DirectoryCheck(
    ClaimPosition position, List<ClaimPosition> earlier, List<Awaited> awaited, boolean vouched) {
  public static final DirectoryCheck NONE =
      new DirectoryCheck(ClaimPosition.NONE, List.of(), List.of(), false);

  public static final String UNFINISHED =
      "the directory has restarted, and waits to hear from every region; see 'tern status'";

  /** Stands for a region's topology, among the numbers of its shards. */
  public static final int TOPOLOGY = Limits.SHARDS;

  /** Is awaited by a directory that was rebuilt from nothing, until it is told a topology. */
  public static final int ANY_REGION = 0;

  /** A shard whose last claim is from an older round gives its names again. */
  private static final int MOST_ROUNDS = 64;

  private static final int BITS_OF_CLAIMS = 36;
  private static final long MOST_TERMS = 1L << (Long.SIZE - 2 - BITS_OF_CLAIMS);

  /**
   * @param parts shards and {@link #TOPOLOGY}; never changed
   */
  public record Awaited(int region, BitSet parts) {
    private static Awaited whole(Topology.Region region) {
      BitSet parts = new BitSet();
      parts.set(0, Limits.SHARDS);
      parts.set(TOPOLOGY, !region.standing().gone());
      return new Awaited(region.id(), parts);
    }

    private Awaited without(int part) {
      BitSet rest = (BitSet) parts.clone();
      rest.clear(part);
      return new Awaited(region, rest);
    }

    private static Awaited read(Input in) {
      return new Awaited(in.readVarInt(), BitSet.valueOf(in.readBytes()));
    }

    private void write(Output out) {
      out.writeVarLong(region).writeBytes(parts.toByteArray());
    }
  }

  public long round() {
    return position.round();
  }

  /** Whether some name or change of the topology may have to wait. */
  public boolean unfinished() {
    return !vouched && !awaited.isEmpty();
  }

  public boolean awaits(int region) {
    return awaited.stream().anyMatch(it -> it.region == region);
  }

  public boolean awaits(int region, int part) {
    return awaited.stream().anyMatch(it -> it.region == region && it.parts.get(part));
  }

  /** Whether some region may know a later topology than the directory does. */
  public boolean doubtsTopology() {
    return !vouched && awaited.stream().anyMatch(it -> it.parts.get(TOPOLOGY));
  }

  /** Whether the log has every claim up to a position. */
  public boolean holds(ClaimPosition claimed) {
    return claimed.round() != 0
        && (claimed.round() == round()
            || earlier.stream()
                .anyMatch(end -> end.round() == claimed.round() && !end.precedes(claimed)));
  }

  /**
   * Whether a replica, which may lag, shows that no claim up to a position was for some name. A
   * finished check has the names of all earlier rounds, but those of a backup come with no claim.
   *
   * @param noted that replica's entry for the name
   * @param topology that replica's
   */
  public boolean provesAbsent(Location noted, ClaimPosition claimed, Topology topology) {
    return noted.region() == 0
        && !topology.regions().isEmpty()
        && !topology.awaitsDirectory()
        && round() != 0
        && awaited.isEmpty()
        && (claimed.equals(ClaimPosition.NONE) || (holds(claimed) && !position.precedes(claimed)));
  }

  /**
   * Even on an operator's word the claimant itself must have answered, since a grant replaces the
   * position that would show what is missing.
   */
  boolean grants(int region, int shard) {
    if (awaited.isEmpty()) {
      return true;
    }
    return vouched ? !awaits(region, shard) : hasNamesOf(shard);
  }

  /** Whether every region has answered for a shard, and for the topology. */
  public boolean hasNamesOf(int shard) {
    return !doubtsTopology() && awaited.stream().noneMatch(it -> it.parts.get(shard));
  }

  DirectoryCheck afterColdStart(long id, Topology topology) {
    List<ClaimPosition> ended = Stream.concat(earlier.stream(), Stream.of(position)).toList();
    return new DirectoryCheck(
        new ClaimPosition(id, 0),
        ended.subList(Math.max(0, ended.size() - MOST_ROUNDS), ended.size()),
        everyone(topology, lost -> !vouched && awaits(lost.id())),
        false);
  }

  DirectoryCheck awaitingAnyRegion() {
    BitSet parts = new BitSet();
    parts.set(TOPOLOGY);
    return new DirectoryCheck(position, earlier, List.of(new Awaited(ANY_REGION, parts)), vouched);
  }

  /**
   * A deposed leader's log may end in claims that were never committed, and a cold start may go on
   * from it. So each term counts its claims from above those of the last.
   */
  DirectoryCheck inTerm(long term) {
    long first = Math.min(term, MOST_TERMS) << BITS_OF_CLAIMS;
    return first > position.claims()
        ? new DirectoryCheck(new ClaimPosition(round(), first), earlier, awaited, vouched)
        : this;
  }

  DirectoryCheck afterClaim() {
    return new DirectoryCheck(
        new ClaimPosition(round(), position.claims() + 1), earlier, awaited, vouched);
  }

  DirectoryCheck afterAnswer(int region, int part) {
    List<Awaited> rest =
        awaited.stream()
            .map(it -> it.region == region ? it.without(part) : it)
            .filter(it -> !it.parts.isEmpty())
            .toList();
    return new DirectoryCheck(position, earlier, rest, vouched);
  }

  DirectoryCheck afterVouching() {
    return new DirectoryCheck(position, earlier, awaited, true);
  }

  /** Awaits the regions that the log had forgotten, now that their topology has been put back. */
  DirectoryCheck afterRecalling(Topology before, Topology after) {
    Stream<Awaited> recalled = whole(after, it -> before.lacks(it.id()));
    return new DirectoryCheck(
        position, earlier, Stream.concat(awaited.stream(), recalled).toList(), vouched);
  }

  /**
   * A region that goes before it has answered takes its positions with it, and the actors that it
   * claimed may live anywhere. So a round begins that holds no position, and all shards give their
   * names. Some may be only in a backup, so a lost region stays awaited, and its restore begins
   * another such round. If it goes after it has answered, every log that knows it to be gone has
   * its claims. The regions that waited for a restore begin such a round too, as they get their
   * ids. No cold start awaits them before that, and the log may have forgotten that they have
   * names.
   */
  DirectoryCheck afterInstalling(Topology before, Topology next) {
    // Every replica must derive the same id, and the last one was drawn at random.
    long id = (round() * 0x9E3779B97F4A7C15L + next.version()) | 1;
    if (before.awaitsBackup() && !next.awaitsBackup()) {
      // A topology that is given back to an old log may have lost a region since.
      return new DirectoryCheck(
          new ClaimPosition(id, 0), List.of(), everyone(next, _ -> !next.awaitsDirectory()), false);
    }
    if (awaited.stream()
        .map(Awaited::region)
        .noneMatch(it -> (next.gone(it) && !before.gone(it)) || next.successor(it) != it)) {
      return this;
    }
    // The first restore of a new cluster claims names itself, and until it ends nobody else does.
    List<Awaited> everyone = everyone(next, _ -> !vouched && !next.awaitsDirectory());
    return new DirectoryCheck(new ClaimPosition(id, 0), List.of(), everyone, vouched);
  }

  /** The regions that are not gone, and some of those that are lost and not yet restored. */
  private static List<Awaited> everyone(Topology topology, Predicate<Topology.Region> lost) {
    Predicate<Topology.Region> hasNoHeir = it -> topology.successor(it.id()) == it.id();
    return whole(topology, hasNoHeir.and(lost.or(it -> !it.standing().gone()))).toList();
  }

  private static Stream<Awaited> whole(Topology topology, Predicate<Topology.Region> which) {
    return topology.regions().stream().filter(which).map(Awaited::whole);
  }

  public static DirectoryCheck read(Input in) {
    return new DirectoryCheck(
        ClaimPosition.read(in),
        in.readList(ClaimPosition::read),
        in.readList(Awaited::read),
        in.readBoolean());
  }

  public void write(Output out) {
    position.write(out);
    out.writeList(earlier, ClaimPosition::write)
        .writeList(awaited, Awaited::write)
        .writeBoolean(vouched);
  }
}
