package dev.tern.core.standby;

import dev.tern.core.directory.Standby;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyHeader.Role;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.ShippingProgress;
import dev.tern.core.store.ShippingProgress.State;
import java.util.ArrayDeque;
import java.util.function.Consumer;

/**
 * Ships one group's log for as long as one replica leads it, under one term. Make another when the
 * topology names a later term.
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
  private static final int LATE_MS = 500;

  /** Well below the lag for which the holders would be excused again. */
  private static final int CAUGHT_UP_MS = 1500;

  /** So that a standby which is late now and then does not stall the gate each time. */
  private static final int SPARE_LINGERS_MS = 5000;

  private record Poll(long dueMs, Consumer<ShippingProgress> answer) {}

  private final Loop loop;
  private final int group;
  private final Standby plan;
  private final ShippedLog log;
  private final StandbyLink link;
  private final HolderFeed standby;
  private final HolderFeed spare;
  private final LagGauge lag;
  private final long endAtStart;
  private final ArrayDeque<Poll> polls = new ArrayDeque<>();
  private LogVector stored;
  private long spareUntilMs = Long.MIN_VALUE;
  private boolean caughtUp;
  private boolean gated;
  private boolean filling;
  private boolean standbyEmpty;
  private boolean diverged;
  private boolean gathering;
  private boolean closed;

  /** Starts shipping, unless the plan names no standby. */
  public Shipper(Loop loop, int group, Standby plan, ShippedLog log, StandbyLink link) {
    this.loop = loop;
    this.group = group;
    this.plan = plan;
    this.log = log;
    this.link = link;
    this.stored = LogVector.startOf(plan.term());
    this.standby = new HolderFeed(loop, log, this::ship, this::standbyCounts, this::advanced);
    this.spare =
        new HolderFeed(loop, log, this::keep, it -> counts(it, Role.SPARE), this::advanced);
    this.endAtStart = log.end();
    this.lag = new LagGauge(loop);
    loop.execute(this::tick);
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

  /** Serves {@link dev.tern.core.store.Shipping#progress}. It may answer in this turn. */
  public void progress(LogVector known, Consumer<ShippingProgress> answer) {
    if (known.term() == plan.term()) {
      stored = stored.merge(known);
    }
    boolean news =
        known.term() < plan.term()
            || (known.term() == plan.term() && known.position(group) < stored.position(group));
    if (news || closed) {
      answer.accept(progress());
    } else {
      polls.add(new Poll(loop.millis() + LONGEST_POLL_MS - TICK_MS, answer));
    }
  }

  public ShippingProgress progress() {
    if (plan.region() == 0) {
      return new ShippingProgress(State.OFF, stored, 0, 0);
    }
    long lagMs = lag.read(log.end(), stored.position(group));
    return new ShippingProgress(state(), stored, lagMs, standby.lagMs());
  }

  /** The standby needs the log beyond this position, or 0 if it has not said. */
  public long neededAfter() {
    return standby.held().position();
  }

  public void close() {
    closed = true;
    answerPolls(Long.MAX_VALUE);
  }

  private State state() {
    if (diverged) {
      return State.DIVERGED;
    }
    if (holderWentBack() || (needsFill() && !mayFill())) {
      return State.BROKEN;
    }
    if (!caughtUp && !gated()) {
      return State.FILLING;
    }
    return loop.millis() < spareUntilMs ? State.TO_SPARE : State.TO_STANDBY;
  }

  /** Whether hosts wait for this term's holders. It begins once all groups have caught up. */
  private boolean gated() {
    gated = gated || log.vectorTerm() >= plan.term();
    return gated;
  }

  /** The two may then have a gap between them, so nothing more is stored under this term. */
  private boolean holderWentBack() {
    return standby.wentBack() || spare.wentBack();
  }

  private boolean needsFill() {
    return standbyEmpty || standby.outOfLog();
  }

  /** A snapshot shows entries whose needs may not be held, so it must precede the term's first. */
  private boolean mayFill() {
    return !gated() && !standby.known();
  }

  private void tick() {
    if (!closed) {
      pump();
      answerPolls(loop.millis());
      loop.scheduleMs(TICK_MS, this::tick);
    }
  }

  private void pump() {
    if (closed || diverged || plan.region() == 0) {
      return;
    }
    if (needsFill() && mayFill() && !filling) {
      filling = true;
      log.fill(plan.region(), plan.term(), this::filled);
    }
    if (!filling) {
      standby.feed();
      standby.beat(BEAT_MS);
    }
    boolean late = standby.lagMs() > LATE_MS;
    long held = stored.position(group);
    caughtUp |= lag.read(log.end(), held) < CAUGHT_UP_MS && held >= endAtStart && standby.known();
    if (plan.spare() != 0) {
      if (late && (standby.known() || gated())) {
        spareUntilMs = loop.millis() + SPARE_LINGERS_MS;
      }
      if (loop.millis() < spareUntilMs) {
        spare.feed();
      }
      spare.beat(BEAT_MS);
    }
  }

  private void filled() {
    filling = false;
    standbyEmpty = false;
  }

  /** A standby takes a term only once the log is seen to follow on. Until then it can be filled. */
  private void ship(LogSpan span, Consumer<Result<StandbyReply>> done) {
    // An entry's needs in its own group are met by the order of the log, and must not hold it.
    StandbyRequest ship =
        new StandbyRequest.Ship(stored.raised(group, span.through().position()), span);
    if (standby.known()) {
      link.request(plan.region(), group, ship, done);
      return;
    }
    link.request(
        plan.region(),
        group,
        new StandbyRequest.Ask(),
        result -> {
          if (result instanceof Result.Ok<StandbyReply> ok && resumable(ok.value().header())) {
            link.request(plan.region(), group, ship, done);
          } else {
            done.accept(result);
          }
        });
  }

  private boolean resumable(StandbyHeader header) {
    long end = header.through().position();
    return !closed
        && header.role() == Role.STANDBY
        && header.term() < plan.term()
        && log.mayHold(header.through())
        && (end == log.end() || log.read(end, 1) != null);
  }

  private void keep(LogSpan span, Consumer<Result<StandbyReply>> done) {
    link.request(
        plan.spare(), group, new StandbyRequest.Keep(plan.term(), standby.held(), span), done);
  }

  private boolean standbyCounts(StandbyHeader header) {
    standbyEmpty =
        !header.sealed()
            && (header.term() < plan.term()
                || (header.term() == plan.term() && header.role() != Role.STANDBY));
    return counts(header, Role.STANDBY);
  }

  private boolean counts(StandbyHeader header, Role role) {
    if (closed || header.sealed() || header.role() != role || header.term() != plan.term()) {
      return false;
    }
    diverged |= !log.mayHold(header.through());
    return !diverged;
  }

  private void advanced() {
    long held = Math.max(standby.held().position(), spare.held().position());
    if (held > stored.position(group) && !holderWentBack()) {
      stored = stored.raised(group, held);
      answerPolls(Long.MAX_VALUE);
    }
  }

  private void answerPolls(long dueByMs) {
    ShippingProgress progress = progress();
    for (int left = polls.size(); left > 0 && polls.element().dueMs() <= dueByMs; left--) {
      polls.remove().answer().accept(progress);
    }
  }
}
