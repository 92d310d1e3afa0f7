package dev.tern.simulator.store;

import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.Directory;
import dev.tern.core.link.CommitMark;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.store.raft.StoreAdapters;
import dev.tern.testkit.invariant.Violation;
import dev.tern.testkit.world.World;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/**
 * Uses the store as a host does, from a loop of a node's own process. It fences a shard, reads it,
 * and then commits, checks and reads until it is deposed or moves on. A shard holds one value, to
 * which each write appends its id, so every answer shows a whole history. It also claims names.
 */
final class StoreClient {
  static final byte[] KEY = {'k'};
  private static final byte[] COPY_KEY = {'c'};
  private static final int LONGEST_GAP_MS = 250;
  private static final int HURRIED_GAP_MS = 20;
  private static final int LONGEST_IDLING_MS = 20_000;
  private static final int MAX_ATTEMPTS = 50;

  private final StoreCluster cluster;
  private final World world;
  private final String name;
  private final Loop loop;
  private final Store store;
  private final Directory directory;
  private final int shard;

  private long epoch;
  private int token;
  private long sequence;
  private long[] writes = {};

  StoreClient(StoreCluster cluster, String name, Loop loop, StoreAdapters adapters, int shard) {
    this.shard = shard;
    this.cluster = cluster;
    this.name = name;
    this.loop = loop;
    world = cluster.world;
    store = adapters.store();
    directory = adapters.directory();
  }

  void start() {
    later(this::fence);
    later(this::claim);
  }

  private void later(Runnable step) {
    loop.scheduleMs(
        loop.random().nextInt(cluster.hurried ? HURRIED_GAP_MS : LONGEST_GAP_MS),
        cluster.quiet || cluster.quietMachines.contains(name) ? () -> later(step) : step);
  }

  private void fence() {
    long askedNanos = world.nanos();
    store.fence(
        shard,
        1,
        result -> {
          if (result
              instanceof
              Result.Ok<Store.Fence>(Store.Fence(long granted, long coldStart, int drawn))) {
            epoch = granted;
            token = drawn;
            sequence = 0;
            world.trace(() -> name + " is granted epoch " + granted + " of " + subject());
            cluster.history.add(
                new StoreHistory.Grant(
                    subject(), name, askedNanos, world.nanos(), epoch, coldStart));
            read(askedNanos);
          } else {
            later(this::fence);
          }
        });
  }

  /**
   * @param currentNanos when the request began that last showed the epoch to be current
   */
  private void read(long currentNanos) {
    store.read(
        new Store.Mark(shard, epoch, token, sequence),
        KEY,
        result -> {
          if (result instanceof Result.Ok<Optional<byte[]>>(Optional<byte[]> value)) {
            hold(writesIn(value), currentNanos);
            later(this::act);
          } else {
            later(this::fence);
          }
        });
  }

  static long[] writesIn(Optional<byte[]> value) {
    ByteBuffer bytes = ByteBuffer.wrap(value.orElse(new byte[0]));
    long[] found = new long[bytes.remaining() / Long.BYTES];
    bytes.asLongBuffer().get(found);
    return found;
  }

  /** Leaves the shard to its new owner for a while. */
  private void yieldShard() {
    loop.scheduleMs(loop.random().nextInt(8 * LONGEST_GAP_MS), () -> later(this::fence));
  }

  private void act() {
    int draw = loop.random().nextInt(100);
    if (draw == 0) {
      idle(loop.random().nextInt(LONGEST_IDLING_MS));
    } else if (draw < 10) {
      fence();
    } else if (draw < 35) {
      check();
    } else if (draw < 40) {
      stageAndAppend();
    } else {
      append(new Output(), this::act);
    }
  }

  /** An idle owner sleeps through an outage, and then still believes in its epoch. */
  private void idle(int ms) {
    world.trace(() -> name + " idles for " + ms + " ms on " + subject());
    Loop.Timer alarm = loop.scheduleMs(ms, this::wake);
    cluster.idleOwners.put(this, alarm);
  }

  /** Ends its idling, if that has not ended yet. */
  void wakeEarly() {
    loop.execute(this::wake);
  }

  private void wake() {
    if (cluster.idleOwners.remove(this) instanceof Loop.Timer alarm) {
      alarm.cancel();
      later(this::check);
    }
  }

  private void check() {
    long askedNanos = world.nanos();
    store.check(
        store.groupOf(shard),
        batch(0, new Output()),
        result -> {
          if (isCurrent(result)) {
            hold(writes, askedNanos);
            later(this::act);
          } else {
            if (result instanceof Result.Failed) {
              later(this::act);
            } else {
              yieldShard();
            }
          }
        });
  }

  /** Stages the history, and puts it under a key of its own in the batch of the next write. */
  private void stageAndAppend() {
    ByteBuffer history = ByteBuffer.allocate(writes.length * Long.BYTES);
    history.asLongBuffer().put(writes);
    byte[] staged = history.array();
    Output stage = new Output();
    Commit.addWrite(stage, Commit.Operation.PUT, Commit.stagingKey(), staged, staged.length);
    Output join = new Output();
    Commit.addWrite(join, Commit.Operation.PUT_STAGED, COPY_KEY, staged, 0);
    Commit.addWrite(join, Commit.Operation.DELETE, Commit.stagingKey(), staged, 0);
    commit(stage, 1, () -> later(() -> append(join, () -> expectCopy(staged))));
  }

  private void expectCopy(byte[] staged) {
    store.read(
        new Store.Mark(shard, epoch, token, sequence),
        COPY_KEY,
        result -> {
          if (result instanceof Result.Ok<Optional<byte[]>>(Optional<byte[]> value)
              && !Arrays.equals(value.orElse(null), staged)) {
            throw new Violation(
                "staged values are whole",
                name + " reads other bytes than it staged in " + subject());
          }
          act();
        });
  }

  private void append(Output changes, Runnable next) {
    long write = cluster.history.newWrite();
    long askedNanos = world.nanos();
    byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(write).array();
    Commit.addWrite(changes, Commit.Operation.APPEND, KEY, value, value.length);
    if (cluster.marks instanceof BatchMarks marks) {
      marks.add(changes, write, new CommitMark(epoch, token, sequence + 1), writes);
    }
    AskedWrite asked = new AskedWrite(write, shard, store, askedNanos, Long.MAX_VALUE, -1);
    cluster.writes.put(write, asked);
    commit(
        changes,
        1,
        () -> {
          long[] longer = Arrays.copyOf(writes, writes.length + 1);
          longer[writes.length] = write;
          cluster.writes.put(write, asked.confirmedAt(world.nanos()));
          hold(longer, askedNanos);
          cluster.confirmed(subject(), askedNanos);
          later(loop.random().nextInt(4) == 0 ? () -> read(askedNanos) : next);
        });
  }

  private void commit(Output changes, int attempt, Runnable confirmed) {
    store.commit(
        store.groupOf(shard),
        batch(sequence + 1, changes),
        result -> {
          if (isCurrent(result)) {
            sequence++;
            confirmed.run();
          } else if (result instanceof Result.Failed && attempt < MAX_ATTEMPTS) {
            world.count("store client: a commit was repeated");
            later(() -> commit(changes, attempt + 1, confirmed));
          } else {
            yieldShard();
          }
        });
  }

  private Commit batch(long number, Output changes) {
    Output commit = new Output();
    Commit.addBatch(commit, shard, epoch, token, number, changes);
    // In spells that all clients share, as hosts do the long beat.
    return new Commit(commit.toBytes(), world.millis() / 3000 % 3 != 0);
  }

  private static boolean isCurrent(Result<int[]> result) {
    return result instanceof Result.Ok<int[]>(int[] stale) && stale.length == 0;
  }

  private void hold(long[] state, long askedNanos) {
    writes = state;
    cluster.seen = cluster.seen.merge(Objects.requireNonNull(store.shipping()).seen());
    world.trace(() -> name + " is told of " + state.length + " writes in " + subject());
    cluster.history.add(new StoreHistory.View(subject(), name, askedNanos, world.nanos(), state));
  }

  private String subject() {
    return cluster.subject(shard);
  }

  /** Claims a new name or an old one. Each claim names another region, so a second winner shows. */
  private void claim() {
    int newest = (int) (world.millis() / 500);
    int number = loop.random().nextBoolean() ? newest : loop.random().nextInt(newest + 1);
    String subject = "name " + number + " of directory " + cluster.directoryLife;
    long askedNanos = world.nanos();
    directory.claim(
        ActorId.of(1, "name-" + number),
        (int) cluster.history.newWrite(),
        result -> {
          if (result instanceof Result.Ok<Claim>(Claim claim)) {
            long[] winner = {claim.location().region()};
            world.trace(() -> name + " is told that claim " + winner[0] + " won " + subject);
            cluster.history.add(
                new StoreHistory.View(subject, name, askedNanos, world.nanos(), winner));
            cluster.confirmed(StoreCluster.DIRECTORY, askedNanos);
          }
          loop.scheduleMs(6 * LONGEST_GAP_MS, () -> later(this::claim));
        });
  }
}
