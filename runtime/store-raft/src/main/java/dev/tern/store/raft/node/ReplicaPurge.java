package dev.tern.store.raft.node;

import dev.tern.core.port.Address;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Store;
import dev.tern.store.raft.machine.MoveStep;
import dev.tern.store.raft.machine.RegionRules;
import dev.tern.store.raft.machine.TableMachine;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has this node's replicas rewrite their files after an erasure. That is for every group in which
 * the shard ever belongs, since one that does not serve it logs what it is sent all the same. Use
 * it on the loop.
 */
public final class ReplicaPurge {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaPurge.class);

  /**
   * How far it has come.
   *
   * @param left what it is doing, or empty once no file has a row from before the mark
   * @param members those of the shard's groups, as far as this node knows
   * @param positions by group, one in its log that lies beyond the mark
   */
  public record PurgeProgress(String left, List<Address> members, Map<Integer, Long> positions) {
    public static final PurgeProgress NO_REPLICA = waitingFor("");
    public static final PurgeProgress NOT_READY = waitingFor("has not caught up");

    public static PurgeProgress waitingFor(String left) {
      return new PurgeProgress(left, List.of(), Map.of());
    }

    private PurgeProgress and(PurgeProgress other) {
      Map<Integer, Long> both = new TreeMap<>(positions);
      both.putAll(other.positions);
      return new PurgeProgress(
          left.isEmpty() ? other.left : left,
          Stream.concat(members.stream(), other.members.stream()).distinct().toList(),
          both);
    }
  }

  /** In place of a mark that is not known, and so is never reached. */
  public static final long NO_MARK = Long.MAX_VALUE;

  private final LocalReplicas holdings;
  private final int founded;
  private final Executor background;
  private final AtomicBoolean compacting = new AtomicBoolean();

  public ReplicaPurge(LocalReplicas holdings, int founded, Executor background) {
    this.holdings = holdings;
    this.founded = founded;
    this.background = background;
  }

  /** A standby is a {@code mirror}, whose groups are shipped the mark. */
  public PurgeProgress ofShard(int shard, long mark, boolean mirror) {
    IntPredicate concerned = group -> new RegionRules(group, founded).mayHold(shard);
    PurgeProgress all = PurgeProgress.NO_REPLICA;
    for (int group : holdings.stored()) {
      if (concerned.test(group)) {
        PurgeProgress step = advance(group, shard, mark);
        if (!mirror && mark != NO_MARK) {
          logMark(group, shard, mark);
        }
        all = all.and(step);
      }
    }
    // The group that has the shard may have no replica that answers.
    List<Address> elsewhere =
        IntStream.range(founded, holdings.known().count())
            .filter(concerned)
            .mapToObj(it -> holdings.known().hint(it).members())
            .flatMap(List::stream)
            .toList();
    return all.and(new PurgeProgress("", elsewhere, Map.of()));
  }

  /** For a spare, which has no shards. The marks are positions in its region's logs, by group. */
  public PurgeProgress ofHeldEntries(Map<Integer, Long> marks) {
    return holdings.stored().stream()
        .filter(marks::containsKey)
        .map(group -> advance(group, Store.SYSTEM_SHARD, marks.getOrDefault(group, NO_MARK)))
        .reduce(PurgeProgress.NO_REPLICA, PurgeProgress::and);
  }

  /** The erasure writes to another group, and a follower's log goes only as it grows. */
  private void logMark(int group, int shard, long mark) {
    if (holdings.get(group) instanceof LocalReplica held
        && held.replica().leads()
        && held.servingMachine() instanceof TableMachine machine
        && machine.lacks(shard)) {
      held.propose(
          new MoveStep(shard, 0, new MoveStep.Erased(mark)).entry(LogVector.NONE), _ -> {});
    }
  }

  private PurgeProgress advance(int group, int shard, long mark) {
    if (!(holdings.get(group) instanceof LocalReplica held
        && held.servingMachine() instanceof TableMachine machine)) {
      return PurgeProgress.NOT_READY;
    }
    // The mark may be among what a standby has only logged, and a copy may bring old rows back.
    held.replica().applyBacklog();
    List<Address> members = held.replica().members();
    if (machine.compacted(shard) instanceof TableMachine.Compacted it && it.mark() >= mark) {
      return new PurgeProgress(
          held.replica().purgeThrough(it.index()) ? "" : "is replacing its log",
          members,
          Map.of(group, it.index()));
    }
    if (!compacting.getAndSet(true)) {
      background.execute(() -> compact(machine, shard, mark));
    }
    return new PurgeProgress(
        machine.hasViews()
            ? "is waiting for a backup to end, or rewriting its tables"
            : "is rewriting its tables",
        members,
        Map.of());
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
