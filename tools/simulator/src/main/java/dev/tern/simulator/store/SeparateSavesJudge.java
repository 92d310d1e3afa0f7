package dev.tern.simulator.store;

import static java.util.Objects.requireNonNull;

import dev.tern.core.link.CommitMark;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.witness.StoredMarks;
import dev.tern.recovery.StoreCopy;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Saves each disk by itself, as an operator may, and judges how a restore ranks any two of those
 * saves. None gives way to one that lacks a confirmed write of it, and a tail that the region has
 * replaced gives way to the save that has the replacement.
 *
 * @param settledNanos each replica has long known what was committed before this
 */
record SeparateSavesJudge(StoreCluster cluster, BatchMarks marks, long settledNanos) {
  private record Save(String name, StoreCopy copy, Map<Integer, List<Long>> writes) {
    List<Long> writesOf(int shard) {
      return requireNonNull(writes.get(shard));
    }
  }

  /**
   * @param own the region's machines, of which the last has had no trouble
   */
  void judge(List<StoreMachine> own, List<StoreMachine> standby) throws IOException {
    List<Save> saves = new ArrayList<>(List.of(save(standby)));
    for (StoreMachine machine : own) {
      saves.add(save(List.of(machine)));
    }
    for (int shard : cluster.shape.shards()) {
      // One that has only just been filled cannot know.
      if (own.size() == StoreCluster.REPLICAS) {
        requireKnowsCommits(saves.getLast(), shard);
      }
      for (Save one : saves) {
        saves.forEach(other -> compare(one, other, shard));
      }
    }
  }

  private Save save(List<StoreMachine> machines) throws IOException {
    Map<Integer, StoredMarks> held = new HashMap<>();
    Map<Integer, List<Long>> writes = new HashMap<>();
    try (StoppedStore store = new LeftDisks(cluster, machines).open()) {
      for (int shard : cluster.shape.shards()) {
        held.put(shard, StoredMarks.in(store.entries(shard)));
        var value = StoppedStore.valueIn(store.entries(shard), StoreClient.KEY);
        writes.put(shard, Arrays.stream(StoreClient.writesIn(value)).boxed().toList());
      }
      StoreCopy copy =
          new StoreCopy(it -> held.getOrDefault(it, StoredMarks.NONE), store.committed());
      return new Save(machines.toString(), copy, writes);
    }
  }

  /** Or a store that had gone back would pass for the later. */
  private void requireKnowsCommits(Save save, int shard) {
    List<Long> writes = save.writesOf(shard);
    if (writes.isEmpty() || write(writes.getLast()).askedNanos() < settledNanos + 1000 * World.MS) {
      return;
    }
    for (long id : writes) {
      if (write(id).confirmedNanos() < settledNanos
          && marks.of(id).isAfter(CommitMark.of(save.copy().committed().get(shard)))) {
        throw violation("%s does not know that %s is committed", save.name(), marks.of(id), shard);
      }
    }
  }

  private void compare(Save one, Save other, int shard) {
    List<Long> own = one.writesOf(shard);
    List<Long> theirs = other.writesOf(shard);
    boolean wins =
        one.copy().supersedes(other.copy().marks().apply(shard), other.copy().committed(), shard);
    if (wins && hasConfirmedBeyond(theirs, own)) {
      throw violation(
          "%s gives way to %s, which lacks its writes", other.name(), one.name(), shard);
    }
    if (hasConfirmedBeyond(own, theirs) && !own.containsAll(theirs)) {
      cluster.world.count("copies: a save had a dead tail");
      if (!wins) {
        throw violation("the dead tail of %s rivals %s", other.name(), one.name(), shard);
      }
    }
  }

  private boolean hasConfirmedBeyond(List<Long> writes, List<Long> others) {
    return writes.stream().anyMatch(it -> write(it).isConfirmed() && !others.contains(it));
  }

  private AskedWrite write(long id) {
    return requireNonNull(cluster.writes.get(id));
  }

  private static Violation violation(String format, Object first, Object second, int shard) {
    return new Violation(
        "LastCopiesAreKept", "in shard " + shard + ", " + format.formatted(first, second));
  }
}
