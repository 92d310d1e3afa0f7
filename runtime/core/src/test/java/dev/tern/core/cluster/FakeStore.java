package dev.tern.core.cluster;

import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A region's epochs, and the one value that the system shard holds. */
final class FakeStore {
  int groups = 2;
  final long[] epochs = new long[Store.SYSTEM_SHARD + 1];
  LongSupplier syncMs = () -> 2;
  Predicate<Address> unreachableFrom = _ -> false;

  /** By the number of a group and of a node. */
  BiPredicate<Integer, Integer> hasReplica = (_, _) -> false;

  /** What each loop last said that its node hosts. */
  final Map<Address, BitSet> hosted = new HashMap<>();

  private final World world;
  private final long[] assignments = new long[Store.SYSTEM_SHARD + 1];
  private byte @Nullable [] charter;
  private long sequence;
  private long downUntilMs;

  FakeStore(World world) {
    this.world = world;
  }

  void goDown(long ms) {
    downUntilMs = world.nowMs + ms;
  }

  long elections() {
    return epochs[Store.SYSTEM_SHARD];
  }

  /** Each fence of an ordinary shard makes its actors cold. */
  long fences() {
    return Arrays.stream(epochs).sum() - elections();
  }

  Store from(FakeLoop loop) {
    return new Adapter(loop);
  }

  private long fence(int shard, long assignment) {
    if (assignment < assignments[shard]) {
      return Store.DECLINED;
    }
    assignments[shard] = assignment;
    sequence = shard == Store.SYSTEM_SHARD ? 0 : sequence;
    return ++epochs[shard];
  }

  private int[] apply(Commit commit) {
    IntStream.Builder stale = IntStream.builder();
    commit.accept(
        new Commit.Visitor() {
          @Override
          public boolean batch(int shard, long epoch, int token, long number) {
            if (epoch != epochs[shard]) {
              stale.add(shard);
              return false;
            }
            return number == sequence + 1;
          }

          @Override
          public void write(
              Commit.Operation operation,
              byte[] bytes,
              int keyAt,
              int keyLength,
              int valueAt,
              int valueLength) {
            sequence++;
            charter = Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength);
          }
        });
    return stale.build().toArray();
  }

  private final class Adapter implements Store {
    private final FakeLoop loop;

    Adapter(FakeLoop loop) {
      this.loop = loop;
    }

    private <T> void request(long delayMs, Supplier<T> effect, Consumer<Result<T>> done) {
      if (world.nowMs < downUntilMs || unreachableFrom.test(loop.address)) {
        loop.post(100, () -> done.accept(new Result.Failed<>("no leader")));
      } else {
        world.after(
            delayMs,
            () -> {
              T value = effect.get();
              loop.post(1, () -> done.accept(new Result.Ok<>(value)));
            });
      }
    }

    @Override
    public boolean hasReplicaOn(int group, Address host) {
      return hasReplica.test(group, host.port() - 7000);
    }

    @Override
    public void hostedHere(BitSet shards) {
      hosted.put(loop.address, shards);
    }

    @Override
    public int groups() {
      return groups;
    }

    @Override
    public void fence(int shard, long assignment, Consumer<Result<Fence>> done) {
      request(
          syncMs.getAsLong(),
          () -> new Fence(FakeStore.this.fence(shard, assignment), NO_COLD_START),
          done);
    }

    @Override
    public void commit(int group, Commit commit, Consumer<Result<int[]>> done) {
      request(syncMs.getAsLong(), () -> apply(commit), done);
    }

    @Override
    public void check(int group, Commit commit, Consumer<Result<int[]>> done) {
      request(1, () -> apply(commit), done);
    }

    @Override
    public void read(Mark mark, byte[] key, Consumer<Result<Optional<byte[]>>> done) {
      if (mark.epoch() < epochs[mark.shard()]) {
        loop.post(1, () -> done.accept(new Result.Failed<>("a later epoch")));
      } else {
        request(1, () -> Optional.ofNullable(charter), done);
      }
    }

    @Override
    public void scan(Mark mark, byte[] from, byte[] to, int maxBytes, Consumer<Result<Page>> done) {
      throw new AssertionError("membership does not scan");
    }
  }
}
