package dev.tern.store.raft.node;

import dev.tern.core.port.Address;
import dev.tern.store.raft.machine.TableMachine;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Has this node's replica of a shard rewrite its files, after an erasure. Use it on the loop. */
public final class ReplicaPurge {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaPurge.class);

  /**
   * How far it has come.
   *
   * @param left what it is doing, or empty once no file has a row from before the mark
   * @param members those of the shard's group, as far as this node knows
   * @param position one in the group's log that lies beyond the mark, or 0
   */
  public record PurgeProgress(String left, List<Address> members, long position) {
    public static final PurgeProgress NO_REPLICA = new PurgeProgress("", List.of(), 0);
    public static final PurgeProgress NOT_READY =
        new PurgeProgress("has not caught up", List.of(), 0);
  }

  private final Executor background;
  private final AtomicBoolean compacting = new AtomicBoolean();

  ReplicaPurge(Executor background) {
    this.background = background;
  }

  PurgeProgress advance(LocalReplica held, int shard, long mark) {
    if (!(held.servingMachine() instanceof TableMachine machine)) {
      return PurgeProgress.NOT_READY;
    }
    // The mark may be among what a standby has only logged, and a copy may bring old rows back.
    held.replica().applyBacklog();
    List<Address> members = held.replica().members();
    if (machine.compacted(shard) instanceof TableMachine.Compacted it && it.mark() >= mark) {
      return new PurgeProgress(
          held.replica().purgeThrough(it.index()) ? "" : "is replacing its log",
          members,
          it.index());
    }
    if (!compacting.getAndSet(true)) {
      background.execute(() -> compact(machine, shard, mark));
    }
    return new PurgeProgress(
        machine.hasViews()
            ? "is waiting for a backup to end, or rewriting its tables"
            : "is rewriting its tables",
        members,
        0);
  }

  private void compact(TableMachine machine, int shard, long mark) {
    try {
      machine.compact(shard, mark);
    } catch (IOException e) {
      LOG.warn("The tables of shard {} were not rewritten: {}", shard, e.toString());
    } finally {
      compacting.set(false);
    }
  }
}
