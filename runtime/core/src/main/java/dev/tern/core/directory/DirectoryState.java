package dev.tern.core.directory;

import dev.tern.core.ActorId;
import dev.tern.core.port.Result;
import java.util.ArrayList;
import java.util.List;

/**
 * What each change does to the directory, over the rows of a replica or of the simulator. Logs are
 * replayed through it, so a change of its rules needs a new kind of entry.
 */
public record DirectoryState(Rows rows) {
  /** A read shows the writes before it. */
  public interface Rows {
    Location location(ActorId actor);

    void put(ActorId actor, Location location);

    Topology topology();

    void put(Topology topology);

    /** As the topology says. Each claim asks. */
    default boolean awaitsBackup() {
      return topology().awaitsBackup();
    }

    DirectoryCheck check();

    void put(DirectoryCheck check);

    /** See {@link Claim#forgetful}. */
    boolean isForgetful();

    void markForgetful();
  }

  /**
   * The answer to a proposal.
   *
   * @param answered false if the proposer must wait, since a region may know a later topology
   */
  public record Proposal(Topology standing, boolean answered) {
    public Result<Topology> asResult() {
      return answered ? new Result.Ok<>(standing) : new Result.Failed<>(DirectoryCheck.UNFINISHED);
    }
  }

  /**
   * @param afterLoss whether the group has ever gone on without a disk. An empty directory is then
   *     no new one, and does not even know whom to ask.
   */
  public void coldStart(long id, boolean afterLoss) {
    rows.put(rows.check().afterColdStart(id, rows.topology()));
    if (afterLoss && rows.topology().regions().isEmpty()) {
      rows.put(rows.check().awaitingAnyRegion());
      rows.markForgetful();
    }
  }

  /** Comes before each change but a cold start. Within a round, terms must not fall. */
  public void enterTerm(long term) {
    rows.put(rows.check().inTerm(term));
  }

  public Claim claim(ActorId actor, int region) {
    if (!grants(actor, region)) {
      return new Claim(rows.location(actor), ClaimPosition.NONE);
    }
    rows.put(rows.check().afterClaim());
    return new Claim(
        raise(actor, new Location(region, 1)), rows.check().position(), rows.isForgetful());
  }

  /** As {@link #claim}, but it puts nothing. */
  public Claim peek(ActorId actor, int region) {
    boolean binding = grants(actor, region);
    return new Claim(
        rows.location(actor), binding ? rows.check().afterClaim().position() : ClaimPosition.NONE);
  }

  /**
   * No region has an id until the backup is in place, so the check awaits none. If one claims all
   * the same, this log is from before the restore, and lacks its names.
   */
  private boolean grants(ActorId actor, int region) {
    return rows.check().grants(region, actor.shard()) && !rows.awaitsBackup();
  }

  /**
   * Keeps the higher generation, or else the first to come. A claim thus wins only over nothing.
   */
  public Location raise(ActorId actor, Location next) {
    Location standing = rows.location(actor);
    if (next.generation() <= standing.generation()) {
      return standing;
    }
    rows.put(actor, next);
    return next;
  }

  /**
   * While the topology is in doubt only a loss or a change of standby is installed, since that may
   * end the doubt. A command that is about to declare one may also make sure that it has the
   * version that stands.
   */
  public Proposal propose(Topology next) {
    Topology standing = rows.topology();
    boolean doubted = rows.check().doubtsTopology();
    if (!next.follows(standing) || (doubted && !onlyLoses(standing, next))) {
      return new Proposal(standing, !doubted || next.version() == standing.version());
    }
    install(next);
    return new Proposal(next, true);
  }

  private static boolean onlyLoses(Topology standing, Topology next) {
    List<Topology.Region> changed =
        next.regions().stream().filter(it -> !it.equals(standing.region(it.id()))).toList();
    return !changed.isEmpty()
        && changed.stream().allMatch(it -> it.standing().lost() || changesStandby(standing, it))
        && next.era() == standing.era();
  }

  private static boolean changesStandby(Topology standing, Topology.Region next) {
    return standing.is(next.id(), next.standing())
        && next.standby().follows(standing.standby(next.id()));
  }

  /** Returns where the log then is, which shows whether the answer was to the current round. */
  public ClaimPosition take(CheckAnswer answer) {
    DirectoryCheck check = rows.check();
    if (answer.round() == check.round()) {
      switch (answer) {
        case CheckAnswer.ShardChecked it -> rows.put(check.afterAnswer(it.region(), it.shard()));
        case CheckAnswer.Names it -> {
          it.names().forEach(this::putBack);
          rows.put(check.afterClaim());
        }
        case CheckAnswer.KnownTopology it -> putBack(it);
        case CheckAnswer.Vouched _ -> rows.put(check.afterVouching());
      }
    }
    return rows.check().position();
  }

  /**
   * A rival claim is one that a deposed leader logged and never answered, for this actor exists.
   */
  private void putBack(CheckAnswer.Name name) {
    // A round with none before it may be that of a whole backup, which begins with no names.
    if (!rows.isForgetful()
        && !rows.check().earlier().isEmpty()
        && rows.location(name.actor()).region() == 0) {
      rows.markForgetful();
    }
    if (raise(name.actor(), name.location()).rivals(name.location())) {
      rows.put(name.actor(), name.location());
    }
  }

  private void putBack(CheckAnswer.KnownTopology answer) {
    Topology standing = rows.topology();
    Topology next = merged(standing, answer.topology());
    rows.put(
        rows.check()
            .afterRecalling(standing, next)
            .afterAnswer(answer.region(), DirectoryCheck.TOPOLOGY));
    if (next.version() != standing.version()) {
      rows.put(rows.check().afterAnswer(DirectoryCheck.ANY_REGION, DirectoryCheck.TOPOLOGY));
      install(next);
    }
  }

  /** A region that is lost before it has answered may take names with it that this log lacks. */
  private void install(Topology next) {
    Topology standing = rows.topology();
    if (next.regions().stream()
        .anyMatch(
            it ->
                it.standing().lost() && !standing.gone(it.id()) && rows.check().awaits(it.id()))) {
      rows.markForgetful();
    }
    rows.put(rows.check().afterInstalling(standing, next));
    rows.put(next);
  }

  /**
   * The later of two topologies. A loss may have let the directory go on from an old one, and then
   * they are joined in a version that every host will take.
   */
  private static Topology merged(Topology standing, Topology known) {
    boolean later = known.version() >= standing.version() && known.keepsRegionsOf(standing);
    if (later && standing.awaitsBackup() && known.ancestry().backup() != 0) {
      return known;
    }
    Topology base = later ? known : standing;
    Topology other = later ? standing : known;
    List<Topology.Region> regions = new ArrayList<>(base.regions());
    for (Topology.Region region : other.regions()) {
      if (base.lacks(region.id())) {
        regions.add(region);
      } else if (regions.get(region.id() - 1).token() != region.token()) {
        return standing; // One id was given to two regions, and nothing can join those.
      } else if (region.standing().gone() && !base.gone(region.id())) {
        regions.set(region.id() - 1, region);
      } else if (region.standby().follows(base.standby(region.id()))) {
        Topology.Region kept = regions.get(region.id() - 1);
        regions.set(region.id() - 1, kept.with(region.standby()).withSeeds(region.seeds()));
      }
    }
    if (regions.equals(base.regions())
        && base.floor() >= other.floor()
        && (base.version() > other.version() || base.equals(other))) {
      return base;
    }
    return new Topology(
        Math.max(base.version(), other.version()) + 1,
        List.copyOf(regions),
        base.schemas().afterRestoring(other.schemas()),
        base.ancestry().withFloorAtLeast(other.floor()));
  }
}
