package dev.tern.core.ownership;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.data.StateQuery;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.DirectoryCheck;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.effects.LetterBatch;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Result;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.CircuitBreaker;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import org.jspecify.annotations.Nullable;

/** Finds an actor that is not here, or claims it if it is nowhere, for those who wait on it. */
final class ActorLocator {
  private static final int PULL_AGAIN_MS = 600;

  /** Longer than a claim takes from the farthest region, and it leaves a call time to get there. */
  private static final int DIRECTORY_OVERDUE_MS = 800;

  /** How long the other regions have to say that they know the actor. */
  private static final int REGIONS_ANSWER_MS = 600;

  private final OwnershipRecord home;
  private final Shard shard;
  private final ShardClaims claims;
  private final ActorId id;
  private final LocatorQueue waiting;
  private @Nullable SharedPeeks peeks;
  private boolean asking;
  private boolean lookedUp;

  /** Whether anything has waited for which the actor must be created, if it is nowhere. */
  private boolean needed;

  /** A leaving region that has left the actor to this one, or 0. */
  private int leftBy;

  private boolean lookUpFailed;
  private long nextPullMs = Long.MIN_VALUE;
  private long directoryOverdueAtMs = Long.MAX_VALUE;
  private long nextLocateMs = Long.MIN_VALUE;

  /** The first time. Later ones hold no call, or a caller's last attempt would end in doubt. */
  private long regionsAskedAtMs = Long.MIN_VALUE / 2;

  ActorLocator(OwnershipRecord home, Shard shard, ShardClaims claims, ActorId id) {
    this.claims = claims;
    this.home = home;
    this.shard = shard;
    this.id = id;
    this.waiting = new LocatorQueue(shard.host().loop());
  }

  boolean awaited() {
    return !waiting.isEmpty();
  }

  /** Holds a call until more is known, unless that needs a directory which is out of reach. */
  void await(CallAttempt attempt) {
    if (needsNoActor(attempt)) {
      answerIfAbsent(attempt);
    } else {
      await(() -> home.call(attempt));
    }
    if (home.region() == 0) {
      refuseIfSilent(lookedUp ? shard.host().ofClaims() : shard.host().ofLookUps(), attempt);
    }
  }

  /** A query that follows an update waits with it, so that they run in order. */
  private boolean needsNoActor(CallAttempt attempt) {
    return attempt.isQuery()
        && attempt.call().method() != LetterBatch.METHOD
        && !(attempt.method() instanceof StateQuery it && it.id() == StateQuery.ERASE)
        && !attempt.call().moveHere()
        && !needed
        && !home.recorded()
        && !shard.host().cluster().topology().awaitsDirectory()
        && (id.birthRegion() == 0
            ? home.region() == 0
            : dueHere() && !shard.sealed() && !orphaned());
  }

  /**
   * A minted key is absent if its own region has no record, and a name if the directory has none.
   */
  private void answerIfAbsent(CallAttempt query) {
    if (id.birthRegion() != 0) {
      home.queryAbsent(query);
    } else if (lookedUp) {
      peeks = peeks != null ? peeks : new SharedPeeks(home, shard, this::peeked);
      peeks.add(query);
    } else {
      waiting.add(() -> home.call(query));
      lookUp();
    }
  }

  private void peeked(CallAttempt query, Result<Claim> result) {
    if (!(result instanceof Result.Ok<Claim>(Claim(Location noted, _, _)))) {
      waiting.add(() -> home.call(query));
    } else if (noted.region() == 0 && home.region() == 0) {
      home.queryAbsent(query);
    } else {
      home.correct(noted);
      home.call(query);
    }
  }

  private void refuseIfSilent(CircuitBreaker directory, CallAttempt attempt) {
    if (directory.isLong() && !askRegions()) {
      attempt.refuse(
          Answer.Cause.REGION_UNREACHABLE,
          shard.host().cluster().directoryCheck().latest().unfinished()
              ? DirectoryCheck.UNFINISHED
              : "the directory, which a name's first use needs, cannot be reached; try again later");
    }
  }

  /**
   * Asks the regions within reach in the directory's stead, unless that was done lately.
   *
   * @return whether their answers are still worth waiting for
   */
  private boolean askRegions() {
    long nowMs = shard.host().loop().millis();
    if (nowMs >= nextLocateMs) {
      for (Topology.Region region : shard.host().cluster().topology().regions()) {
        if (region.id() != shard.host().cluster().region()
            && !region.standing().gone()
            && shard.reaches(region.id())
            && shard.send(region.id(), new ShardMessage.Locate(id))) {
          nextLocateMs = nowMs + CallMessage.REPLY_WITHIN_MS;
          regionsAskedAtMs = claims.soughtSinceMs(id, nowMs);
        }
      }
    }
    return nowMs - regionsAskedAtMs < REGIONS_ANSWER_MS;
  }

  /** Holds something until more is known, and sets about finding out. */
  void await(Runnable again) {
    needed = true;
    waiting.add(again);
    if (home.occupied()) {
      waiting.wake();
    } else if (orphaned() && mayCreate() && !restsOnHintOfClaim()) {
      create(true);
    } else if (home.region() == 0 && !lookedUp) {
      lookUp();
    } else if (home.region() == 0 || (dueHere() && id.birthRegion() == 0 && !shard.sealed())) {
      claim();
    } else if (dueHere() && mayCreate()) {
      create(orphaned());
    } else {
      askHeirsOfLosses();
    }
  }

  /**
   * A hint may name a handover that a lost region never delivered. Its heir knows better. No actor
   * is at generation 0, so the pull moves nothing, and is only answered.
   */
  private void askHeirsOfLosses() {
    Topology topology = shard.host().cluster().topology();
    if (topology.era() > home.location().era() && pullDue()) {
      topology.regions().stream()
          .filter(region -> region.standing() == Topology.Standing.RECOVERED)
          .mapToInt(region -> topology.successor(region.id()))
          .distinct()
          .forEach(heir -> shard.send(heir, new ShardMessage.Pull(id, 0)));
    }
  }

  /**
   * Looks into a handover that does not come. This region may have heard the same hint, which no
   * restore saw, since hints are not stored. So the trail is taken up where it begins.
   */
  void createIfHandoverWasLost() {
    if (home.recorded()) {
      return;
    }
    if (id.birthRegion() != 0) {
      createIfOrphanOf(id.birthRegion());
      return;
    }
    shard
        .host()
        .directory()
        .lookUp(
            id,
            home.<Result<Location>>pinned(
                result -> {
                  if (result instanceof Result.Ok<Location>(Location noted)) {
                    followTrailFrom(noted);
                  }
                }));
  }

  private void followTrailFrom(Location noted) {
    if (home.location().generation() > 1 && (noted.region() == 0 || noted.equals(ownClaim()))) {
      claim(); // The directory may have forgotten the name.
    } else {
      createIfOrphanOf(noted.region());
    }
  }

  private Location ownClaim() {
    return new Location(shard.host().cluster().region(), 1);
  }

  private void createIfOrphanOf(int region) {
    if (!home.recorded()
        && leadsHereThroughLoss(region)
        && !shard.host().cluster().topology().recovering()
        && mayCreate()) {
      create(true);
    }
  }

  /**
   * Whether the actor's trail leads here through a lost region. A restore leaves the heir a record
   * of every actor that it found, so this one was neither alive elsewhere nor in a backup. A mere
   * hint does not count: no restore saw it, so another heir may have created the actor. Nor does a
   * record that names a leaver whose heir was lost, to which a survivor may still be sending it.
   */
  private boolean orphaned() {
    Location at = home.location();
    return leadsHereThroughLoss(at.region())
        && (at.generation() == 1
            || (home.recorded() && shard.host().cluster().topology().lost(at.region())));
  }

  /** Only the directory can say whether a claim still stands. */
  private boolean restsOnHintOfClaim() {
    return id.birthRegion() == 0 && !home.recorded() && home.location().generation() == 1;
  }

  private boolean leadsHereThroughLoss(int region) {
    Topology topology = shard.host().cluster().topology();
    return topology.passesLoss(region) && answersFor(topology.successor(region));
  }

  /** Whether a region is this one, or has left the actor to it. */
  boolean answersFor(int region) {
    return region == shard.host().cluster().region() || (region != 0 && region == leftBy);
  }

  /**
   * Takes the word of a sealed shard that it does not have the actor. That holds for good, so this
   * region decides about the actor as it would once the other had left.
   */
  void leftBy(int leaver) {
    leftBy = leaver;
  }

  /**
   * The one way by which an actor that is nowhere comes to be. A sealed shard may already count as
   * empty, so that its heir would create the actor too. It therefore creates none.
   *
   * <p>One that is created in a leaver's stead skips a generation, so that the news replaces every
   * hint that names the leaver. It enters the latest era, because an earlier heir may have created
   * it too, and been lost.
   */
  private void create(boolean orphan) {
    if (!shard.sealed()) {
      home.create(
          orphan || (leftBy != 0 && home.location().region() != shard.host().cluster().region()));
    } else if (!home.handingOver() && pullDue()) {
      leaveToHeir();
    }
  }

  /** Through the gate, because only a seal that is durable binds the shard's later owners. */
  private void leaveToHeir() {
    int heir = shard.host().cluster().topology().successor(shard.heir());
    ShardMessage unborn = new ShardMessage.Unborn(id, home.location());
    shard.witnesses().afterWitnessed(heir, () -> shard.send(heir, unborn));
  }

  /** The hint may be old, and the actor somewhere within reach, so the directory is asked once. */
  void lookElsewhere(CallAttempt attempt) {
    if (lookUpFailed && askRegions()) {
      await(() -> home.call(attempt));
    } else if (lookedUp || id.birthRegion() != 0) {
      attempt.refuse(
          Answer.Cause.REGION_UNREACHABLE,
          "the actor's region cannot be reached from this one; try again later");
    } else {
      lookUp();
      await(() -> home.call(attempt));
      refuseIfSilent(shard.host().ofLookUps(), attempt);
    }
  }

  /** Whether to ask the owner for the actor now. If so, the wait for the next time has begun. */
  boolean pullDue() {
    long nowMs = shard.host().loop().millis();
    boolean due = nowMs >= nextPullMs;
    nextPullMs = due ? nowMs + PULL_AGAIN_MS : nextPullMs;
    return due;
  }

  /** Says that the actor is here, or that there is news of it. */
  void found() {
    nextPullMs = Long.MIN_VALUE;
    waiting.wake();
  }

  /** The topology may have changed, a pull been lost, or the directory come back. */
  void pursue(long nowMs) {
    if (awaited() && nowMs >= directoryOverdueAtMs && (home.region() == 0 || !lookedUp)) {
      askRegions();
    }
    // Calls that are held only for the regions' answers are refused once those are overdue.
    boolean askedRegions = nowMs - regionsAskedAtMs < 2 * REGIONS_ANSWER_MS;
    if ((!asking || askedRegions) && waiting.due(nowMs)) {
      waiting.wake();
    }
  }

  private void lookUp() {
    if (asking) {
      return;
    }
    asking = true;
    directoryOverdueAtMs = shard.host().loop().millis() + DIRECTORY_OVERDUE_MS;
    shard
        .host()
        .directory()
        .lookUp(id, shard.host().ofLookUps().watch(home.<Result<Location>>pinned(this::lookedUp)));
  }

  private void lookedUp(Result<Location> result) {
    asking = false;
    lookedUp = true;
    lookUpFailed = result instanceof Result.Failed;
    if (result instanceof Result.Ok<Location> ok) {
      home.learn(ok.value());
    }
    waiting.wake();
  }

  private void claim() {
    if (asking
        || (!mayCreate() && home.region() != 0)
        || shard.host().cluster().topology().awaitsDirectory()) {
      return;
    }
    asking = true;
    shard.host().stats().add(HostStats.Event.CLAIM);
    int claimant = shard.sealed() ? shard.heir() : shard.host().cluster().region();
    claims.claim(
        id, claimant, shard.host().ofClaims().watch(home.<Result<Claim>>pinned(this::claimed)));
  }

  private void claimed(Result<Claim> result) {
    if (result instanceof Result.Ok<Claim>(Claim claim)) {
      home.correct(claim.location());
      Topology topology = shard.host().cluster().topology();
      boolean mayBeOrphan = claim.forgetful() && topology.recovered() > 0;
      // A hint of a later generation is then of the actor that died.
      boolean outlivesHint =
          mayBeOrphan
              && claim.location().equals(ownClaim())
              && !home.recorded()
              && !topology.recovering();
      boolean due = outlivesHint || (claim.location().equals(home.location()) && dueHere());
      if (claim.binding() && due && mayCreate()) {
        claims.store(claim.position());
        create(mayBeOrphan || orphaned());
      }
    }
    asking = false;
  }

  /** Whether, for all that is known, the actor is this region's to create. */
  private boolean dueHere() {
    return answersFor(home.region()) && home.location().generation() == 1;
  }

  /**
   * While a restore is under way nothing can be handed on, and no actor is known to be an orphan.
   */
  private boolean mayCreate() {
    return !shard.host().cluster().topology().recovering()
        || !(shard.sealed() || leftBy != 0 || orphaned());
  }
}
