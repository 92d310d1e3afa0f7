package dev.tern.core.standby;

import dev.tern.core.directory.Standby;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyHeader.Role;
import dev.tern.core.store.DiskRoom;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.core.store.ShippingProgress.State;
import dev.tern.core.store.ShippingProgress.Successor;
import dev.tern.core.store.StoredNotice;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Ships one group's log for as long as one replica leads it, under one revision of the plan. Make
 * another when the topology names a later one.
 *
 * <p>While the standby is late, the spare is sent all that follows what the standby is known to
 * hold. That needs nobody's consent, since every promotion asks both.
 */
public final class Shipper {
  /** How often an idle holder is asked how it stands. */
  static final int BEAT_MS = 1000;

  private static final int GATHER_MS = 10;
  private static final int TICK_MS = 125;
  private static final int LONGEST_POLL_MS = 250;

  /** Above the longest round trip between regions, with a commit. */
  static final int LATE_MS = 500;

  /** The spare holds all that the standby lacks, and a promotion has to carry that over. */
  static final long OVERDUE_MS = 10 * 60_000;

  /** So that a standby which is late now and then does not stall the gate each time. */
  private static final int SPARE_LINGERS_MS = 5000;

  /**
   * A spare gets one part in so many of its window until it is ahead of the standby. After a burst
   * of writes both are late alike, and to send each all would only make them later.
   */
  private static final int TRAILING_SPARE_PARTS = 4;

  private final Loop loop;
  private final int group;
  private final Standby plan;
  private final ShippedLog log;
  private final StandbyLink link;
  private final ColdStartHold hold;
  private final StandbyFeed copy;
  private final @Nullable GroupSuccession succession;
  private final HolderFeed standby;
  private final HolderFeed spare;
  private final LagGauge lag;
  private final StoredNotices notices;
  private final long endAtStart;
  private final ProgressPolls polls = new ProgressPolls(this::progress);
  private Consumer<LogVector> onStored = _ -> {};
  private LogVector stored;
  private long lateUntilMs = Long.MIN_VALUE;
  private long spareUntilMs = Long.MIN_VALUE;
  private boolean caughtUp;
  private boolean gated;

  /** How much the spare has been told that the standby holds. */
  private long spareBase;

  private boolean relaying;
  private boolean foundGap;
  private boolean sealed;
  private boolean outrun;
  private boolean diverged;
  private boolean forked;
  private boolean gathering;
  private boolean closed;

  /** Starts shipping, unless the plan names no standby. */
  public Shipper(Loop loop, int group, Standby plan, ShippedLog log, StandbyLink link) {
    this.loop = loop;
    this.group = group;
    this.plan = plan;
    this.log = log;
    this.link = link;
    this.stored = plan.start();
    ShippedGroup shipped = new ShippedGroup(loop, group, plan, log, link);
    this.hold = new ColdStartHold(shipped, () -> stored);
    this.copy = feedOf(shipped, plan.region());
    this.standby = copy.entries();
    this.succession =
        plan.successor() == 0
            ? null
            : new GroupSuccession(
                shipped,
                plan.successor() == plan.region() ? copy : feedOf(shipped, plan.successor()));
    this.spare =
        new HolderFeed(
            loop, log, hold, null, this::keep, it -> counts(it, Role.SPARE), this::advanced);
    this.endAtStart = log.end();
    this.lag = new LagGauge(loop);
    this.notices = new StoredNotices(loop, this::hurryOn);
    loop.execute(this::tick);
  }

  private StandbyFeed feedOf(ShippedGroup shipped, int holder) {
    return new StandbyFeed(
        shipped, holder, hold, () -> stored, it -> counts(it, Role.STANDBY), this::advanced);
  }

  /** Says that the log has grown. */
  public void grew() {
    if (!gathering && plan.region() != 0) {
      gathering = true;
      loop.scheduleMs(
          GATHER_MS,
          () -> {
            gathering = false;
            pump();
          });
    }
  }

  /** Serves {@link Shipping#hurry}. */
  public void hurry(StoredNotice notice) {
    if (notice.term() == plan.term() && succession == null) {
      notices.add(notice);
    }
  }

  /** Sets the way to the {@link Shipping#GATHERER}'s {@link #learn}. What takes it may be lost. */
  public void onStored(Consumer<LogVector> listener) {
    onStored = listener;
  }

  /** Takes another's word of what is stored. That says nothing of any term but its own. */
  public void learn(LogVector known) {
    if (known.term() == plan.term() && !stored.covers(known)) {
      stored = stored.merge(known);
      polls.answer(stored, Long.MIN_VALUE);
    }
  }

  /** Serves {@link Shipping#progress}. It may answer in this turn. */
  public void progress(LogVector known, Consumer<ShippingProgress> answer) {
    answerOnce(known, it -> it.position(group) > known.position(group), answer);
  }

  /** Serves {@link Shipping#await}. It may answer in this turn. */
  public void await(LogVector known, LogVector needs, Consumer<ShippingProgress> answer) {
    answerOnce(known, it -> it.reaches(needs), answer);
  }

  private void answerOnce(
      LogVector known, Predicate<LogVector> met, Consumer<ShippingProgress> answer) {
    learn(known);
    Predicate<LogVector> isNews =
        known.term() == plan.term() ? met : _ -> known.term() < plan.term();
    if (closed || isNews.test(stored)) {
      answer.accept(progress());
    } else {
      polls.add(loop.millis() + LONGEST_POLL_MS - TICK_MS, isNews, answer);
    }
  }

  public ShippingProgress progress() {
    if (plan.region() == 0) {
      return new ShippingProgress(
          State.OFF,
          stored,
          0,
          0,
          plan.revision(),
          false,
          false,
          Successor.BEHIND,
          Map.of(),
          false);
    }
    // A group with no leader, which keeps the hold on, is no reason to give the holders up.
    long lagMs = hold.holds() ? 0 : lag.read(log.end(), stored.position(group));
    return new ShippingProgress(
        state(),
        stored,
        lagMs,
        standby.lagMs(),
        plan.revision(),
        (standby.known() || (plan.hasSpare() && spare.known()))
            && !diverged
            && !sealed
            && !holderWentBack(),
        spare.known(),
        succession == null ? Successor.BEHIND : succession.state(),
        rooms(),
        standby.isTakingRun());
  }

  private Map<Integer, DiskRoom> rooms() {
    Map<Integer, DiskRoom> rooms = new TreeMap<>();
    IntStream.of(plan.region(), plan.spare(), plan.successor())
        .filter(it -> it != 0)
        .forEach(it -> rooms.put(it, link.roomAt(it, group)));
    return rooms;
  }

  /**
   * The holders need the log beyond this position, or 0 if one has not said.
   *
   * @param byFill how far a fill that is under way has taken the log, or 0
   */
  public long neededAfter(long byFill) {
    long held = standby.held().position();
    return succession == null
        ? Math.max(held, byFill)
        : Math.min(held, Math.max(succession.held(), byFill));
  }

  public void close() {
    closed = true;
    copy.close();
    polls.answer(stored, Long.MAX_VALUE);
  }

  private State state() {
    if (diverged) {
      return State.DIVERGED;
    }
    if (holderWentBack() || (copy.empty() && (gated() || standby.known()))) {
      return State.BROKEN;
    }
    if (forked) {
      return State.FORKED;
    }
    if (outrun) {
      return State.OUTRUN;
    }
    if (!caughtUp && !gated()) {
      return State.FILLING;
    }
    return loop.millis() < lateUntilMs || !copy.hasCaughtUp() ? State.TO_SPARE : State.TO_STANDBY;
  }

  /** Whether hosts wait for this term's holders. It begins once all groups have caught up. */
  private boolean gated() {
    gated = gated || log.vector().term() >= plan.term();
    return gated;
  }

  /** The two may then have a gap between them, so nothing more is stored under this term. */
  private boolean holderWentBack() {
    return standby.wentBack()
        || spare.wentBack()
        || foundGap
        || (succession != null && succession.foundGap());
  }

  /** One that is silent is judged only once it is overdue, since that reads an old entry. */
  private boolean isOutrun() {
    if (standby.outOfLog() && (!plan.hasSpare() || spare.known()) && !spareHoldsMore()) {
      return true;
    }
    long held = Math.max(standby.held().position(), spareBase);
    return sealed
        || (standby.silentMs() > OVERDUE_MS
            && held > 0
            && held < log.end()
            && log.read(held, 1) == null);
  }

  /**
   * Not if the standby is only catching up, nor if both are slow alike. That is likely to come of a
   * link or a disk which they share, and twice the bytes would make it worse.
   */
  private boolean spareWouldHelp() {
    long nowMs = loop.millis();
    long standbyMs = standby.answers().presentMs(nowMs);
    return !spare.isAway()
        && (standby.isAway()
            || standbyMs > Math.max(LATE_MS / 2, 2 * spare.answers().slowestMs(nowMs))
            || (spareHoldsMore() && standby.lagMs() > 2 * spare.lagMs()));
  }

  private boolean spareHoldsMore() {
    return spare.held().position() > standby.held().position();
  }

  private void tick() {
    if (!closed) {
      LogVector all = stored.merge(log.vector());
      forked = all.forked() && all.term() == plan.term();
      pump();
      polls.answer(stored, loop.millis());
      loop.scheduleMs(TICK_MS, this::tick);
    }
  }

  private void pump() {
    if (closed || diverged || plan.region() == 0) {
      return;
    }
    // A snapshot shows entries whose needs may not be held, so it must precede the term's first.
    copy.pump(!gated());
    passOnNotices();
    boolean late = standby.lagMs() > LATE_MS || link.roomAt(plan.region(), group) == DiskRoom.SHORT;
    long held = stored.position(group);
    caughtUp |=
        lag.read(log.end(), held) < StandbyFeed.CAUGHT_UP_MS
            && held >= endAtStart
            && standby.known();
    if (late && (standby.known() || gated())) {
      lateUntilMs = loop.millis() + SPARE_LINGERS_MS;
      spareUntilMs = spareWouldHelp() ? lateUntilMs : spareUntilMs;
    }
    if (plan.spare() != 0) {
      if (plan.hasSpare()
          && loop.millis() < spareUntilMs
          && link.roomAt(plan.spare(), group) != DiskRoom.SHORT) {
        spare.feed(log.windowBytes() / (spareHoldsMore() ? 1 : TRAILING_SPARE_PARTS));
      }
      spare.beat(BEAT_MS);
      relay();
    }
    outrun = isOutrun();
    if (succession != null) {
      succession.pump(outrun && (sealed || standby.outOfLog()));
    }
  }

  /** No span leaves before its turn for notices whose entries are on their way. */
  private void hurryOn() {
    if (notices.anyBeyond(standby.sentThrough())) {
      pump();
    } else if (!closed && !diverged) {
      passOnNotices();
    }
  }

  /** Only where the standby's answer would count here, for the receiver cannot judge that. */
  private void passOnNotices() {
    List<StoredNotice> due = notices.takeThrough(standby.sentThrough());
    if (!due.isEmpty()
        && standby.known()
        && !holderWentBack()
        && log.vector().revision() <= plan.revision()) {
      link.passOn(plan.region(), group, due);
    }
  }

  /** What the log no longer has, the standby is given from the spare. */
  private void relay() {
    if (relaying || !standby.stuck() || !spareHoldsMore()) {
      return;
    }
    relaying = true;
    link.request(
        plan.spare(),
        group,
        new StandbyRequest.ReadTail(standby.held().position()),
        result -> {
          relaying = false;
          if (result instanceof Result.Ok<StandbyReply>(StandbyReply it)
              && counts(it.header(), Role.SPARE)) {
            foundGap |= it.tail().after() > standby.held().position();
            standby.relay(it.tail());
          }
        });
  }

  private void keep(LogSpan span, Consumer<Result<StandbyReply>> done) {
    link.request(
        plan.spare(), group, new StandbyRequest.Keep(plan.term(), standby.held(), span), done);
  }

  private boolean counts(StandbyHeader header, Role role) {
    sealed |= header.sealed();
    if (closed || header.sealed() || header.role() != role || header.term() != plan.term()) {
      return false;
    }
    spareBase = role == Role.SPARE ? header.settled() : spareBase;
    LogPoint end = header.through();
    // A page that was relayed from the spare may end with no stamp.
    diverged |= end.stamp() == 0 ? end.position() > log.end() : !log.mayHold(end);
    return !diverged;
  }

  private void advanced() {
    LogPoint furthest = spareHoldsMore() ? spare.held() : standby.held();
    long held = furthest.position();
    if (held <= stored.position(group) || holderWentBack()) {
      return;
    }
    LogVector vector = log.vector();
    if (vector.revision() > plan.revision()) {
      return; // A promotion may rest on a holder that this plan does not name.
    }
    held = succession == null ? held : succession.storedOf(held, vector);
    if (held > stored.position(group)) {
      stored = stored.raised(group, held, furthest.history());
      polls.answer(stored, Long.MIN_VALUE);
      if (group != Shipping.GATHERER) {
        onStored.accept(stored);
      }
    }
  }
}
