package dev.tern.core.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** A real {@link Membership} with a tenant that does nothing but fence. */
final class FakeHost implements ShardHost {
  final FakeLoop loop;
  final Membership membership;
  IntToLongFunction workPerS = _ -> 0;
  IntPredicate emptied = _ -> false;
  boolean stalled;
  Headroom headroom = Headroom.AMPLE;
  long releaseMs = 5;
  boolean evicting;

  /** The work that would keep its loop busy all the time. */
  double capacityPerS = 8000;

  /** Shards whose epoch was taken before this host had finished releasing them. */
  int cutShort;

  private final World world;
  private final FakeStore fakeStore;
  private final Store store;
  private final long[] epochs = new long[Limits.SHARDS];
  private final long[] assignments = new long[Limits.SHARDS];
  private final boolean[] fencing = new boolean[Limits.SHARDS];
  private long lastAssignment;

  FakeHost(World world, MembershipSettings settings) {
    this.world = world;
    this.loop = new FakeLoop(world, settings.self());
    loop.busyShare = () -> Math.min(1, carriedPerS() / capacityPerS);
    this.fakeStore = world.store(settings.self().region());
    this.store = fakeStore.from(loop);
    this.membership = new Membership(loop, loop, store, world.directory.from(loop), settings);
    loop.post(world.random.nextInt(100), () -> membership.start(this));
  }

  Address address() {
    return loop.address;
  }

  List<Integer> shards() {
    return IntStream.range(0, Limits.SHARDS).filter(this::serves).boxed().toList();
  }

  long carriedPerS() {
    return shards().stream().mapToLong(workPerS::applyAsLong).sum();
  }

  /** The store groups that it commits to. */
  List<Integer> groups() {
    return shards().stream().map(it -> Store.groupOf(it, fakeStore.groups)).distinct().toList();
  }

  long runs() {
    return shards().stream().filter(shard -> shard == 0 || !serves(shard - 1)).count();
  }

  @Override
  public void acquire(int shard, long assignment, long ownedSince) {
    assertThat(ownedSince).isBetween(1L, assignment);
    assertThat(membership.region()).isPositive();
    assertThat(assignment).isGreaterThanOrEqualTo(lastAssignment);
    lastAssignment = assignment;
    assignments[shard] = assignment;
    fence(shard);
  }

  private void fence(int shard) {
    long assignment = assignments[shard];
    if (assignment == 0 || fencing[shard] || serves(shard)) {
      return;
    }
    fencing[shard] = true;
    store.fence(
        shard,
        assignment,
        result -> {
          fencing[shard] = false;
          if (result instanceof Result.Ok<Store.Fence>(Store.Fence fence)
              && fence.epoch() != Store.DECLINED) {
            epochs[shard] = fence.epoch();
          } else if (result instanceof Result.Failed || assignments[shard] > assignment) {
            fence(shard);
          }
        });
  }

  @Override
  public void expect(int shard) {}

  @Override
  public void release(int shard, Runnable released) {
    boolean served = serves(shard);
    assignments[shard] = 0;
    loop.post(
        releaseMs,
        () -> {
          cutShort += served && epochs[shard] != fakeStore.epochs[shard] ? 1 : 0;
          epochs[shard] = 0;
          released.run();
        });
  }

  @Override
  public boolean serves(int shard) {
    return !loop.dead
        && assignments[shard] != 0
        && epochs[shard] != 0
        && epochs[shard] == fakeStore.epochs[shard];
  }

  @Override
  public long work(int shard) {
    return workPerS.applyAsLong(shard) * world.nowMs / 1000;
  }

  @Override
  public boolean emptied(int shard) {
    return emptied.test(shard);
  }

  @Override
  public Headroom headroom() {
    return headroom;
  }

  @Override
  public long evictionsForRoom() {
    return evicting ? world.nowMs : 0;
  }

  @Override
  public boolean stalled() {
    return stalled;
  }
}
