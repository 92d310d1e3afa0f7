package dev.tern.core.standby;

import dev.tern.core.port.Result;
import dev.tern.core.standby.StandbyHeader.Role;
import dev.tern.core.store.LogVector;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Fills and feeds a whole copy of a group: the standby's, or its successor's. */
final class StandbyFeed {
  /** Well below the lag for which the holders would be excused again. */
  static final int CAUGHT_UP_MS = 1500;

  private final ShippedGroup group;
  private final int holder;
  private final long term;
  private final Supplier<LogVector> stored;
  private final CatchUpReader catchUp;
  private final HolderFeed entries;
  private final long endAtStart;
  private boolean filling;
  private boolean empty;
  private boolean closed;

  /** {@code counts} says whether an answer is of a holder that is fit to be fed. */
  StandbyFeed(
      ShippedGroup group,
      int holder,
      ColdStartHold hold,
      Supplier<LogVector> stored,
      Predicate<StandbyHeader> counts,
      Runnable advanced) {
    this.group = group;
    this.holder = holder;
    this.term = group.plan().term();
    this.stored = stored;
    this.endAtStart = group.log().end();
    this.catchUp = new CatchUpReader(group, stored, () -> pump(false));
    this.entries =
        new HolderFeed(
            group.loop(),
            group.log(),
            hold,
            new HolderFeed.Runs(catchUp, (piece, done) -> group.request(holder, piece, done)),
            this::ship,
            header -> {
              empty = isEmpty(header);
              return counts.test(header);
            },
            advanced);
  }

  HolderFeed entries() {
    return entries;
  }

  /** Whether it has said that it holds all that the log did when this feed began. */
  boolean hasCaughtUp() {
    return entries.known() && entries.held().position() >= endAtStart;
  }

  /** Whether it has no copy that the log follows on from, as far as it has ever said. */
  boolean empty() {
    return empty;
  }

  void pump(boolean mayFill) {
    if (empty && mayFill && !entries.known() && !filling) {
      filling = true;
      group.log().fill(holder, term, this::filled);
    }
    if (!filling && !closed) {
      entries.feed(group.log().windowBytes());
      entries.beat(Shipper.BEAT_MS);
    }
  }

  void close() {
    closed = true;
    catchUp.close();
  }

  private void filled() {
    filling = false;
    empty = false;
  }

  private boolean isEmpty(StandbyHeader header) {
    return !header.sealed()
        && (header.term() < term || (header.term() == term && header.role() != Role.STANDBY));
  }

  /** A standby takes a term only once the log is seen to follow on. Until then it can be filled. */
  private void ship(LogSpan span, Consumer<Result<StandbyReply>> done) {
    // An entry's needs in its own group are met by the order of the log, and must not hold it.
    LogPoint end = span.through();
    StandbyRequest ship =
        new StandbyRequest.Ship(
            stored.get().raised(group.number(), end.position(), end.history()), span);
    if (entries.known()) {
      group.request(holder, ship, done);
      return;
    }
    group.request(
        holder,
        new StandbyRequest.Ask(),
        result -> {
          if (result instanceof Result.Ok<StandbyReply> ok && resumable(ok.value().header())) {
            group.request(holder, ship, done);
          } else {
            done.accept(result);
          }
        });
  }

  private boolean resumable(StandbyHeader header) {
    ShippedLog log = group.log();
    long end = header.through().position();
    return !closed
        && header.role() == Role.STANDBY
        && header.term() < term
        && log.mayHold(header.through())
        && (end == log.end() || log.read(end, 1) != null);
  }
}
