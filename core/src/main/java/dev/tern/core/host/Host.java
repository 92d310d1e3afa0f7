package dev.tern.core.host;

import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.Catalog;
import dev.tern.core.Limits;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.cluster.Tenant;
import dev.tern.core.directory.Directory;
import dev.tern.core.effects.Delivery;
import dev.tern.core.link.Envelope;
import dev.tern.core.link.Links;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.ownership.Departure;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.recovery.Desk;
import dev.tern.core.recovery.RecoveryMessage;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Attempts;
import dev.tern.core.shard.Budget;
import dev.tern.core.shard.Chores;
import dev.tern.core.shard.Lane;
import dev.tern.core.shard.Outbox;
import dev.tern.core.shard.Reads;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Shelf;
import dev.tern.core.shard.Silence;
import dev.tern.core.shard.Site;
import dev.tern.core.shard.Stats;
import dev.tern.core.sight.Dossier;
import dev.tern.core.sight.Meters;
import dev.tern.core.state.Image;
import dev.tern.core.store.Store;
import dev.tern.core.watch.Topics;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The shards of one loop, and the door through which calls and other regions reach them. */
public final class Host implements Tenant {
  /** A forwarded call is answered early enough for the answer to cross the slowest link in time. */
  private static final long FORWARDED_PATIENCE_MS = 1100;

  private static final int TIDY_EVERY_MS = 1000;

  /** Each shard is searched for idle actors about once a minute. */
  private static final int SHARDS_A_TIDY = Limits.SHARDS / 64;

  /**
   * Budgets for work in flight have a floor, so that even a tiny host can take the largest call.
   */
  private static final long LEAST_WORKING_BYTES = 32 << 20;

  /** What stays decoded is copied by each pause of the garbage collector, twice over. */
  private static final long MOST_LINGERING_BYTES = 8 << 20;

  private final Site site;
  private final Catalog catalog;
  private final HostSettings settings;
  private final Caller caller;
  private final Lane[] lanes;
  private final @Nullable Slot[] slots = new Slot[Limits.SHARDS];
  private final Intake intake;
  private final Meters meters;
  private final Topics.Desk desk;
  private final Attempts ownAttempts;
  private final Attempts forwardedAttempts;
  private final Departure.Turns departureTurns = new Departure.Turns();
  private final Slot.Landlord landlord = new Landlord();
  private boolean orphansPending;
  private int evictionHand;
  private int tidyHand;

  public Host(
      Loop loop,
      Network network,
      Store store,
      Directory directory,
      Cluster cluster,
      Catalog catalog,
      HostSettings settings) {
    this.catalog = catalog;
    this.settings = settings;
    long memory = settings.memoryBytes();
    long working = Math.max(memory / 8, LEAST_WORKING_BYTES);
    Stats stats = new Stats();
    Links links = new Links(loop, cluster, envelope -> receive(_ -> false, envelope));
    Chores chores = new Chores(loop, () -> links.sent() + stats.count(Stats.Event.ACTOR_LOADED));
    site =
        new Site(
            loop,
            store,
            directory,
            cluster,
            links,
            chores,
            new Reads(loop),
            new Silence(loop),
            new Silence(loop),
            stats,
            new Shelf(memory * 3 / 4),
            new Budget(Math.min(memory / 16, MOST_LINGERING_BYTES)),
            new Budget(memory / 16),
            new Budget(working),
            new Output(4096),
            settings.leaseMs());
    meters = new Meters(loop);
    intake = new Intake(loop, stats);
    Budget unanswered = new Budget(LEAST_WORKING_BYTES);
    ownAttempts = new Attempts(loop, stats, CallMessage.REPLY_WITHIN_MS, unanswered);
    forwardedAttempts = new Attempts(loop, stats, FORWARDED_PATIENCE_MS, unanswered);
    desk =
        new Topics.Desk(
            catalog, this::receive, new Budget(Math.max(memory / 16, LEAST_WORKING_BYTES)));
    lanes = new Lane[store.groups()];
    Arrays.setAll(lanes, group -> new Lane(site, group, settings.commitIntervalNanos()));
    caller = new Caller(loop, network, cluster, CallerSettings.withinHost());
    network.listen(Protocol.CALL, (from, message) -> receive(from, CallMessage.read(message)));
    network.listen(Protocol.SHARD, (from, message) -> receive(from, Envelope.read(message)));
    Desk desk =
        new Desk(
            site, catalog, shard -> serving(shard) instanceof Tenancy it ? it.contents() : null);
    network.listen(
        Protocol.RECOVERY, (from, message) -> desk.receive(from, RecoveryMessage.read(message)));
    cluster.onChange(this::clusterChanged);
    loop.scheduleMs(TIDY_EVERY_MS, this::tidy);
  }

  /** Makes calls from this loop, to any actor. */
  public Caller caller() {
    return caller;
  }

  public Stats stats() {
    return site.stats();
  }

  public Meters meters() {
    return meters;
  }

  /**
   * Looks an actor up without creating, claiming or moving it. Does nothing if its shard is
   * elsewhere.
   */
  public void inspect(ActorId actor, Consumer<Dossier> then) {
    deliver(actor.shard(), tenancy -> tenancy.inspect(actor, then));
  }

  /** The bytes that idle actors take. Other threads may read it loosely, as they may the next. */
  public long restingBytes() {
    return site.resting().usedBytes();
  }

  /** The bytes of tentative updates that wait in memory for their sequencers. */
  public long queuedBytes() {
    return site.queued().usedBytes();
  }

  /** How many actors, copies and pointers are at rest in memory. */
  public long actorsInMemory() {
    long count = 0;
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      count += serving(shard) instanceof Tenancy tenancy ? tenancy.actorsInMemory() : 0;
    }
    return count;
  }

  /** Drops every actor that is at rest from memory, and returns how many there were. */
  public long evictIdle() {
    long count = actorsInMemory();
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (serving(shard) instanceof Tenancy tenancy) {
        tenancy.evictIdle(-1);
      }
    }
    return count;
  }

  @Override
  public void acquire(int shard, long assignment) {
    slot(shard).acquire(assignment);
  }

  @Override
  public void expect(int shard) {
    slot(shard).expect();
  }

  @Override
  public void release(int shard, Runnable released) {
    slot(shard).release(released);
  }

  @Override
  public boolean serves(int shard) {
    return serving(shard) != null;
  }

  @Override
  public long work(int shard) {
    return slots[shard] instanceof Slot slot ? slot.work : 0;
  }

  @Override
  public boolean emptied(int shard) {
    return serving(shard) instanceof Tenancy tenancy && tenancy.emptied();
  }

  @Override
  public String obstacle(int shard) {
    return serving(shard) instanceof Tenancy tenancy ? tenancy.obstacle() : "";
  }

  @Override
  public boolean stalled() {
    return Arrays.stream(lanes).anyMatch(Lane::stalled);
  }

  private void receive(Peer from, CallMessage message) {
    switch (message) {
      case CallMessage.Call call -> admit(from, call, null, Tenancy::call);
      case CallMessage.Inquiry it -> {
        UpdateReceipt receipt = it.receipt();
        CallMessage.Call call =
            new CallMessage.Call(
                it.ticket(),
                receipt.actor(),
                receipt.method(),
                receipt.id(),
                0,
                View.CONFIRMED,
                Request.ANY_VERSION,
                false,
                Image.NO_BYTES);
        admit(from, call, null, (tenancy, attempt) -> tenancy.inquire(attempt, receipt));
      }
      case CallMessage.Track track ->
          deliver(track.actor().shard(), tenancy -> tenancy.track(track, from));
      case CallMessage.Await await -> await(from, await);
      case CallMessage.Change _,
          CallMessage.Reply _,
          CallMessage.Verdict _,
          CallMessage.Verdicts _ ->
          caller.receive(message);
    }
  }

  private void receive(Peer from, Envelope envelope) {
    if (envelope.to() != site.cluster().region()
        || site.cluster().topology().lost(envelope.from())) {
      return;
    }
    if (envelope.body() instanceof ShardMessage.Forward forward) {
      admit(from, forward.call(), envelope, Tenancy::call);
      return;
    }
    if (envelope.body() instanceof ShardMessage.Watching watching) {
      deliver(envelope.shard(), it -> it.topics(desk).receive(envelope.from(), watching));
      return;
    }
    // Ordering or patching is cheaper than a call, but grows with what a message carries.
    if (envelope.body() instanceof ShardMessage.Submit submit) {
      slot(envelope.shard()).work += submit.batch().length / 256;
    }
    deliver(envelope.shard(), tenancy -> tenancy.receive(envelope.from(), envelope.body()));
  }

  private void await(Peer from, CallMessage.Await await) {
    slot(await.question().actor().shard())
        .enter(
            tenancy -> {
              if (tenancy == null) {
                from.send(CallMessage.Change.ending(await.watch(), Topics.NOT_HERE));
              } else {
                tenancy.topics(desk).await(await, from::send);
              }
            });
  }

  /** Passes on a message whose sender repeats it if it is dropped. */
  private void deliver(int shard, Consumer<Tenancy> turn) {
    makeRoom();
    slot(shard)
        .enter(
            tenancy -> {
              if (tenancy != null) {
                turn.accept(tenancy);
              }
            });
  }

  private void admit(
      Peer from,
      CallMessage.Call call,
      @Nullable Envelope forwardedIn,
      BiConsumer<Tenancy, Attempt> turn) {
    site.stats().add(Stats.Event.CALL);
    ActorMethod method = methodOf(call);
    Answer objection = objection(call, method);
    if (objection != null) {
      from.send(Attempt.reply(call.ticket(), objection, 0, forwardedIn));
      return;
    }
    makeRoom();
    Meters.Probe probe = meters.probe(call, Objects.requireNonNull(method), forwardedIn != null);
    Attempt attempt =
        new Attempt(probe == null ? call : probe.adopt(call), method, from, forwardedIn);
    attempt.report(probe);
    (forwardedIn == null ? ownAttempts : forwardedAttempts).open(attempt);
    if (intake.hasRoom()) {
      start(attempt, turn);
    } else {
      intake.defer(attempt, () -> start(attempt, turn));
    }
  }

  private @Nullable ActorMethod methodOf(CallMessage.Call call) {
    ActorType<?> type = catalog.type(call.actor().type());
    if (type == null) {
      return null;
    }
    return call.method() == Delivery.METHOD
        ? new Delivery.Method(type)
        : type.method(call.method());
  }

  private void start(Attempt attempt, BiConsumer<Tenancy, Attempt> turn) {
    slot(attempt.call().actor().shard())
        .enter(
            tenancy -> {
              if (tenancy == null) {
                attempt.refuse(Answer.Cause.NOT_OWNER, "this host does not own the actor's shard");
              } else if (!attempt.answered()) {
                turn.accept(tenancy, attempt);
              }
            });
  }

  private @Nullable Answer objection(CallMessage.Call call, @Nullable ActorMethod method) {
    if (method == null) {
      return catalog.lacking(call.actor());
    }
    if (call.actor().keyBytes() > Limits.KEY_BYTES
        || call.arguments().length > Limits.ARGUMENT_BYTES) {
      return new Answer.Invalid(
          Answer.Flaw.TOO_LARGE,
          "a key may have " + Limits.KEY_BYTES + " bytes, and arguments " + Limits.ARGUMENT_BYTES);
    }
    if (!call.id().named()
        && (call.floor() < 0
            || call.floor() > call.id().sequence()
            || call.id().sequence() == Long.MAX_VALUE)) {
      return new Answer.Invalid(
          Answer.Flaw.MALFORMED, "a call's floor must lie between 0 and its own number");
    }
    if (intake.turnsAway()) {
      site.stats().refused(Answer.Cause.OVERLOADED);
      return Intake.SHED;
    }
    if (ownAttempts.full()) {
      site.stats().refused(Answer.Cause.OVERLOADED);
      return new Answer.Refused(
          Answer.Cause.OVERLOADED, "this host has too many calls in hand; slow down");
    }
    return null;
  }

  private Slot slot(int shard) {
    Slot slot = slots[shard];
    if (slot == null) {
      slot = new Slot(site, lanes[Store.groupOf(shard, lanes.length)], shard, landlord);
      slots[shard] = slot;
    }
    return slot;
  }

  private @Nullable Tenancy serving(int shard) {
    return slots[shard] instanceof Slot slot ? slot.serving() : null;
  }

  /** Evicts from each shard in turn until the resting actors fit their budget. */
  private void makeRoom() {
    for (int misses = 0; site.resting().exceeded() && misses < Limits.SHARDS; ) {
      evictionHand = (evictionHand + 1) % Limits.SHARDS;
      misses =
          serving(evictionHand) instanceof Tenancy tenancy && tenancy.evictOne() ? 0 : misses + 1;
    }
  }

  private void tidy() {
    site.loop().scheduleMs(TIDY_EVERY_MS, this::tidy);
    makeRoom();
    for (int i = 0; i < SHARDS_A_TIDY; i++) {
      tidyHand = (tidyHand + 1) % Limits.SHARDS;
      if (serving(tidyHand) instanceof Tenancy tenancy) {
        tenancy.evictIdle(settings.idleS());
      }
    }
  }

  private void clusterChanged() {
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      if (serving(shard) instanceof Tenancy tenancy) {
        tenancy.followOwners();
        tenancy.departIfLeaving(departureTurns);
      }
    }
  }

  private final class Landlord implements Slot.Landlord {
    @Override
    public Tenancy open(Shard shard, List<Outbox.Sender> senders) {
      Tenancy tenancy = new Tenancy(shard, catalog, caller, senders);
      tenancy.departIfLeaving(departureTurns);
      return tenancy;
    }

    @Override
    public void closed() {
      if (!orphansPending) {
        orphansPending = true;
        site.loop()
            .execute(
                () -> {
                  orphansPending = false;
                  ownAttempts.cutOrphans();
                  forwardedAttempts.cutOrphans();
                });
      }
    }
  }
}
