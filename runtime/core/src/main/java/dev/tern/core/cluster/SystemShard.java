package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One coordinator's hold on {@link Store#SYSTEM_SHARD}. It retries until it is closed or deposed.
 */
final class SystemShard {
  static final byte[] CHARTER_KEY = {'c'};
  private static final long FIRST_RETRY_MS = 50;
  private static final long LAST_RETRY_MS = 400;
  private static final long CHECK_MS = 500;

  private final Loop loop;
  private final PauseAwareClock clock;
  private final Store store;
  private long epoch;
  private int token;
  private long sequence;
  private boolean closed;
  private boolean deposed;
  private boolean checking;
  private long checkedAtMs = MembershipTimeouts.NEVER;
  private long confirmedAtMs = MembershipTimeouts.NEVER;
  private boolean failing;
  private long failingSinceMs;

  SystemShard(Loop loop, PauseAwareClock clock, Store store) {
    this.loop = loop;
    this.clock = clock;
    this.store = store;
  }

  /** 0 until fenced. */
  long epoch() {
    return epoch;
  }

  boolean deposed() {
    return deposed;
  }

  /** The last time at which nobody else had fenced the shard. */
  long confirmedAtMs() {
    return confirmedAtMs;
  }

  /** For how long every request has failed. */
  long failingMs() {
    return failing ? clock.since(failingSinceMs) : 0;
  }

  /** Fences the shard, and reads what the last coordinator left. */
  void open(Consumer<CoordinatorRecord> opened) {
    this.<Store.Fence>persist(
        done -> store.fence(Store.SYSTEM_SHARD, 0, done),
        granted -> {
          epoch = granted.epoch();
          token = granted.token();
          checkedAtMs = clock.nowMs();
          load(opened);
        });
  }

  private void load(Consumer<CoordinatorRecord> opened) {
    Store.Mark mark = new Store.Mark(Store.SYSTEM_SHARD, epoch, token, 0);
    this.<Optional<byte[]>>persist(
        done -> store.read(mark, CHARTER_KEY, done),
        value ->
            opened.accept(
                value
                    .map(Input::new)
                    .map(CoordinatorRecord::read)
                    .orElse(CoordinatorRecord.BLANK)));
  }

  /** Saves a charter. The next save must wait for this one. */
  void save(CoordinatorRecord charter, Runnable saved) {
    Output value = new Output();
    charter.write(value);
    Output writes = new Output();
    Commit.addWrite(writes, Commit.Operation.PUT, CHARTER_KEY, value.array(), value.size());
    Commit commit = commit(++sequence, writes);
    this.<int[]>persist(
        done -> store.commit(0, commit, done),
        stale -> {
          deposed |= stale.length > 0;
          if (!deposed) {
            saved.run();
          }
        });
  }

  /** Checks the epoch now and then, since a rival that cannot be heard may have taken it. */
  void tick() {
    if (epoch == 0 || checking || clock.since(checkedAtMs) < CHECK_MS) {
      return;
    }
    checking = true;
    checkedAtMs = clock.nowMs();
    store.check(
        0,
        commit(0, new Output(0)),
        result -> {
          checking = false;
          note(result);
          if (result instanceof Result.Ok<int[]>(int[] stale)) {
            deposed |= stale.length > 0;
            confirmedAtMs = deposed ? confirmedAtMs : checkedAtMs;
          }
        });
  }

  void close() {
    closed = true;
  }

  private Commit commit(long number, Output writes) {
    Output bytes = new Output();
    Commit.addBatch(bytes, Store.SYSTEM_SHARD, epoch, token, number, writes);
    return new Commit(bytes.toBytes());
  }

  private <T> void persist(Consumer<Consumer<Result<T>>> request, Consumer<T> then) {
    if (closed) {
      return;
    }
    request.accept(
        result -> {
          note(result);
          if (result instanceof Result.Ok<T>(T value)) {
            if (!closed) {
              then.accept(value);
            }
          } else if (result.equals(new Result.Failed<T>(Store.TOO_EARLY))) {
            // The store has lost an earlier save, so only a new reign can write another.
            deposed = true;
          } else {
            loop.scheduleMs(
                Math.clamp(failingMs() / 8, FIRST_RETRY_MS, LAST_RETRY_MS),
                () -> persist(request, then));
          }
        });
  }

  private void note(Result<?> result) {
    if (!failing) {
      failingSinceMs = clock.nowMs();
    }
    failing = result instanceof Result.Failed;
  }
}
