package dev.tern.store.raft.node;

import dev.tern.core.Limits;
import dev.tern.core.link.CommitMark;
import dev.tern.core.port.Address;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.StoppedReplica;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.machine.ShardCustody;
import dev.tern.store.raft.machine.StandbyEntries;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.GuestId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The best copies of each of a region's groups that some stopped nodes hold, or have kept aside.
 */
public final class StoppedReplicas implements StoppedStore {
  /**
   * A stopped node, and the folder of its store.
   *
   * @param outlivedRegion whether that is a guest store whose region the node knew to be lost
   */
  public record Node(Address address, Path folder, boolean outlivedRegion) {}

  /** One history of a group, and how each shard stands in it. */
  private record History(
      int group,
      TableMachine machine,
      List<ShardCustody> shards,
      List<CommitMark> committed,
      boolean cutShort,
      boolean sealed,
      boolean isFinal) {
    ShardCustody.Phase phaseOf(int shard) {
      return shards.get(shard).phase();
    }
  }

  private final StoreIdentity store;
  private final ReplicaCopies copies;

  /** The latest group first, and the best history of each. */
  private final List<History> histories = new ArrayList<>();

  /** The term of each group that is a standby's. */
  private final List<Long> standbyTerms = new ArrayList<>();

  private boolean hasUnfilledGroup;

  /**
   * @param scratch a folder of its own with room for copies of the replicas, deleted on closing
   * @param progress is told what each copy holds
   */
  public StoppedReplicas(
      StoreIdentity store,
      StoreSettings settings,
      List<Node> nodes,
      Path scratch,
      Consumer<String> progress)
      throws IOException {
    this(
        store,
        new MemoryBudget(settings, scratch),
        BackgroundJobs.threads(),
        nodes,
        scratch,
        progress);
  }

  /** The same, on other tables and threads than a real node's. */
  public StoppedReplicas(
      StoreIdentity store,
      StorePlatform.TableStorage memory,
      BackgroundJobs background,
      List<Node> nodes,
      Path scratch,
      Consumer<String> progress)
      throws IOException {
    this.store = store;
    copies = new ReplicaCopies(store, memory, background, scratch);
    try {
      for (int group = 0; group < copies.mostGroups(); group++) {
        histories.addAll(0, read(group, copies.read(group, nodes, progress), progress));
      }
      if (histories.isEmpty() && hasUnfilledGroup) {
        throw new IOException("this store is a spare's, or was still being filled");
      }

    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  private List<History> read(int group, StoppedGroup found, Consumer<String> progress)
      throws IOException {
    // Mending has given the furthest all that a damaged replica had, if any disk has it.
    boolean cutShort = found.replicas().stream().anyMatch(it -> it.wentBeyond(found.histories()));
    for (StoppedReplica replica : found.replicas()) {
      if (!found.histories().contains(replica)) {
        copies.close(replica);
      }
    }
    if (found.histories().size() > 1) {
      progress.accept(
          "%s went on from older disks. The backup holds %d histories of it, and a restore takes each actor's highest version."
              .formatted(GroupView.nameOf(group), found.histories().size()));
    }
    List<History> replayed = new ArrayList<>();
    for (StoppedReplica replica : found.histories()) {
      List<CommitMark> committed =
          ((TableMachine) replica.replayThrough(replica.committedIndex())).lastMarks();
      TableMachine machine = (TableMachine) replica.replay();
      if (!StandbyEntries.holdsWholeShards(machine)) {
        hasUnfilledGroup = true;
        progress.accept(GroupView.nameOf(group) + " is a spare's, or was still being filled.");
        continue;
      }
      boolean sealed = StandbyEntries.isSealed(machine);
      if (StandbyEntries.isStandby(machine)) {
        standbyTerms.add(StandbyEntries.applyAllHeld(machine).term());
        // A region ships only what it has committed.
        committed = machine.lastMarks();
      }
      replayed.add(
          new History(
              group,
              machine,
              ShardCustody.allOf(machine),
              committed,
              cutShort,
              sealed,
              found.isFinal()));
    }
    return replayed;
  }

  @Override
  public List<Store.Entry> entries(int shard) {
    List<History> whole = holdersOf(shard);
    return whole.isEmpty() ? List.of() : entries(whole.getFirst().machine(), shard);
  }

  @Override
  public List<List<Store.Entry>> rivals(int shard) {
    return holdersOf(shard).stream().skip(1).map(it -> entries(it.machine(), shard)).toList();
  }

  @Override
  public List<Committed> committed() {
    return IntStream.range(0, Limits.SHARDS).mapToObj(this::committed).toList();
  }

  private Committed committed(int shard) {
    return holdersOf(shard).stream()
        .findFirst()
        .map(it -> it.committed().get(shard).committedIn(it.group()))
        .orElse(Committed.MISSING);
  }

  @Override
  public Holding holding(int shard) {
    List<History> whole = holdersOf(shard);
    if (whole.isEmpty()) {
      return Holding.MISSING;
    }
    History best = whole.getFirst();
    int peer = best.shards().get(shard).peer();
    // Only the other group's log says whether it has taken a shard that was on its way.
    boolean mayHaveMoved =
        switch (best.phaseOf(shard)) {
          case RELEASED -> true;
          case LEAVING, SEALED -> histories.stream().noneMatch(it -> it.group() == peer);
          case HELD, ARRIVING, DISCARDING, AWAY -> false;
        };
    return best.cutShort() || mayHaveMoved ? Holding.CUT_SHORT : Holding.HELD;
  }

  @Override
  public @Nullable StandbyCopy standby() {
    if (standbyTerms.isEmpty()) {
      return null;
    }
    return new StandbyCopy(
        GuestId.parse(store.fixed().founders().getFirst().name()).orElseThrow().since(),
        Collections.min(standbyTerms),
        shardsIn(History::sealed),
        shardsIn(History::isFinal));
  }

  /** Those whose group passes a test, as does any group that they were on their way to. */
  private List<Integer> shardsIn(Predicate<History> test) {
    List<Integer> shards = new ArrayList<>();
    for (int shard = 0; shard < Limits.SHARDS; shard++) {
      List<History> whole = holdersOf(shard);
      if (whole.isEmpty() || !test.test(whole.getFirst())) {
        continue;
      }
      ShardCustody custody = whole.getFirst().shards().get(shard);
      if (custody.phase() == ShardCustody.Phase.HELD
          || histories.stream().anyMatch(it -> it.group() == custody.peer() && test.test(it))) {
        shards.add(shard);
      }
    }
    return shards;
  }

  /** The rows that a move has left behind are no rival of the group that has taken the shard. */
  private List<History> holdersOf(int shard) {
    List<History> whole =
        histories.stream()
            .filter(
                it ->
                    it.shards().get(shard).isWhole()
                        || it.phaseOf(shard) == ShardCustody.Phase.RELEASED)
            .toList();
    return whole.stream()
        .filter(
            it ->
                it.group() == whole.getFirst().group()
                    || it.phaseOf(shard).compareTo(ShardCustody.Phase.SEALED) < 0)
        .toList();
  }

  private static List<Store.Entry> entries(TableMachine machine, int shard) {
    try {
      return machine.entries(shard);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    copies.close();
  }
}
