package dev.tern.bench.check;

import dev.tern.bench.check.Findings.Count;
import dev.tern.bench.check.Observation.Accepted;
import dev.tern.bench.check.Observation.Confirmed;
import dev.tern.bench.check.Observation.Declined;
import dev.tern.bench.check.Observation.Doubted;
import dev.tern.bench.check.Observation.Outcome;
import dev.tern.bench.check.Observation.Read;
import dev.tern.bench.check.Observation.ReadBack;
import dev.tern.bench.check.Observation.Saved;
import dev.tern.bench.check.Observation.View;
import dev.tern.bench.check.Observation.Wrong;
import java.util.ArrayDeque;
import java.util.BitSet;

/**
 * Checks every {@code stride}th actor, on one thread. Time is an argument, and only frees memory.
 */
final class CheckerWorker {
  /** How long a view waits for the answers to the updates in it, which other lanes may hold. */
  private static final long VIEW_WAIT_MS = 1000;

  private final CheckContext court;
  private final int stride;
  private final ConfirmedOrder[] orders;
  private final CopyHistories[] copies;
  private final BitSet written = new BitSet();
  private final Digest digest;
  private final ArrayDeque<Waiting> views = new ArrayDeque<>();

  private record Waiting(View view, Submissions submissions, long dueMs) {}

  CheckerWorker(CheckedActors subjects, int stride, long horizonMs, boolean seesAll) {
    this.court = new CheckContext(subjects, horizonMs, seesAll, new Findings());
    this.stride = stride;
    this.digest = new Digest(subjects.count());
    this.orders = new ConfirmedOrder[subjects.count() / stride + 1];
    this.copies = new CopyHistories[orders.length];
  }

  void examine(Observation observation, long nowMs) {
    court.count(Count.OBSERVATIONS);
    switch (observation) {
      case Outcome it -> end(it, nowMs);
      case Accepted it -> copies(it.actor()).accept();
      case Read it -> read(it, nowMs);
      case View it -> view(it, nowMs);
      case ReadBack it -> readBack(it, nowMs);
      case Wrong it -> court.violate(it.rule(), it.actor(), it.problem());
    }
    verifyViews(nowMs, nowMs);
  }

  /** The actors that were sent a write. */
  BitSet written() {
    return written;
  }

  Digest digest() {
    return digest;
  }

  Findings findings() {
    return court.findings();
  }

  /** Passes the judgements that must wait until all has been heard. */
  void close(long nowMs) {
    verifyViews(Long.MAX_VALUE, nowMs);
    for (int i = 0; i < orders.length; i++) {
      if (orders[i] != null) {
        orders[i].close();
      }
      if (copies[i] != null) {
        copies[i].close();
      }
    }
  }

  private void end(Outcome outcome, long nowMs) {
    int actor = outcome.actor();
    written.set(actor);
    if (court.subjects().multiInstance(actor)) {
      copies(actor).end(outcome, nowMs);
    }
    switch (outcome) {
      case Confirmed it -> {
        if (it.version() <= it.floor()) {
          court.violate(
              1,
              actor,
              "write "
                  + ConfirmedOrder.hex(it.write().id())
                  + " became version "
                  + it.version()
                  + ", though version "
                  + it.floor()
                  + " was seen before it was sent");
        }
        order(actor, nowMs).confirm(it, nowMs);
        digest.confirm(actor, it.write().id(), it.version(), it.chain());
      }
      case Doubted _, Saved _ -> {
        court.count(Count.DOUBTS);
        order(actor, nowMs).doubt(outcome.write(), outcome instanceof Saved);
        digest.doubt(actor);
      }
      case Declined
              _ -> {} // If it is applied all the same, the order has a gap that nothing explains.
    }
  }

  private void read(Read it, long nowMs) {
    if (it.version() < it.floor()) {
      court.violate(
          1,
          it.actor(),
          "stale read of version "
              + it.version()
              + ", though version "
              + it.floor()
              + " was seen before it was sent");
    }
    if (!pin(it.actor(), it.version(), it.chain(), nowMs)) {
      court.violate(
          court.orderRule(it.actor()),
          it.actor(),
          "fork: a read of version " + it.version() + " shows another order than other answers");
    }
  }

  private void view(View it, long nowMs) {
    long length = it.version() - it.prefix();
    if (length == 0 && it.id() == 0) {
      read(new Read(it.actor(), it.version(), it.chain(), Observation.NO_FLOOR), nowMs);
    } else if (length <= 0 || length > it.place().position()) {
      court.violate(
          2,
          it.actor(),
          "a view of version "
              + it.version()
              + " on prefix "
              + it.prefix()
              + " cannot end at position "
              + it.place().position());
    } else {
      Submissions submissions = copies(it.actor()).behind(it);
      submissions.place(it, nowMs);
      views.add(new Waiting(it, submissions, nowMs + VIEW_WAIT_MS));
    }
  }

  private void verifyViews(long dueMs, long nowMs) {
    while (!views.isEmpty() && views.getFirst().dueMs() <= dueMs) {
      Waiting next = views.removeFirst();
      next.submissions().verify(next.view(), order(next.view().actor(), nowMs), nowMs);
    }
  }

  private void readBack(ReadBack it, long nowMs) {
    int actor = it.actor();
    court.count(Count.READ_BACK);
    verifyViews(Long.MAX_VALUE, nowMs);
    CheckedActors subjects = court.subjects();
    digest.readBack(
        actor, subjects.firstVersion(actor), subjects.firstChain(actor), it.version(), it.chain());
    ConfirmedOrder known = orders[actor / stride];
    long top = known == null ? subjects.firstVersion(actor) : known.top();
    if (it.version() < top) {
      court.violate(
          5,
          actor,
          "lost: it was read back at version "
              + it.version()
              + ", though version "
              + top
              + " was confirmed");
    } else if (!pin(actor, it.version(), it.chain(), nowMs)) {
      court.violate(
          5,
          actor,
          "it was read back at version "
              + it.version()
              + " with other writes, or another order, than were confirmed");
    }
  }

  /** Most actors are only ever read as they were loaded, and those cost no memory. */
  private boolean pin(int actor, long version, long chain, long nowMs) {
    return version == court.subjects().firstVersion(actor)
        ? chain == court.subjects().firstChain(actor)
        : order(actor, nowMs).pin(version, chain, nowMs);
  }

  private ConfirmedOrder order(int actor, long nowMs) {
    if (orders[actor / stride] == null) {
      orders[actor / stride] = new ConfirmedOrder(court, actor, nowMs);
    }
    return orders[actor / stride];
  }

  private CopyHistories copies(int actor) {
    if (copies[actor / stride] == null) {
      copies[actor / stride] = new CopyHistories(court, actor);
    }
    return copies[actor / stride];
  }
}
