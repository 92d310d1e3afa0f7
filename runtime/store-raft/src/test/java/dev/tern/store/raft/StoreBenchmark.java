package dev.tern.store.raft;

import com.sun.management.OperatingSystemMXBean;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.core.store.Store.Mark;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.config.StoreSettings.WritePath;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Times three replicas and their caller, all in one process, at fixed rates: writes, then reads,
 * then claims. Arguments: write path, seconds of writes, scratch folder.
 */
final class StoreBenchmark {
  /** The requests of one round. */
  private interface Round {
    void start(Consumer<Result<?>> lastDone);
  }

  private static final long ROUND_NANOS = 2_000_000;
  private static final int ROUNDS_A_SECOND = 500;
  private static final int WARM_UP_ROUNDS = 5 * ROUNDS_A_SECOND;
  private static final int KEYS = 200_000;

  private final Rig.Caller caller;
  private final Store store;
  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] value = new byte[300];
  private final long[] sequences = new long[Limits.SHARDS];
  private final int[] tokens = new int[Limits.SHARDS];
  private int claimed;
  private int failures;

  private StoreBenchmark(Rig.Caller caller) {
    this.caller = caller;
    store = caller.adapters().store();
    random.nextBytes(value);
  }

  static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory(Path.of(args[2]), "store");
    try (Rig rig = new Rig(folder)) {
      List<Node> nodes = rig.nodes("home", 3);
      for (Node node : nodes) {
        rig.start(
            StoreSettings.defaults(node, nodes, 1, Rig.addresses(nodes), 256 << 20)
                .withWritePath(WritePath.valueOf(args[0])));
      }
      rig.eventually("the directory", () -> rig.serving("directory").size() == 3);
      new StoreBenchmark(rig.callerBeside(nodes.getFirst()))
          .run(args[0], Integer.parseInt(args[1]));
    } finally {
      DurableFolders.delete(folder);
    }
    System.exit(0);
  }

  private void run(String name, int seconds) {
    for (int next = 0; next < Limits.SHARDS; next++) {
      int shard = next;
      tokens[shard] =
          caller.<Store.Fence>call((adapters, done) -> store.fence(shard, 1, done)).token();
    }
    measure(name + " writes", 240, seconds, done -> store.commit(0, commit(240), done::accept));
    measure(name + " reads", 200, 5, done -> repeat(200, done, this::read));
    measure(name + " claims", 400, 10, done -> repeat(400, done, this::claim));
  }

  private Commit commit(int writes) {

    Map<Integer, Output> batches = new TreeMap<>();
    for (int i = 0; i < writes; i++) {
      int key = (int) Math.pow(KEYS, random.nextDouble());
      Output batch = batches.computeIfAbsent(key % Limits.SHARDS, _ -> new Output(400));
      Commit.addWrite(batch, Commit.Operation.PUT, name(key), value, value.length);
    }
    Output commit = new Output(writes * 400);
    batches.forEach(
        (shard, batch) ->
            Commit.addBatch(commit, shard, 1, tokens[shard], ++sequences[shard], batch));
    return new Commit(commit.toBytes());
  }

  private void read(Consumer<Result<?>> done) {
    int key = random.nextInt(KEYS);
    int shard = key % Limits.SHARDS;
    store.read(new Mark(shard, 1, tokens[shard], sequences[shard]), name(key), done::accept);
  }

  private void claim(Consumer<Result<?>> done) {
    caller.adapters().directory().claim(ActorId.of(1, "player-" + claimed++), 1, done::accept);
  }

  private void repeat(int times, Consumer<Result<?>> lastDone, Round request) {
    for (int i = 1; i < times; i++) {
      request.start(this::count);
    }
    request.start(lastDone);
  }

  private void count(Result<?> result) {
    failures += result instanceof Result.Failed ? 1 : 0;
  }

  /** Open loop: a round is timed from when it was due. */
  private void measure(String what, int perRound, int seconds, Round round) {
    long[] delays = new long[seconds * ROUNDS_A_SECOND];
    CompletableFuture<?>[] rounds = new CompletableFuture<?>[WARM_UP_ROUNDS + delays.length];
    long start = System.nanoTime() + TimeUnit.SECONDS.toNanos(1);
    for (int i = 0; i < rounds.length; i++) {
      long due = start + i * ROUND_NANOS;
      int timed = Math.max(0, i - WARM_UP_ROUNDS);
      CompletableFuture<Result<?>> answered = new CompletableFuture<>();
      rounds[i] =
          answered.thenAccept(this::count).thenRun(() -> delays[timed] = System.nanoTime() - due);
      caller
          .loop()
          .execute(
              () ->
                  caller
                      .loop()
                      .schedule(due - System.nanoTime(), () -> round.start(answered::complete)));
    }
    rounds[WARM_UP_ROUNDS].join();
    long cpuBefore = processCpuNanos();
    CompletableFuture.allOf(rounds).join();
    double cpuMicros = (double) (processCpuNanos() - cpuBefore) / 1e3;
    Arrays.sort(delays);
    System.out.printf(
        "%s, %d a second: %.2f us each, %d failed; ms: p50 %.1f, p99 %.1f, max %.1f%n",
        what,
        perRound * ROUNDS_A_SECOND,
        cpuMicros / delays.length / perRound,
        failures,
        (double) delays[delays.length / 2] / 1e6,
        (double) delays[delays.length * 99 / 100] / 1e6,
        (double) delays[delays.length - 1] / 1e6);
  }

  private static byte[] name(int key) {
    return new Output().writeString("actor").writeInt(key).toBytes();
  }

  private static long processCpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
