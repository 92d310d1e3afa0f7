package dev.tern.core.standby;

import dev.tern.core.Check;
import dev.tern.core.standby.StandbyHeader.Role;
import dev.tern.core.standby.StandbyHeader.Staged;
import dev.tern.core.store.LogVector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What each request does to the copy that a standby or a spare keeps of one store group, over the
 * rows of a replica or of the simulator. Logs are replayed through it, so a change of its rules
 * needs a new kind of request.
 *
 * <p>An entry is applied only once all that it needs is held too, in whichever group. Needs are
 * whole cuts, so what is applied is part of the cut that any promotion will find. The pieces of a
 * {@link PrunedRun} are staged beyond what is held, where nothing reads them, until it is whole.
 */
public record StandbyGroup(Rows rows) {
  /**
   * A promotion raises every epoch by this, so that a client's receipts, cursors and routes from
   * the lost tail are older than any of the new site.
   */
  public static final int EPOCHS_SKIPPED = 1 << 14;

  private static final int PAGE_BYTES = 4 << 20;

  /** One request applies no more of what was held, so that it takes bounded time and memory. */
  private static final int MAX_APPLIED_BYTES = 16 << 20;

  /**
   * One group's durable state, which a request changes atomically. Within a request the header is
   * read once, and no entry is read that was held or released in it.
   */
  public interface Rows {
    /** How many groups the region's store was founded with. */
    int foundingGroups();

    StandbyHeader header();

    void put(StandbyHeader header);

    void hold(ShippedEntry entry);

    /** The first entry held or staged beyond a position. */
    @Nullable ShippedEntry heldAfter(long position);

    /** Drops the entries held beyond one position, and through another. */
    void release(long after, long through);

    /** Does to the shards what the entry did in the region's own store. */
    void apply(ShippedEntry entry);

    /** Drops every held or staged entry, and all of every shard. */
    void clear();

    /**
     * Ends the epoch of each of the group's shards, fenced or not, raises it by {@link
     * #EPOCHS_SKIPPED}, forgets its assignment, and takes a new cold start's id.
     *
     * @param groups how many the promoted store has
     */
    void takeOver(int groups);
  }

  public StandbyReply apply(StandbyRequest request) {
    StandbyHeader was = rows.header();
    boolean promoting = was.sealed() && was.role() == Role.STANDBY;
    StandbyHeader next =
        switch (request) {
          case StandbyRequest.Ask _, StandbyRequest.ReadTail _ -> was;
          case StandbyRequest.Ship it -> ship(was, it);
          case StandbyRequest.Piece it -> stage(was, it);
          case StandbyRequest.Keep it -> keep(was, it);
          case StandbyRequest.AddLeftover it -> addLeftover(was, it);
          case StandbyRequest.Seal _ -> was.as(was.role(), true, was.term());
          case StandbyRequest.AddTail it -> promoting ? append(was, it.span(), null) : was;
          case StandbyRequest.TakeOver it -> promoting ? takeOver(was, it.ends()) : was;
        };
    if (!next.equals(was)) {
      rows.put(next);
    }
    return new StandbyReply(
        next,
        request instanceof StandbyRequest.ReadTail(long after)
            ? tail(next, Math.max(after, next.settled()))
            : LogSpan.emptyAt(next.through()));
  }

  /**
   * Empties the group for a snapshot, unless it returns false. A standby is never emptied in a term
   * in which it has served, since a promotion may rest on it.
   */
  public boolean beginFill(long term) {
    StandbyHeader was = rows.header();
    if (was.sealed() || term < was.term() || (term == was.term() && was.role() != Role.EMPTY)) {
      return false;
    }
    rows.clear();
    rows.put(StandbyHeader.EMPTY.as(Role.EMPTY, false, term));
    return true;
  }

  /**
   * Makes a promoted store's own of a group that was not in the cut. It has no shard, but the old
   * site may have shipped it, and may still try.
   */
  public void adopt() {
    StandbyHeader was = rows.header();
    if (was.role() != Role.PROMOTED) {
      rows.clear();
      rows.takeOver(0);
      rows.put(StandbyHeader.EMPTY.as(Role.PROMOTED, true, was.term()));
    }
  }

  /** Whether a fill has begun under this term and not ended. The store tells two such apart. */
  public boolean filling(long term) {
    StandbyHeader header = rows.header();
    return !header.sealed() && header.role() == Role.EMPTY && header.term() == term;
  }

  /** Says that the shards now are as the region's were at a point of its log. */
  public void endFill(long term, LogPoint point) {
    if (filling(term)) {
      rows.put(new StandbyHeader(Role.STANDBY, false, term, point, point.position()));
    }
  }

  /**
   * What a group holds once it has logged a request, which needs neither its rows nor the span's
   * entries. More may be settled by then than this says.
   */
  public static StandbyHeader afterLogging(StandbyHeader was, StandbyRequest.Ship ship) {
    if (!takes(was, ship)) {
      return was;
    }
    StandbyHeader next = was.as(Role.STANDBY, false, ship.stored().term());
    return extendsHeld(was, ship.span()) ? next.at(ship.span().through(), was.settled()) : next;
  }

  /** The same for a piece. It is taken only if it is the very next, or begins another run. */
  public static StandbyHeader afterLogging(StandbyHeader was, StandbyRequest.Piece piece) {
    LogSpan span = piece.span();
    boolean ofStaged = was.staged() instanceof Staged it && it.run() == piece.run();
    boolean follows =
        ofStaged
            ? span.after() == was.lastKept()
            : piece.first() && span.after() == was.through().position();
    if (!follows || was.sealed() || was.role() != Role.STANDBY || piece.term() != was.term()) {
      return was;
    }
    return piece.last()
        ? was.at(span.through(), was.settled())
        : was.staging(new Staged(piece.run(), span.through().position()));
  }

  private StandbyHeader stage(StandbyHeader was, StandbyRequest.Piece piece) {
    StandbyHeader next = afterLogging(was, piece);
    if (!next.equals(was)) {
      release(piece.span().after(), was.lastKept());
      piece.span().entries().forEach(rows::hold);
    }
    return next;
  }

  private static boolean takes(StandbyHeader was, StandbyRequest.Ship ship) {
    return !was.sealed() && was.role() == Role.STANDBY && ship.stored().term() >= was.term();
  }

  private static boolean extendsHeld(StandbyHeader was, LogSpan span) {
    long end = was.through().position();
    return span.after() <= end && span.through().position() > end;
  }

  private StandbyHeader ship(StandbyHeader was, StandbyRequest.Ship ship) {
    if (!takes(was, ship)) {
      return was;
    }
    LogVector stored = ship.stored();
    StandbyHeader next =
        append(applyHeld(was.as(Role.STANDBY, false, stored.term()), stored), ship.span(), stored);
    Check.that(
        next.at(next.through(), was.settled()).equals(afterLogging(was, ship)),
        "a standby holds other than it has answered");
    return next;
  }

  private StandbyHeader keep(StandbyHeader was, StandbyRequest.Keep keep) {
    if (was.sealed() || keep.term() < was.term()) {
      return was;
    }
    StandbyHeader next = was;
    if (keep.term() > was.term()) {
      // What it holds may follow on from another standby.
      rows.clear();
      next = StandbyHeader.EMPTY.as(Role.SPARE, false, keep.term());
    }
    long base = keep.base().position();
    long end = next.through().position();
    if (base > next.settled()) {
      release(next.settled(), Math.min(base, end));
      next = next.at(base > end ? keep.base() : next.through(), base);
    }
    return append(next, keep.span(), null);
  }

  private StandbyHeader addLeftover(StandbyHeader was, StandbyRequest.AddLeftover left) {
    if (was.sealed()
        || was.role() != Role.STANDBY
        || left.span().after() != was.through().position()) {
      return was;
    }
    return append(was, left.span(), null).as(Role.STANDBY, left.seals(), was.term());
  }

  /** Takes a span that leaves no gap. What is {@code stored} with all its needs is never held. */
  private StandbyHeader append(StandbyHeader was, LogSpan span, @Nullable LogVector stored) {
    if (!extendsHeld(was, span)) {
      return was;
    }
    long end = was.through().position();
    release(end, was.lastKept());
    long settled = was.settled();
    boolean holding = stored == null || settled < end;
    for (ShippedEntry entry : span.entries()) {
      if (entry.position() <= end) {
        continue;
      }
      holding |= stored != null && !meets(stored, entry);
      if (holding) {
        rows.hold(entry);
      } else {
        rows.apply(entry);
        settled = entry.position();
      }
    }
    return was.at(span.through(), holding ? settled : span.through().position());
  }

  private StandbyHeader applyHeld(StandbyHeader was, LogVector stored) {
    long settled = was.settled();
    long bytes = 0;
    LogVector lastNeeds = LogVector.NONE;
    while (settled < was.through().position()) {
      ShippedEntry entry = heldAfter(was, settled);
      if (bytes >= MAX_APPLIED_BYTES && (entry == null || !mayBePrunedWith(entry, lastNeeds))) {
        break;
      }
      if (entry == null) {
        settled = was.through().position();
      } else if (meets(stored, entry)) {
        rows.apply(entry);
        settled = entry.position();
        bytes += entry.bytes().length;
        lastNeeds = entry.needs();
      } else {
        break;
      }
    }
    release(was.settled(), settled);
    return was.at(was.through(), settled);
  }

  private StandbyHeader takeOver(StandbyHeader was, LogVector ends) {
    StandbyHeader next = applyHeld(was, ends);
    if (heldAfter(next, next.settled()) instanceof ShippedEntry it && meets(ends, it)) {
      return next;
    }
    release(next.settled(), next.lastKept());
    rows.takeOver(ends.foundedWith(rows.foundingGroups()).size());
    return next.staging(null).as(Role.PROMOTED, true, next.term());
  }

  /** The first entry beyond a position, unless it is only staged. */
  private @Nullable ShippedEntry heldAfter(StandbyHeader header, long position) {
    ShippedEntry entry = rows.heldAfter(position);
    return entry == null || entry.position() > header.through().position() ? null : entry;
  }

  /** The rows within a {@link PrunedSpan} may never have been. Disk format 7 had no such span. */
  private boolean mayBePrunedWith(ShippedEntry entry, LogVector lastNeeds) {
    return lastNeeds.term() != 0
        && entry.needs().equals(lastNeeds.foundedWith(rows.foundingGroups()));
  }

  private boolean meets(LogVector stored, ShippedEntry entry) {
    int groups = rows.foundingGroups();
    return stored.foundedWith(groups).covers(entry.needs().foundedWith(groups));
  }

  private void release(long after, long through) {
    if (through > after) {
      rows.release(after, through);
    }
  }

  private LogSpan tail(StandbyHeader header, long after) {
    List<ShippedEntry> entries = new ArrayList<>();
    long last = after;
    long bytes = 0;
    while (heldAfter(header, last) instanceof ShippedEntry entry) {
      bytes += entry.bytes().length;
      if (bytes > PAGE_BYTES && !entries.isEmpty()) {
        return new LogSpan(after, new LogPoint(last, 0), entries).in(header.through().history());
      }
      entries.add(entry);
      last = entry.position();
    }
    return new LogSpan(after, header.through(), entries);
  }
}
