package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.InDoubt;
import dev.tern.api.Lost;
import dev.tern.api.Reading;
import dev.tern.api.Refused;
import dev.tern.api.Tern;
import dev.tern.api.Watch;
import dev.tern.client.TernClient;
import dev.tern.lanternfall.probe.MultiLogRef;
import dev.tern.lanternfall.probe.SingleLogRef;
import dev.tern.local.ClusterSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Java clients in two regions watch logs that change owner, and lose a node, while they grow. */
@EnabledOnOs(OS.LINUX)
class WatchIT {
  private static final int LOGS = 24;
  private static final int FIRST_FROM_OREGON = 16;
  private static final List<String> ENTRIES =
      IntStream.range(0, 24).mapToObj(String::valueOf).toList();

  @Test
  @Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void watchersNeverGoBackwardsThroughAKillAndAHandover() throws IOException {
    try (TestCluster cluster = new TestCluster(WatchIT.class)) {
      cluster.run(
          "up --regions 2 --nodes 3 --loops 1 --heap-mib 384 --base-port "
              + ClusterSpec.freeBasePort());
      Tern virginia = cluster.client("virginia");
      Tern oregon = cluster.client("oregon");
      appendToAll(virginia, ENTRIES.getFirst()).join();
      waitingOnTheClientsThreadThrows(cluster.client("virginia"));
      List<Watcher> watchers = new ArrayList<>();
      for (int log = 0; log < LOGS; log++) {
        watchers.add(new Watcher(virginia, log, 0));
        watchers.add(new Watcher(oregon, log, FIRST_FROM_OREGON));
      }

      for (int i = 1; i < ENTRIES.size(); i++) {
        CompletableFuture<?> appended =
            appendToAll(i < FIRST_FROM_OREGON ? virginia : oregon, ENTRIES.get(i));
        if (i == 8) {
          cluster.killFromOutside("virginia-2");
        }
        appended.join();
      }

      watchers.forEach(Watcher::check);
    }
  }

  private static void waitingOnTheClientsThreadThrows(TernClient tern) {
    CompletableFuture<Integer> waiting =
        CompletableFuture.supplyAsync(
            () -> SingleLogRef.of(tern, "log-0").entries().thenApply(List::size).join(),
            tern.loop()::execute);
    assertThatThrownBy(waiting::join).hasMessageContaining("thenCompose");
  }

  private static CompletableFuture<?> appendToAll(Tern tern, String entry) {
    return CompletableFuture.allOf(
        IntStream.range(0, LOGS)
            .mapToObj(log -> append(tern, log, entry, 0))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Odd logs are multi-instance. Even ones move to the region that appends. */
  private static CompletableFuture<Integer> append(Tern tern, int log, String entry, int losses) {
    String name = entry + "/" + losses;
    CompletableFuture<Integer> attempt =
        log % 2 == 0
            ? SingleLogRef.of(tern, "log-" + log).moveHere().withIdempotencyKey(name).append(entry)
            : MultiLogRef.of(tern, "log-" + log).withIdempotencyKey(name).append(entry);
    return attempt.exceptionallyCompose(
        failure ->
            switch (failure) {
              case Refused _, InDoubt _ -> append(tern, log, entry, losses);
              case Lost _ -> append(tern, log, entry, losses + 1);
              default -> CompletableFuture.failedFuture(failure);
            });
  }

  private static final class Watcher {
    private final List<Reading<List<String>>> seen = new CopyOnWriteArrayList<>();
    private final CompletableFuture<Boolean> sawAll = new CompletableFuture<>();
    private final Watch watch;

    private final int firstOwn;

    Watcher(Tern tern, int log, int firstOwn) {
      this.firstOwn = firstOwn;
      watch =
          log % 2 == 0
              ? SingleLogRef.of(tern, "log-" + log).watching().entries(this::pushed)
              : MultiLogRef.of(tern, "log-" + log).watching().entries(this::pushed);
    }

    private void pushed(Reading<List<String>> reading) {
      seen.add(reading);
      if (reading.version() == ENTRIES.size()) {
        sawAll.complete(true);
      }
    }

    void check() {
      CompletableFuture.anyOf(sawAll, watch.ended()).join();
      watch.close();
      assertThat(seen).extracting(Reading::version).hasSizeGreaterThan(2).isSorted();
      for (Reading<List<String>> reading : seen) {
        int version = (int) reading.version();
        List<String> expected = new ArrayList<>(ENTRIES.subList(0, version));
        if (reading.tentative()) {
          // One append is open at a time. A region's first may be made before the others' last is
          // in.
          expected.add(ENTRIES.get(Math.max(version, firstOwn)));
        }
        assertThat(reading.result()).isEqualTo(expected);
      }
    }
  }
}
