package dev.tern.cli;

import dev.tern.client.TernClient;
import dev.tern.lanternfall.PlayerRef;
import dev.tern.local.LocalCluster;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/**
 * Times one caller who makes each call when the last has been answered. Its arguments are the
 * folder of a cluster from {@code tern up}, and a region. See journal/beat.md.
 */
public final class CallsInTurnBenchmark {
  private static final long ROUND_NANOS = 3_000_000_000L;
  private static final int MOST_CALLS = 100_000;
  private static final int ACTORS = 100;

  private CallsInTurnBenchmark() {}

  public static void main(String[] args) {
    LocalCluster cluster = LocalCluster.open(Path.of(args[0]));
    try (TernClient tern = TernClient.builder().seeds(cluster.seeds(args[1])).connect()) {
      IntFunction<PlayerRef> player = i -> PlayerRef.of(tern, "p" + i % ACTORS);
      for (String round : new String[] {"first", "second", "third", "fourth"}) {
        time(round + " round, updates of many actors", i -> player.apply(i).earn(1));
        time(round + " round, reads of many actors", i -> player.apply(i).profile());
        time(round + " round, updates of one actor", _ -> player.apply(0).earn(1));
        time(round + " round, reads of one actor", _ -> player.apply(0).profile());
      }
    }
  }

  private static void time(String what, IntFunction<CompletableFuture<?>> call) {
    long[] nanos = new long[MOST_CALLS];
    int calls = 0;
    for (long start = System.nanoTime();
        calls < MOST_CALLS && System.nanoTime() - start < ROUND_NANOS;
        calls++) {
      long began = System.nanoTime();
      call.apply(calls).join();
      nanos[calls] = System.nanoTime() - began;
    }
    Arrays.sort(nanos, 0, calls);
    System.out.printf(
        "%s: p50 %.2f, p99 %.2f ms, of %d%n",
        what, nanos[calls / 2] / 1e6, nanos[calls * 99 / 100] / 1e6, calls);
  }
}
