package dev.tern.bench.check;

import dev.tern.bench.actors.Chain;
import dev.tern.bench.check.Findings.Count;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * One actor's confirmed order, pieced together from answers that come in any order.
 *
 * <p>Each answer pins the chain at one version, and a write pins the version before it too. Two
 * pins that disagree are a fork. Behind the pins a frontier moves up through the versions,
 * replaying claims; each version that it passes must belong to a confirmed write or to one in
 * doubt.
 */
final class ConfirmedOrder {
  private static final long PINNED = 1;
  private static final long WRITTEN = 2;
  private static final long WON = 4;

  /** The rest of a tag holds a claim's round plus one. */
  private static final int ROUND_SHIFT = 3;

  private final CheckContext court;
  private final int actor;
  private final PagedSequence chains = new PagedSequence(0);
  private long frontier;
  private long top;

  /** Where the frontier last met a gap that it could not explain. */
  private long stuckAt = -1;

  private @Nullable ClaimReplay slots;
  private @Nullable InDoubtWrites doubts;

  ConfirmedOrder(CheckContext court, int actor, long nowMs) {
    this.court = court;
    this.actor = actor;
    frontier = court.subjects().firstVersion(actor);
    top = frontier;
    chains.set(0, 0, PINNED, nowMs);
    chains.set(frontier, court.subjects().firstChain(actor), PINNED, nowMs);
  }

  /** The highest version that is known to be confirmed. */
  long top() {
    return top;
  }

  /** Returns false if an earlier answer gave this version another chain. */
  boolean pin(long version, long chain, long nowMs) {
    if (version < 0 || version > top + CheckContext.WILDEST_LEAP) {
      return false;
    }
    if (version <= court.subjects().firstVersion(actor)) {
      return chain == (version == 0 ? 0 : court.subjects().firstChain(actor));
    }
    if (version < chains.start()) {
      court.count(Count.TOO_OLD_TO_VERIFY);
      return true;
    }
    if (chains.tag(version) != 0) {
      return chains.value(version) == chain;
    }
    chains.set(version, chain, PINNED, nowMs);
    top = Math.max(top, version);
    return true;
  }

  void confirm(Observation.Confirmed it, long nowMs) {
    long id = it.write().id();
    long version = it.version();
    if (!pin(version, it.chain(), nowMs)
        || !pin(version - 1, Chain.before(it.chain(), id), nowMs)) {
      court.violate(
          court.orderRule(actor),
          actor,
          "fork: write "
              + hex(id)
              + " was confirmed as version "
              + version
              + " of another order than other answers show");
    } else if (version <= frontier) {
      doubts().refund();
    } else {
      chains.set(
          version,
          it.chain(),
          PINNED | WRITTEN | (it.won() ? WON : 0) | (it.write().round() + 1L) << ROUND_SHIFT,
          nowMs);
    }
    advance();
    if (version % 64 == 0 || !court.seesAll()) {
      long old = chains.passedBy(nowMs - court.horizonMs());
      settle(old, false);
      chains.forgetBelow(Math.min(old, frontier));
    }
  }

  /** A write whose version is unknown. If it is saved, it must turn up somewhere. */
  void doubt(Observation.Write write, boolean saved) {
    doubts().add(write.id(), write.round(), saved);
    stuckAt = -1;
  }

  /** Nothing more will be heard, so every version must now be accounted for. */
  void close() {
    settle(top, true);
    if (court.seesAll() && doubts != null && doubts.lacksSaved()) {
      court.violate(
          5, actor, "lost: a write that was confirmed without its result is in no version");
    }
  }

  private void advance() {
    for (long tag = chains.tag(frontier + 1);
        (tag & WRITTEN) != 0;
        tag = chains.tag(frontier + 1)) {
      frontier++;
      int round = (int) (tag >>> ROUND_SHIFT) - 1;
      if (round != Observation.NO_CLAIM) {
        replay(idAt(frontier), round, (tag & WON) != 0);
      }
    }
  }

  private void replay(long id, int round, boolean won) {
    // Another generator's claim may be why this one lost.
    if ((won || court.seesAll()) && !slots().allows(id, round, won)) {
      court.violate(
          3,
          actor,
          "claim "
              + hex(id)
              + " of round "
              + round
              + " at version "
              + frontier
              + (won ? " won" : " lost")
              + ", but not in a replay");
    }
    slots().apply(id, round);
  }

  private void settle(long upTo, boolean closing) {
    while (frontier < upTo && (closing || frontier != stuckAt)) {
      long next = frontier + 1;
      while (chains.tag(next) == 0) {
        next++;
      }
      if (court.seesAll() && !explain(next)) {
        if (!closing) {
          stuckAt = frontier; // Its verdict may yet come.
          return;
        }
        court.violate(3, actor, describeGap(next));
      }
      frontier = next;
      advance();
    }
  }

  /** Tries to put the versions from the frontier to the next pin down to writes in doubt. */
  private boolean explain(long next) {
    long writes = next - frontier;
    if (doubts().unspent() < writes) {
      return false;
    }
    if (!doubts().canSearch(writes)) {
      doubts().spend(writes, slots());
      court.findings().add(Count.VERSIONS_ONLY_COUNTED, writes);
      return true;
    }
    LongList found = doubts().find(chains.value(frontier), chains.value(next), (int) writes);
    for (long id : found.toLongArray()) {
      int round = doubts().take(id);
      if (round != Observation.NO_CLAIM) {
        slots().apply(id, round);
      }
      court.count(Count.DOUBTS_APPLIED);
    }
    return !found.isEmpty();
  }

  private String describeGap(long next) {
    if (next > frontier + 1) {
      return "versions "
          + (frontier + 1)
          + " to "
          + next
          + " are no confirmed writes, and the "
          + doubts().unspent()
          + " in doubt do not make them";
    }
    long id = idAt(next);
    // Looking for the other use is slow, and only the first few reports are kept.
    for (long version = top;
        court.findings().violations(3) < 10 && version > chains.start();
        version--) {
      if ((chains.tag(version) & WRITTEN) != 0 && idAt(version) == id) {
        return "write " + hex(id) + " was applied twice, as versions " + version + " and " + next;
      }
    }
    return "version "
        + next
        + " is write "
        + hex(id)
        + ", which was rejected, refused, applied before or never sent";
  }

  private long idAt(long version) {
    return Chain.idBetween(chains.value(version - 1), chains.value(version));
  }

  private ClaimReplay slots() {
    if (slots == null) {
      slots = new ClaimReplay();
    }
    return slots;
  }

  private InDoubtWrites doubts() {
    if (doubts == null) {
      doubts = new InDoubtWrites();
    }
    return doubts;
  }

  static String hex(long id) {
    return Long.toHexString(id);
  }
}
