package dev.tern.store.raft;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/**
 * Stops a follower under a steady load of short-lived pages, and times its return. Arguments: MB a
 * second, MB of lasting data, seconds away, scratch folder.
 */
final class CatchUpBenchmark {
  private static final String GROUP = "shards-0";
  private static final int ROUND_MS = 4;
  private static final int LIVE_PAGES = 50;
  private static final int MOST_IN_FLIGHT = 32;
  private static final int LASTING_VALUE_BYTES = 1000;

  private final Rig rig;
  private final int[] tokens = new int[Limits.SHARDS];
  private final Rig.Caller caller;
  private final byte[] page;
  private final AtomicLong confirmed = new AtomicLong();
  private long sequence;
  private int inFlight;

  private CatchUpBenchmark(Rig rig, Rig.Caller caller, int megabytesASecond) {
    this.rig = rig;
    this.caller = caller;
    page = new byte[megabytesASecond * 1000 * ROUND_MS];
    new Random(1).nextBytes(page);
  }

  static void main(String[] args) throws IOException {
    Path folder = Files.createTempDirectory(Path.of(args[3]), "store");
    try (Rig rig = new Rig(folder)) {
      List<Node> nodes = rig.nodes("home", 3);
      for (Node node : nodes) {
        rig.start(StoreSettings.defaults(node, nodes, 1, Rig.addresses(nodes), 512 << 20));
      }
      rig.awaitReady();
      CatchUpBenchmark benchmark =
          new CatchUpBenchmark(rig, rig.caller(nodes, 1), Integer.parseInt(args[0]));
      benchmark.load(Integer.parseInt(args[1]));
      benchmark.run(nodes, Integer.parseInt(args[2]));

    } finally {
      DurableFolders.delete(folder);
    }
    System.exit(0);
  }

  private void load(int megabytes) {
    for (int shard = 0; shard <= Math.min(megabytes, Limits.SHARDS - 1); shard++) {
      int fenced = shard;
      tokens[shard] =
          caller
              .<Store.Fence>call((adapters, done) -> adapters.store().fence(fenced, 1, done))
              .token();
    }
    for (int megabyte = 0; megabyte < megabytes; megabyte++) {
      Output writes = new Output();
      for (int i = 0; i < 1000; i++) {
        Commit.addWrite(
            writes, Commit.Operation.PUT, key(megabyte * 1000L + i), page, LASTING_VALUE_BYTES);
      }
      int shards = Limits.SHARDS - 1;
      Commit commit = commit(1 + megabyte % shards, 1 + megabyte / shards, writes);
      caller.<int[]>call((adapters, done) -> adapters.store().commit(0, commit, done));
    }
  }

  private void run(List<Node> nodes, int awaySeconds) {
    caller.loop().execute(() -> write(System.nanoTime()));
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(15));
    Node leader = rig.leader(GROUP);
    Node follower = nodes.stream().filter(it -> !it.equals(leader)).findFirst().orElseThrow();
    rig.stop(follower);
    LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(awaySeconds));
    long logMegabytes = health(leader).logBytes() / 1_000_000;
    long confirmedBefore = confirmed.get();
    long startNanos = System.nanoTime();
    rig.restart(follower);
    rig.eventually(
        "the follower within 0.2 s of the leader",
        () -> health(follower).appliedIndex() > health(leader).appliedIndex() - 200 / ROUND_MS);
    double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
    System.out.printf(
        "caught up in %.1f s, while %.0f MB/s were confirmed; the leader's log was %d MB%n",
        seconds,
        (double) (confirmed.get() - confirmedBefore) * page.length / 1e6 / seconds,
        logMegabytes);
  }

  private void write(long dueNanos) {
    long nextNanos = dueNanos + TimeUnit.MILLISECONDS.toNanos(ROUND_MS);
    caller.loop().schedule(nextNanos - System.nanoTime(), () -> write(nextNanos));
    if (inFlight == MOST_IN_FLIGHT) {
      return;
    }
    inFlight++;
    Output writes = new Output(page.length + 64);
    Commit.addWrite(writes, Commit.Operation.PUT, key(++sequence), page, page.length);
    Commit.addWrite(writes, Commit.Operation.DELETE, key(sequence - LIVE_PAGES), page, 0);
    caller
        .adapters()
        .store()
        .commit(
            0,
            commit(0, sequence, writes),
            result -> {
              inFlight--;
              confirmed.addAndGet(result instanceof Result.Ok ? 1 : 0);
            });
  }

  private ReplicaHealth health(Node node) {
    return rig.store(node).health().get(GROUP);
  }

  private Commit commit(int shard, long sequence, Output writes) {
    Output commit = new Output(writes.size() + 32);
    Commit.addBatch(commit, shard, 1, tokens[shard], sequence, writes);
    return new Commit(commit.toBytes());
  }

  private static byte[] key(long number) {
    return new Output().writeByte('x').writeLong(number).toBytes();
  }
}
