package dev.tern.core.ownership;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activation;
import dev.tern.core.activation.Activations;
import dev.tern.core.directory.Location;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Moved;
import dev.tern.core.link.ShardMessage.Pull;
import dev.tern.core.link.ShardMessage.Taken;
import dev.tern.core.port.Result;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Image;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What this region holds of one actor: the actor itself, the actor on its way out, or a pointer.
 */
public final class Home extends Activation {
  private static final int PULL_AGAIN_MS = 600;

  /** Ordinals are on disk. */
  enum Standing {
    /** Not here. The location is the best that is known. */
    POINTER,
    RESIDENT,
    /** Given up for good, and held only until the location's region has taken it. */
    MOVING;

    static final Standing[] ALL = values();
  }

  private final Ownership ownership;
  private Standing standing = Standing.POINTER;
  private Location location = Location.UNKNOWN;

  /** Null exactly while the standing is a pointer. */
  private @Nullable Resident resident;

  private @Nullable Handover handover;

  /** Calls and messages that wait for the actor to be found, created or brought here. */
  private final Waiting waiting = new Waiting(site.loop());

  private boolean asking;
  private boolean lookedUp;

  /** Whether this region's own copy has journaled updates, and found no sequencer for them here. */
  private boolean journalWaits;

  private long nextPullMs = Long.MIN_VALUE;

  Home(Ownership ownership, Activations<?> among, ActorType<?> type, ActorId id) {
    super(among, type, id);
    this.ownership = ownership;
  }

  /** Runs a call here, or sees it on its way. */
  public void call(Attempt attempt) {
    if (attempt.answered()) {
      return;
    }
    if (standing == Standing.RESIDENT) {
      resident().call(attempt);
      return;
    }
    learn(attempt.believed());
    int region = region();
    if (standing == Standing.RESIDENT || region == 0 || region == ownRegion()) {
      await(() -> call(attempt));
    } else if (attempt.forwarded()) {
      Location known = location;
      shard.afterCommit(() -> attempt.redirect(known));
    } else if (!shard.reaches(region)) {
      unreachable(attempt);
    } else if (attempt.call().moveHere() && type.instances() == Instances.SINGLE && takesActors()) {
      pull(region);
      await(() -> call(attempt));
    } else if (standing == Standing.MOVING) {
      // The hint that goes with the call must be durable, and the actor should get there first.
      Location known = location;
      shard.afterCommit(() -> ownership.forward(attempt, region, known));
    } else {
      ownership.forward(attempt, region, location);
    }
  }

  /** Passes a copy's message to the sequencer, or tells the copy where that is. */
  void receive(int from, ShardMessage.ToSequencer message) {
    Sequencer sequencer = standing == Standing.RESIDENT ? resident().sequencer() : null;
    if (sequencer != null) {
      sequencer.receive(from, message);
    } else if (standing != Standing.RESIDENT) {
      journalWaits |= from == ownRegion() && message instanceof ShardMessage.Submit;
      pointOut(from, () -> receive(from, message));
    }
  }

  void receive(int from, Pull pull) {
    if (standing != Standing.RESIDENT) {
      learn(new Location(ownRegion(), pull.generation()));
      pointOut(from, () -> receive(from, pull));
    } else if (pull.generation() != location.generation()) {
      tell(from, new Moved(id, location));
    } else if (from != ownRegion()
        && site.cluster().topology().is(from, Topology.Standing.ACTIVE)
        && shard.reaches(from)) {
      moveTo(from);
    }
  }

  void receive(int from, ShardMessage.Handover arrival) {
    Input header = new Input(arrival.header());
    header.readEnum(Standing.ALL);
    long generation = Location.read(header).generation();
    // A generation is installed once, so one that is only pointed at here has not arrived before.
    if (generation < location.generation()
        || (generation == location.generation() && standing == Standing.RESIDENT)) {
      site.stats().add(Stats.Event.HANDOVER_REPEATED);
      tell(from, new Taken(id, generation));
      return;
    }
    // A sealed shard takes back only what it had itself sent to a region whose heir it became.
    if (shard.sealed() && !(from == ownRegion() && standing == Standing.MOVING)) {
      return;
    }
    clearOutbox();
    settle(new Location(ownRegion(), generation));
    resident().readHeader(header, shard.clockS() - arrival.clockS());
    shard.memories().inherit(arrival.memories());
    write(arrival.state(), null);
    Sequencer sequencer = resident().sequencer();
    if (sequencer != null) {
      sequencer.adopt(arrival.verdicts());
    }
    site.stats().add(Stats.Event.HANDOVER_TAKEN);
    tell(from, new Taken(id, generation));
    Location here = location;
    shard.afterCommit(() -> site.directory().follow(id, here));
    waiting.wake();
  }

  void receive(Taken taken) {
    if (standing == Standing.MOVING && taken.generation() == location.generation()) {
      leavePointer();
    }
  }

  /**
   * Takes a hint. Hints are only ever given out once they are durable, so a later one ends a
   * handover.
   */
  void learn(Location hint) {
    if (standing == Standing.RESIDENT || hint.generation() <= location.generation()) {
      return;
    }
    location = hint;
    nextPullMs = Long.MIN_VALUE;
    if (standing == Standing.MOVING) {
      leavePointer();
    } else {
      cache(header());
    }
    waiting.wake();
  }

  /**
   * Keeps a pointer from a region that is leaving, so that its claim can never be taken for unused.
   */
  void inherit(Location pointer) {
    learn(pointer);
    if (standing == Standing.POINTER) {
      site.stats().add(Stats.Event.POINTER_INHERITED);
      write(Image.NO_BYTES, null);
    }
  }

  /** Gives the actor up, if it is here. From this batch on, the region only forwards. */
  void moveTo(int region) {
    if (standing != Standing.RESIDENT) {
      return;
    }
    site.stats().add(Stats.Event.HANDOVER_STARTED);
    resident().retire();
    standing = Standing.MOVING;
    location = new Location(region, location.generation() + 1);
    write(state(), Image.NO_BYTES);
    shard.put(Keys.outbox(Keys.Role.HOME, id), Image.NO_BYTES);
    startHandover();
  }

  boolean handingOver() {
    return standing == Standing.MOVING || !loaded();
  }

  boolean houses(Resident candidate) {
    return standing == Standing.RESIDENT && resident == candidate;
  }

  Location location() {
    return location;
  }

  byte[] state() {
    return image().state();
  }

  boolean large() {
    return state().length > LARGE_BYTES;
  }

  void write(byte[] state, byte @Nullable [] change) {
    save(header(), state, change);
  }

  /** Where a stored actor went, or null if it is still held here. */
  static @Nullable Location pointerIn(byte[] stored) {
    Input header = new Input(Image.load(stored).header());
    return header.readEnum(Standing.ALL) == Standing.POINTER ? Location.read(header) : null;
  }

  @Override
  protected void restore(Image image) {
    if (image.header().length == 0) {
      location = id.birthRegion() == 0 ? Location.UNKNOWN : new Location(id.birthRegion(), 1);
      return;
    }
    Input header = new Input(image.header());
    standing = header.readEnum(Standing.ALL);
    location = Location.read(header);
    if (standing != Standing.POINTER) {
      resident = new Resident(this, shard, type, id);
      resident.readHeader(header, 0);
    }
  }

  @Override
  protected void restoreEntry(byte[] entry) {
    Objects.requireNonNull(resident().sequencer()).restore(entry);
  }

  @Override
  protected void resume() {
    Sequencer sequencer = resident().sequencer();
    if (standing == Standing.MOVING) {
      startHandover();
    } else if (sequencer != null) {
      sequencer.resume();
    }
  }

  @Override
  protected boolean unfinished() {
    return switch (standing) {
      case POINTER -> !waiting.isEmpty();
      case RESIDENT ->
          resident().sequencer() instanceof Sequencer sequencer && sequencer.unfinished();
      case MOVING -> true;
    };
  }

  @Override
  protected void pursue(long nowMs) {
    if (handover != null) {
      handover.pursue(nowMs);
    } else if (standing == Standing.RESIDENT
        && resident().sequencer() instanceof Sequencer sequencer) {
      sequencer.pursue(nowMs);
    }
    // The topology may have changed, a pull been lost, or the directory come back.
    if (!asking && waiting.due(nowMs)) {
      waiting.wake();
    }
  }

  private void startHandover() {
    Handover started = new Handover(shard, ownership, id, image(), location, resident());
    handover = started;
    shard.afterCommit(started::start);
  }

  private void leavePointer() {
    clearOutbox();
    standing = Standing.POINTER;
    resident = null;
    write(Image.NO_BYTES, null);
  }

  private void clearOutbox() {
    if (handover != null) {
      handover.end();
      handover = null;
      shard.delete(Keys.outbox(Keys.Role.HOME, id));
    }
  }

  private void settle(Location here) {
    standing = Standing.RESIDENT;
    location = here;
    resident = new Resident(this, shard, type, id);
  }

  private void pointOut(int to, Runnable again) {
    if (region() == 0 || region() == ownRegion()) {
      await(again);
    } else {
      tell(to, new Moved(id, location));
    }
  }

  private void tell(int region, ShardMessage message) {
    shard.afterCommit(() -> shard.send(region, message));
  }

  /** The hint may be old, and the actor somewhere within reach, so the directory is asked once. */
  private void unreachable(Attempt attempt) {
    if (lookedUp || id.birthRegion() != 0) {
      attempt.refuse(
          Answer.Cause.REGION_UNREACHABLE,
          "the actor's region cannot be reached from this one; try again later");
    } else {
      lookUp();
      await(() -> call(attempt));
    }
  }

  private void pull(int region) {
    long nowMs = site.loop().millis();
    if (nowMs >= nextPullMs) {
      nextPullMs = nowMs + PULL_AGAIN_MS;
      Pull pull = new Pull(id, location.generation());
      if (standing == Standing.MOVING) {
        tell(region, pull);
      } else {
        shard.send(region, pull);
      }
    }
  }

  /** Holds something until more is known, and sets about finding out. */
  private void await(Runnable again) {
    waiting.add(again);
    if (standing == Standing.RESIDENT) {
      waiting.wake();
    } else if (region() == 0 && !lookedUp) {
      lookUp();
    } else if (region() == 0) {
      claim();
    } else if (region() == ownRegion() && location.generation() == 1) {
      if (id.birthRegion() == 0) {
        claim();
      } else {
        create();
      }
    }
  }

  private void lookUp() {
    if (asking) {
      return;
    }
    asking = true;
    site.directory()
        .lookUp(
            id,
            this.<Result<Location>>pinned(
                result -> {
                  asking = false;
                  lookedUp = true;
                  if (result instanceof Result.Ok<Location> ok) {
                    learn(ok.value());
                  }
                  waiting.wake();
                }));
  }

  private void claim() {
    if (asking || (!mayCreate() && region() != 0)) {
      return;
    }
    asking = true;
    site.stats().add(Stats.Event.CLAIM);
    site.directory()
        .claim(
            id,
            shard.sealed() ? shard.heir() : ownRegion(),
            this.<Result<Location>>pinned(
                result -> {
                  if (result instanceof Result.Ok<Location> ok) {
                    learn(ok.value());
                    if (ok.value().generation() == 1
                        && region() == ownRegion()
                        && location.generation() == 1) {
                      create();
                    }
                  }
                  asking = false;
                }));
  }

  /** A first generation that is this region's, with no record of it here, has never been used. */
  private void create() {
    if (standing == Standing.POINTER && mayCreate()) {
      settle(new Location(ownRegion(), 1));
      write(Image.NO_BYTES, null);
      if (shard.sealed()) {
        moveTo(shard.heir());
      }
      waiting.wake();
    }
  }

  /**
   * A sealed shard leaves an unused claim to its heir, which may use it once the region has left.
   * But the region cannot leave while its own journal waits for that very actor. The same journal
   * then keeps the shard from counting as empty until the heir has taken the actor.
   */
  private boolean mayCreate() {
    return !shard.sealed() || journalWaits;
  }

  private boolean takesActors() {
    return !shard.sealed() && site.cluster().topology().is(ownRegion(), Topology.Standing.ACTIVE);
  }

  /** The region that now answers for the location, or 0 if none is known. */
  private int region() {
    return site.cluster().topology().successor(location.region());
  }

  private int ownRegion() {
    return site.cluster().region();
  }

  private Resident resident() {
    return Objects.requireNonNull(resident);
  }

  private byte[] header() {
    Output out = site.scratch().truncate(0).writeByte(standing.ordinal());
    location.write(out);
    if (resident != null) {
      resident.writeHeader(out);
    }
    return out.toBytes();
  }
}
