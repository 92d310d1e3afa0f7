package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.ReplicaStatus;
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
final class SafeToStopCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SafeToStopCheck.class);

  /** A member that lacks no more has them in a moment. */
  private static final int ABREAST_ENTRIES = 256;

  /** A group that writes nothing for this long is idle, is stopping too, or has no majority. */
  private static final long IDLE_MS = 500;

  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final StatusPoll poll;
  private long askedAtIndex = -1;
  private long grewAtMs;

  SafeToStopCheck(ReplicaContext context, ReplicaStorage disk) {
    this.context = context;
    this.disk = disk;
    poll = new StatusPoll(context);
  }

  /** Whether the other members make a majority that is abreast of an index. */
  static boolean othersSuffice(
      GroupMembers roster, Map<Address, ReplicaStatus> answers, long index) {
    return roster.hasMajority(
        member ->
            answers.get(member) instanceof ReplicaStatus standing
                && standing.role() != ReplicaStatus.Role.RETURNING
                && standing.log().index() >= index - ABREAST_ENTRIES);
  }

  /** Returns whether to wait, by the answers since the last call. If so, it asks again. */
  boolean stillNeeded(GroupMembers roster) {
    if (disk.end().index() != askedAtIndex) {
      grewAtMs = context.nowMs();
    }
    boolean needed =
        context.nowMs() - grewAtMs < IDLE_MS
            && roster.hasMajority(member -> !member.equals(context.self()))
            && !othersSuffice(roster, poll.answers(), askedAtIndex);
    poll.close();
    if (needed) {
      askedAtIndex = disk.end().index();
      poll.ask(roster.everyone());
    }
    return needed;
  }

  void take(RaftEnvelope answer) {
    poll.take(answer);
  }

  /** Completes once the group would go on without the replica, or when the time is up. */
  static CompletableFuture<Void> await(
      ReplicaContext context, Supplier<@Nullable ReplicaRun> current, long untilMs) {
    CompletableFuture<Void> spared = new CompletableFuture<>();
    check(context, current, untilMs, spared);
    return spared;
  }

  private static void check(
      ReplicaContext context,
      Supplier<@Nullable ReplicaRun> current,
      long untilMs,
      CompletableFuture<Void> spared) {
    if (!(current.get() instanceof ReplicaRun run)
        || !(run.member() instanceof AdmittedReplica member)
        || !member.spareCheck.stillNeeded(run.roster())) {
      spared.complete(null);
    } else if (context.nowMs() >= untilMs) {
      LOG.warn(
          "Group {} has no majority without this node, which is stopping",
          context.settings().name());
      spared.complete(null);
    } else {
      context.loop().scheduleMs(context.tickMs(), () -> check(context, current, untilMs, spared));
    }
  }
}
