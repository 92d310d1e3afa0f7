package dev.tern.core.standby;

import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Standby;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.Store;
import dev.tern.core.store.StoredNotice;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A host's second output gate. What would have an effect in another region waits here until the
 * standby or the spare holds all that the host has seen committed, so that no promotion takes back
 * its cause. In a region with no standby nothing ever waits.
 *
 * <p>What waits for too long, or finds no room, is dropped, as it would be in a cut. A {@linkplain
 * #whenSafeAtLast wait that holds no bytes} is not, so a standby that advances ends it at any lag.
 */
public final class StandbyGate {
  /** Longer than it takes to turn to the spare, or else to have the directory excuse both. */
  static final int LONGEST_WAIT_MS = 6000;

  /** By then the spare should have stepped in. */
  private static final int STALLED_AFTER_MS = 1400;

  private static final int ADVANCING_MS = 1500;

  /** For so long a build with no marked method bears with holders that are far behind. */
  static final long SLOWNESS_BORNE_MS = 30_000;

  /** Each that leaves early costs a few messages for each group. */
  private static final int MOST_EARLY = 32;

  private static final int MOST_EARLY_BYTES = 16 << 10;

  /** For so long none leaves early after a receiver had no room for one. */
  private static final int EARLY_PAUSE_MS = 1000;

  private static final int OVERHEAD_BYTES = 128;
  private static final int SWEEP_MS = 500;

  /**
   * A message as it was when it came to the gate, since it may refer to buffers that are reused.
   */
  private record Encoded(Protocol protocol, boolean patient, Output bytes) implements Message {
    @Override
    public void write(Output out) {
      out.writeRaw(bytes.array(), 0, bytes.size());
    }
  }

  private final Loop loop;
  private final Store store;
  private final Routes routes;
  private final GateQueue leaving;
  private final GateQueue surviving;
  private final StoredWatch watch;
  private Standby plan = Standby.NEVER;

  /** Since when every sweep has found an output that had waited for long. */
  private long farBehindSinceMs = Long.MAX_VALUE;

  private Runnable onWornOut = () -> {};
  private final ByteBudget held;
  private long refused;
  private boolean sweeping;
  private int early;
  private long firstTicket;
  private long tickets;
  private long earlyAgainAtMs = Long.MIN_VALUE;

  public StandbyGate(Loop loop, Store store, Routes routes, ByteBudget held) {
    this.held = held;
    this.loop = loop;
    this.store = store;
    this.routes = routes;
    this.leaving = new GateQueue(held, this::isSafe);
    this.surviving = new GateQueue(held, this::survives);
    this.watch = new StoredWatch(loop, store::shipping, this::oldestNeeds, this::release);
    routes.onChange(this::topologyChanged);
  }

  /** What the topology says of this site, for as long as it is the region's. */
  public Standby plan() {
    return plan;
  }

  /** All that this host may have acted on by now. */
  public LogVector seen() {
    return store.shipping() instanceof Shipping it ? it.seen() : LogVector.NONE;
  }

  /** Whether any of that was committed under a term on which a promotion may come to rest. */
  private boolean active() {
    long term = seen().term();
    return term != 0 && term >= plan.term();
  }

  /** Whether no promotion can take this back. */
  public boolean isSafe(LogVector needs) {
    return watch.stored().covers(needs);
  }

  /** Whether, besides, there is a standby to promote. */
  public boolean survives(LogVector needs) {
    return plan.phase() == Standby.Phase.READY && needs.term() <= plan.term() && isSafe(needs);
  }

  /** Whether neither the standby nor the spare seems to take what this host waits for. */
  public boolean stalled() {
    return watch.lackingMs() > STALLED_AFTER_MS;
  }

  /** Whether a holder has lately taken some of what this host has waited for the longest. */
  public boolean advancing() {
    return watch.advancedWithin(ADVANCING_MS);
  }

  /**
   * For how long something may have been kept from the other regions. Once the gate is near to
   * dropping it, that has no bound.
   */
  public long heldMs() {
    return mayDrop() ? Long.MAX_VALUE : waitedMs();
  }

  /** Whether an output that comes now might never leave. Holders that advance can be that slow. */
  public boolean mayDrop() {
    return farBehind() || stalled();
  }

  private boolean farBehind() {
    return waitedMs() > LONGEST_WAIT_MS / 2;
  }

  /** Whether its outputs have been far behind, without a break, for longer than is borne. */
  boolean wornOut() {
    return farBehind() && farBehindSinceMs < loop.millis() - SLOWNESS_BORNE_MS;
  }

  /** Sets who is told, again and again, while it is {@link #wornOut}. */
  void onWornOut(Runnable listener) {
    onWornOut = listener;
  }

  /** How long the oldest output for another region has waited, up to the longest wait; or 0. */
  public long waitedMs() {
    return leaving.waitedMs(loop.millis());
  }

  /** Whether the oldest output has waited longer than a standby takes that keeps up. */
  public boolean isLate() {
    return waitedMs() > Shipper.LATE_MS;
  }

  /** The bytes that wait. Other threads may read it loosely, as they may the next. */
  public long heldBytes() {
    return held.usedBytes();
  }

  /** A running count of the outputs that were dropped. */
  public long dropped() {
    return refused + leaving.dropped() + surviving.dropped();
  }

  /** Runs one of the two, perhaps in this turn: the first once all that is seen by now is safe. */
  public void whenSafe(Runnable output, Runnable ifDropped) {
    if (isSafe(seen())) {
      output.run();
    } else if (!hold(leaving, seen(), 0, output, ifDropped)) {
      ifDropped.run();
    }
  }

  /** Runs an output once its needs {@link #survives survive}, unless it is dropped. */
  public void whenSurvives(LogVector needs, int bytes, Runnable output) {
    if (survives(needs)) {
      output.run();
    } else {
      hold(surviving, needs, bytes, output, () -> {});
    }
  }

  /**
   * As {@link #whenSafe}, but it takes no room and waits for as long as it is wanted. The caller
   * bounds how many it has waiting.
   *
   * @param mustSurvive whether there must be a standby to promote, too
   */
  public void whenSafeAtLast(
      boolean mustSurvive, BooleanSupplier isWanted, Runnable output, Runnable ifDropped) {
    LogVector needs = seen();
    if (mustSurvive ? survives(needs) : isSafe(needs)) {
      output.run();
    } else {
      add(
          mustSurvive ? surviving : leaving,
          new GateQueue.Held(needs, loop.millis(), 0, output, ifDropped, isWanted));
    }
  }

  /** A message for a host of this region, which then needs all that is seen here by now. */
  public Message withNeeds(Message message) {
    return active() ? new NeedsNetwork.WithNeeds(routes.region(), seen(), message) : message;
  }

  /**
   * Whether a region is known not to be this host's. A host that starts has yet to learn its id.
   */
  boolean isAbroad(int region) {
    return region != 0 && routes.region() != 0 && region != routes.region();
  }

  /** As {@link Peer#send}, once all that is seen by now is safe. */
  public boolean send(Peer to, Message message) {
    if (isSafe(seen())) {
      return to.send(message);
    }
    return hold(to, encode(message));
  }

  /**
   * As {@link #send}, for a shard's message that a caller waits for. It may also leave now, and
   * wait in the receiver's {@link EarlyInbox}.
   *
   * @param host where the peer is believed to be. If it is not, the message is only no sooner.
   */
  public boolean sendEarly(Peer to, @Nullable Address host, Message message) {
    if (host == null || !mayLeaveEarly() || !(store.shipping() instanceof Shipping shipping)) {
      return send(to, message);
    }
    Encoded encoded = encode(message);
    if (encoded.bytes().size() > MOST_EARLY_BYTES) {
      return hold(to, encoded);
    }
    LogVector needs = seen();
    firstTicket = tickets == 0 ? loop.random().nextLong() : firstTicket;
    long ticket = firstTicket + tickets++;
    List<Integer> groups = watch.stored().shortOf(needs).stream().boxed().toList();
    Check.that(!groups.isEmpty(), "a message would pass its receiver's inbox unchecked");
    if (held.exceeded()
        || !to.send(new EarlyMessage.Sent(ticket, groups, encoded.bytes().toBytes()))) {
      return hold(to, encoded);
    }
    Runnable release =
        () -> {
          early--;
          to.send(new EarlyMessage.Released(ticket));
        };
    early++;
    Check.that(hold(leaving, needs, 0, release, () -> early--), "a release found no room");
    groups.forEach(
        it -> shipping.hurry(it, new StoredNotice(needs.term(), needs.position(it), host, ticket)));
    return true;
  }

  /**
   * Has a message wait here after all. One of an earlier process is dropped, since this one may not
   * have seen its cause.
   */
  public void takeBack(Peer from, EarlyMessage.Unread it) {
    if (Long.compareUnsigned(it.ticket() - firstTicket, tickets) < 0) {
      earlyAgainAtMs = loop.millis() + EARLY_PAUSE_MS;
      Output bytes = new Output(it.envelope().length).writeRaw(it.envelope());
      send(from, new Encoded(Protocol.SHARD, false, bytes));
    }
  }

  /** Whether what is seen waits for nothing but entries, and for no holder but the standby. */
  private boolean mayLeaveEarly() {
    LogVector needs = seen();
    return !isSafe(needs)
        && early < MOST_EARLY
        && loop.millis() >= earlyAgainAtMs
        && plan.phase() == Standby.Phase.READY
        && plan.successor() == 0
        && needs.term() == watch.stored().term()
        && needs.revision() <= watch.stored().revision()
        && !isLate();
  }

  private static Encoded encode(Message message) {
    Output bytes = new Output(OVERHEAD_BYTES);
    message.write(bytes);
    return new Encoded(message.protocol(), message.patient(), bytes);
  }

  private boolean hold(Peer to, Encoded message) {
    return hold(leaving, seen(), message.bytes().array().length, () -> to.send(message), () -> {});
  }

  private boolean hold(
      GateQueue queue, LogVector needs, int bytes, Runnable output, Runnable ifDropped) {
    // What waits for a standby that there may not be must leave room for the rest.
    if (queue == leaving ? held.exceeded() : held.halfUsed()) {
      refused++;
      return false;
    }
    long nowMs = loop.millis();
    add(
        queue,
        new GateQueue.Held(needs, nowMs, bytes + OVERHEAD_BYTES, output, ifDropped, () -> false));
    return true;
  }

  private void add(GateQueue queue, GateQueue.Held it) {
    queue.add(it);
    watch.want(it.needs());
    if (!sweeping) {
      sweepLater();
    }
  }

  private void topologyChanged() {
    Standby latest = routes.topology().standby(routes.region());
    if (!latest.equals(plan)
        && store.shipping() instanceof Shipping shipping
        && latest.siteTerm() == shipping.siteTerm()) {
      plan = latest;
      watch.begin(latest.start());
      loop.execute(this::release);
    }
  }

  private LogVector oldestNeeds(LogVector latest) {
    return surviving.oldestUnstored(watch.stored(), leaving.oldestUnstored(watch.stored(), latest));
  }

  private void release() {
    leaving.release(loop.millis());
    surviving.release(loop.millis());
  }

  private void sweepLater() {
    sweeping = true;
    loop.scheduleMs(SWEEP_MS, this::sweep);
  }

  private void sweep() {
    sweeping = false;
    release();
    leaving.sweep();
    surviving.sweep();
    farBehindSinceMs = farBehind() ? Math.min(farBehindSinceMs, loop.millis()) : Long.MAX_VALUE;
    if (wornOut()) {
      onWornOut.run();
    }
    if (!(leaving.isEmpty() && surviving.isEmpty()) && !sweeping) {
      sweepLater();
    }
  }
}
