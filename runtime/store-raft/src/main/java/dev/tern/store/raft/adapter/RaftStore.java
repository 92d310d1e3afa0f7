package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.GroupLayout;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.Store;
import dev.tern.store.raft.adapter.RoutedCommit.GroupAnswer;
import dev.tern.store.raft.machine.RegionRequests;
import dev.tern.store.raft.wire.StoreMessage.Action;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;

/** The {@link Store} port, over a region's replicated groups. */
public final class RaftStore implements Store {
  private final Loop loop;
  private final ShardRoutes routes;
  private final Map<Integer, PackedEntry> fences = new HashMap<>();
  private final RaftShipping shipping;
  private final RaftCuts cuts;
  private final RecentWrites recentWrites = new RecentWrites();

  public RaftStore(Loop loop, ShardRoutes routes, int siteTerm, CutNumber heard) {
    cuts = new RaftCuts(routes, heard);
    shipping = new RaftShipping(routes, siteTerm);
    this.loop = loop;
    this.routes = routes;
  }

  @Override
  public int groups() {
    return routes.layout().founded();
  }

  @Override
  public GroupLayout layout() {
    return routes.layout();
  }

  @Override
  public int groupOf(int shard) {
    return routes.groupOf(shard);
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
    if (group >= groups()) {
      routes.client(group).refresh(); // No configuration names its members.
    }
    return routes.client(group).hasMemberOn(host);
  }

  @Override
  public boolean isLedElsewhere(int group) {
    return routes.client(group).isLedElsewhere();
  }

  @Override
  public void hostedHere(BitSet shards) {
    routes.hostedHere(shards);
  }

  @Override
  public Shipping shipping() {
    return shipping;
  }

  @Override
  public Cuts cuts() {
    return cuts;
  }

  @Override
  public void fence(int shard, long assignment, Consumer<Result<Fence>> done) {
    Consumer<Output> fence = entry -> addFence(entry, shard, assignment);
    fence(
        shard,
        (group, answer) -> fencesOf(group).add(fence, RegionRequests::readFence, answer),
        0,
        done);
  }

  @Override
  public void fenceUnlessEnded(
      int shard, long assignment, Consumer<Mark> ended, Consumer<Result<Fence>> done) {
    fence(
        shard,
        assignment + RegionRequests.UNLESS_ENDED,
        result -> {
          if (result instanceof Result.Ok<Fence>(Fence(long epoch, long sequence, int token))
              && epoch > RegionRequests.UNLESS_ENDED) {
            ended.accept(new Mark(shard, epoch - RegionRequests.UNLESS_ENDED, token, sequence));
          } else {
            done.accept(result);
          }
        });
  }

  @Override
  public void fenceAbove(int shard, long epoch, Consumer<Result<Fence>> done) {
    Output entry = RegionRequests.fencesAbove(epoch);
    addFence(entry, shard, 0);
    fence(
        shard,
        (group, answer) ->
            routes.client(group).propose(entry.toBytes(), RegionRequests::readFence, answer),
        0,
        done);
  }

  private void fence(
      int shard,
      BiConsumer<Integer, Consumer<Result<Fence>>> send,
      int follows,
      Consumer<Result<Fence>> done) {
    recentWrites.add(shard, loop.millis());
    int group = routes.groupOf(shard);
    send.accept(
        group,
        result -> {
          if (!(result instanceof Result.Ok<Fence>(Fence it))) {
            routes.failed(shard, group);
            done.accept(result);
          } else if (it.epoch() != RegionRequests.REDIRECTED) {
            routes.found(shard, group);
            done.accept(result);
          } else if (follows == RoutedCommit.MOST_FOLLOWS) {
            done.accept(new Result.Failed<>(RoutedCommit.BETWEEN_GROUPS));
          } else {
            routes.found(shard, (int) it.coldStart());
            loop.scheduleMs(
                follows * RoutedCommit.FOLLOW_GAP_MS, () -> fence(shard, send, follows + 1, done));
          }
        });
  }

  private void addFence(Output entry, int shard, long assignment) {
    RegionRequests.addFence(entry, shard, assignment, EpochToken.draw(loop.random()));
  }

  private PackedEntry fencesOf(int group) {
    return fences.computeIfAbsent(
        group,
        _ ->
            new PackedEntry(
                loop, routes.client(group), 0, RegionRequests::fences, shipping::seeAnswer));
  }

  @Override
  public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
    recentWrites.add(commit, loop.millis());
    new RoutedCommit(loop, routes, this::propose, done).start(group, commit);
  }

  private void propose(int group, Commit commit, Consumer<Result<GroupAnswer>> done) {
    fencesOf(group).flush();
    byte[] entry = RegionRequests.commit(commit, shipping.seen());
    Action action = commit.unhurried() ? Action.PROPOSE_UNHURRIED : Action.PROPOSE;
    routes.client(group).request(action, entry, this::readApplied, done);
  }

  private GroupAnswer readApplied(Input in) {
    GroupAnswer answer = readAnswer(RegionRequests.readTooEarly(in), in);
    shipping.seeAnswer(in);
    return answer;
  }

  private static GroupAnswer readAnswer(boolean tooEarly, Input in) {
    return new GroupAnswer(
        tooEarly, RegionRequests.readStale(in), RegionRequests.readRedirects(in));
  }

  @Override
  public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
    new RoutedCommit(loop, routes, this::checkIn, done).start(group, commit);
  }

  private void checkIn(int group, Commit commit, Consumer<Result<GroupAnswer>> done) {
    routes.client(group).request(Action.CHECK, commit.bytes(), in -> readAnswer(false, in), done);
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
    routes
        .client(routes.groupOf(need.mark().shard()))
        .ask(question, weight, need.recent(), reader, done);
  }
}
