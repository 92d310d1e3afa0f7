package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.Store;
import dev.tern.store.raft.machine.RegionRequests;
import dev.tern.store.raft.wire.StoreMessage.Action;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/** The {@link Store} port, over a region's replicated groups. */
public final class RaftStore implements Store {

  private record Applied(boolean tooEarly, int[] stale) {}

  private final Loop loop;
  private final List<GroupClient> groups;
  private final List<PackedEntry> fences;
  private final RaftShipping shipping;
  private final RecentWrites recentWrites = new RecentWrites();

  public RaftStore(Loop loop, List<GroupClient> groups, int siteTerm) {
    shipping = new RaftShipping(groups, siteTerm);
    this.loop = loop;
    this.groups = groups;
    fences =
        groups.stream()
            .map(
                group ->
                    new PackedEntry(loop, group, 0, RegionRequests::fences, shipping::seeAnswer))
            .toList();
  }

  @Override
  public int groups() {
    return groups.size();
  }

  @Override
  public boolean takesStagedValues() {
    return true;
  }

  @Override
  public boolean takesLateBatches() {
    return true;
  }

  @Override
  public boolean hasReplicaOn(int group, Address host) {
    return groups.get(group).hasMemberOn(host);
  }

  /** Two thirds, so that leadership does not go back and forth between two nodes with half each. */
  @Override
  public void hostedHere(BitSet shards) {
    int[] hosted = new int[groups()];
    shards.stream().forEach(shard -> hosted[Store.groupOf(shard, groups())]++);
    for (int group = 0; group < hosted.length; group++) {
      groups.get(group).hostedHere(3 * hosted[group] >= 2 * Limits.SHARDS / groups());
    }
  }

  @Override
  public Shipping shipping() {
    return shipping;
  }

  @Override
  public Cuts cuts() {
    return new RaftCuts(groups);
  }

  @Override
  public void fence(int shard, long assignment, Consumer<Result<Fence>> done) {
    recentWrites.add(shard, loop.millis());
    Consumer<Output> fence = entry -> RegionRequests.addFence(entry, shard, assignment);
    fences.get(Store.groupOf(shard, groups())).add(fence, RegionRequests::readFence, done);
  }

  @Override
  public void fenceUnlessEnded(
      int shard, long assignment, Consumer<Mark> ended, Consumer<Result<Fence>> done) {
    fence(
        shard,
        assignment + RegionRequests.UNLESS_ENDED,
        result -> {
          if (result instanceof Result.Ok<Fence>(Fence(long epoch, long sequence))
              && epoch > RegionRequests.UNLESS_ENDED) {
            ended.accept(new Mark(shard, epoch - RegionRequests.UNLESS_ENDED, sequence));
          } else {
            done.accept(result);
          }
        });
  }

  @Override
  public void fenceAbove(int shard, long epoch, Consumer<Result<Fence>> done) {
    recentWrites.add(shard, loop.millis());
    Output entry = RegionRequests.fencesAbove(epoch);
    RegionRequests.addFence(entry, shard, 0);
    groups
        .get(Store.groupOf(shard, groups()))
        .request(Action.PROPOSE, entry.toBytes(), RegionRequests::readFence, done);
  }

  @Override
  public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
    fences.get(group).flush();
    recentWrites.add(commit, loop.millis());
    byte[] entry = RegionRequests.commit(commit, shipping.seen());
    Action action = commit.unhurried() ? Action.PROPOSE_UNHURRIED : Action.PROPOSE;
    groups.get(group).request(action, entry, this::readApplied, result -> finish(result, done));
  }

  private Applied readApplied(Input in) {
    Applied applied = new Applied(RegionRequests.readTooEarly(in), RegionRequests.readStale(in));
    shipping.seeAnswer(in);
    return applied;
  }

  private void finish(Result<Applied> result, Consumer<Result<int[]>> done) {
    switch (result) {
      case Result.Ok<Applied>(Applied applied) when applied.tooEarly() ->
          GroupClient.failSoon(loop, TOO_EARLY, done);
      case Result.Ok<Applied>(Applied applied) -> done.accept(new Result.Ok<>(applied.stale()));
      case Result.Failed<Applied>(String reason, boolean forGood) ->
          done.accept(new Result.Failed<>(reason, forGood));
    }
  }

  @Override
  public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
    groups.get(group).request(Action.CHECK, commit.bytes(), RegionRequests::readStale, done);
  }

  @Override
  public void read(Mark mark, byte[] key, Consumer<Result<Optional<byte[]>>> done) {
    RecentWrites.Need need = recentWrites.ofKey(mark, key, loop.millis());
    ask(
        need,
        RegionRequests.read(need.mark(), key),
        ReplicaReads.READ_WEIGHT,
        RegionRequests::readValue,
        done);
  }

  @Override
  public void scan(Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done) {
    RecentWrites.Need need = recentWrites.ofShard(mark, loop.millis());
    ask(
        need,
        RegionRequests.scan(mark, from, to, maxBytes),
        ReplicaReads.SCAN_WEIGHT,
        RegionRequests::readPage,
        done);
  }

  private <T> void ask(
      RecentWrites.Need need,
      byte[] question,
      int weight,
      Function<Input, T> reader,
      Consumer<Result<T>> done) {

    groups
        .get(Store.groupOf(need.mark().shard(), groups()))
        .ask(question, weight, need.recent(), reader, done);
  }
}
