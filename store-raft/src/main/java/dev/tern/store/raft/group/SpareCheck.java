package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.Roster;
import dev.tern.store.raft.group.guard.Standing;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether a replica could stop without stopping its group. In a rolling restart, the
 * member that stopped before it may still be starting, or catching up.
 */
final class SpareCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SpareCheck.class);

  /** A member that lacks no more has them in a moment. */
  private static final int ABREAST_ENTRIES = 256;

  /** A group that writes nothing for this long is idle, is stopping too, or has no majority. */
  private static final long IDLE_MS = 500;

  private final Wire wire;
  private final Disk disk;
  private final Poll poll;
  private long askedAtIndex = -1;
  private long grewAtMs;

  SpareCheck(Wire wire, Disk disk) {
    this.wire = wire;
    this.disk = disk;
    poll = new Poll(wire);
  }

  /** Whether the other members make a majority that is abreast of an index. */
  static boolean othersSuffice(Roster roster, Map<Address, Standing> answers, long index) {
    return roster.hasMajority(
        member ->
            answers.get(member) instanceof Standing standing
                && standing.role() != Standing.Role.RETURNING
                && standing.log().index() >= index - ABREAST_ENTRIES);
  }

  /** Returns whether to wait, by the answers since the last call. If so, it asks again. */
  boolean stillNeeded(Roster roster) {
    if (disk.end().index() != askedAtIndex) {
      grewAtMs = wire.nowMs();
    }
    boolean needed =
        wire.nowMs() - grewAtMs < IDLE_MS
            && roster.hasMajority(member -> !member.equals(wire.self()))
            && !othersSuffice(roster, poll.answers(), askedAtIndex);
    poll.close();
    if (needed) {
      askedAtIndex = disk.end().index();
      poll.ask(roster.everyone());
    }
    return needed;
  }

  void take(Envelope answer) {
    poll.take(answer);
  }

  /** Completes once the group would go on without the replica, or when the time is up. */
  static CompletableFuture<Void> await(Wire wire, Supplier<@Nullable Run> current, long untilMs) {
    CompletableFuture<Void> spared = new CompletableFuture<>();
    check(wire, current, untilMs, spared);
    return spared;
  }

  private static void check(
      Wire wire, Supplier<@Nullable Run> current, long untilMs, CompletableFuture<Void> spared) {
    if (!(current.get() instanceof Run run)
        || !(run.member() instanceof Member member)
        || !member.spareCheck.stillNeeded(run.roster())) {
      spared.complete(null);
    } else if (wire.nowMs() >= untilMs) {
      LOG.warn(
          "Group {} has no majority without this node, which is stopping", wire.settings().name());
      spared.complete(null);
    } else {
      wire.loop().scheduleMs(wire.tickMs(), () -> check(wire, current, untilMs, spared));
    }
  }
}
