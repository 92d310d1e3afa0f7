package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.guard.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * In a group of three, the leader and its quicker follower are a majority. So the appends of
 * unhurried rounds are held back from the other, and several leave as one, for one sync. They leave
 * at once when a round is late, and whoever answers first is then the quicker.
 *
 * <p>To Raft this is only a slow link. journal/spare-follower.md has the figures.
 */
final class SpareFollower {
  /** Where appends go on to. */
  interface Link {
    void send(Address to, AppendEntriesRequest append, InvokeCallback callback);
  }

  /** A second sync must still fit into what is left of a call's time. */
  static final long LATE_NANOS = 4_500_000;

  /** The spare's own node reads from it, and allows for about this much. */
  static final long LONGEST_HOLD_NANOS = 28_000_000;

  /** If more rounds than this are late, holding would make some calls miss their time. */
  private static final double MOST_LATE_SHARE = 0.15;

  private static final long PAUSE_NANOS = 2_000_000_000;

  private record Held(AppendEntriesRequest append, InvokeCallback callback) {}

  private final Loop loop;
  private final Link link;
  private final List<Held> held = new ArrayList<>();
  private @Nullable Address spare;
  private long heldSinceNanos;
  private int heldBytes;
  private @Nullable Address quicker;
  private LogPosition answered = LogPosition.NONE;
  private Loop.@Nullable Timer late;
  private boolean holding;
  private double lateShare;
  private long pausedUntilNanos;

  SpareFollower(Loop loop, Link link) {
    this.loop = loop;
    this.link = link;
    pausedUntilNanos = loop.nanos();
  }

  /** Says that a round of entries begins, and whether one follower may be left out of it. */
  void roundBegins(boolean mayHold) {
    holding = mayHold && quicker != null && loop.nanos() - pausedUntilNanos >= 0;
    if (!holding) {
      release();
    } else if (late == null) {
      lateShare -= lateShare / 64;
      late = loop.schedule(LATE_NANOS, this::roundIsLate);
    }
  }

  /** Says that no entry waits for a majority. */
  void settled() {
    if (late != null) {
      late.cancel();
      late = null;
    }
  }

  private void roundIsLate() {
    late = null;
    holding = false;
    lateShare += 1.0 / 64;
    if (lateShare > MOST_LATE_SHARE) {
      lateShare = MOST_LATE_SHARE * 3 / 4;
      pausedUntilNanos = loop.nanos() + PAUSE_NANOS;
    }
    release();
  }

  /** Says that a follower has synced the log through an index, for the leader of a term. */
  void answered(Address follower, long term, long index) {
    if (term > answered.term() || (term == answered.term() && index > answered.index())) {
      answered = new LogPosition(term, index);
      quicker = follower;
      if (follower.equals(spare)) {
        release();
      }
    }
  }

  /** Sends an append now or later, but in order with the others to its follower. */
  void submit(Address to, AppendEntriesRequest append, InvokeCallback callback) {
    boolean joins = to.equals(spare) && continues(append);
    if (!joins) {
      boolean holds = holding && !to.equals(quicker) && fits(append, 0);
      if (holds || to.equals(spare)) {
        release();
      }
      if (!holds) {
        link.send(to, append, callback);
        return;
      }
      spare = to;
      heldSinceNanos = loop.nanos();
    }
    held.add(new Held(append, callback));
    heldBytes += append.getData().size();
    releaseIfOld();
  }

  /** Call it now and then, for a log that has stopped growing. */
  void releaseIfOld() {
    if (loop.nanos() - heldSinceNanos >= LONGEST_HOLD_NANOS) {
      release();
    }
  }

  private boolean continues(AppendEntriesRequest append) {
    AppendEntriesRequest last = held.getLast().append();
    return fits(append, heldBytes)
        && append.getTerm() == last.getTerm()
        && append.getPrevLogIndex() == last.getPrevLogIndex() + last.getEntriesCount();
  }

  private static boolean fits(AppendEntriesRequest append, int besideBytes) {
    return append.getEntriesCount() > 0
        && besideBytes + append.getData().size() <= AppendWindow.BODY_BYTES;
  }

  /** Sends what is held as one append, whose answer stands for that of each. */
  void release() {
    if (!(spare instanceof Address to)) {
      return;
    }
    List<Held> parts = List.copyOf(held);
    held.clear();
    heldBytes = 0;
    spare = null;
    AppendEntriesRequest.Builder whole = parts.getFirst().append().toBuilder();
    for (Held part : parts.subList(1, parts.size())) {
      whole
          .addAllEntries(part.append().getEntriesList())
          .setData(whole.getData().concat(part.append().getData()))
          .setCommittedIndex(part.append().getCommittedIndex());
    }
    link.send(
        to,
        whole.build(),
        (result, failure) -> parts.forEach(part -> part.callback().complete(result, failure)));
  }
}
