package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.shard.HostStats;
import dev.tern.server.sight.Stall.Cause;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Each test plants a stall, and waits to see it named. */
@Timeout(60)
class StallMonitorTest {
  private final BlockingQueue<Stall> seen = new LinkedBlockingQueue<>();
  private final StallMonitor watch = StallMonitor.start(seen::addAll);

  @AfterEach
  void stop() {
    watch.close();
  }

  @Test
  void aBlockedLoopIsNamed() throws InterruptedException {
    try (Transport transport = Transport.client(TransportSettings.of("test", "west"))) {
      Endpoint loop = transport.endpoint(3);
      loop.onTurn(watch.watchLoop("host 3"));
      loop.scheduleMs(1000, () -> LockSupport.parkNanos(300_000_000));

      Stall stall = await(it -> it.cause() == Cause.LOOP && it.lengthMs() >= 250);

      assertThat(stall.detail()).isEqualTo("host 3");
    }
  }

  @Test
  void aSlowSyncIsNamedAndAQuickOneIsNot() throws InterruptedException {
    watch.synced(9_000_000);
    watch.synced(140_000_000);

    assertThat(await(it -> it.cause() == Cause.SYNC).lengthMs()).isEqualTo(140);
    assertThat(watch.stalledSeconds(Cause.SYNC)).isEqualTo(0.14);
  }

  @Test
  void aCollectionIsNamed() {
    List<int[]> toMark = IntStream.range(0, 2_000_000).mapToObj(_ -> new int[1]).toList();
    while (seen.stream().noneMatch(it -> it.cause() == Cause.COLLECTION) && !Thread.interrupted()) {
      System.gc();
      LockSupport.parkNanos(200_000_000);
    }

    assertThat(seen).anyMatch(it -> it.cause() == Cause.COLLECTION);
    assertThat(toMark.getLast()).hasSize(1);
  }

  @Test
  void shardMovesAndColdReadsAreNamed() throws InterruptedException {
    HostStats stats = new HostStats();
    stats.add(HostStats.Event.SHARD_OPENED, 7);
    stats.add(HostStats.Event.CALL, 1000);
    stats.add(HostStats.Event.ACTOR_LOADED, 400);
    watch.watchHost(stats);

    assertThat(await(it -> it.cause() == Cause.SHARD_MOVES).detail()).isEqualTo("7 opened");
    assertThat(await(it -> it.cause() == Cause.COLD_READS).detail()).isEqualTo("400 in 1000 calls");
  }

  @Test
  void stealAndPressureAreSharesOfTheTimeSinceTheLastSample(@TempDir Path proc) throws IOException {
    Files.createDirectory(proc.resolve("pressure"));
    MachinePressure machine = new MachinePressure(proc);
    Files.writeString(proc.resolve("stat"), "cpu  100 0 100 700 0 0 0 100 0 0\n");
    Files.writeString(proc.resolve("pressure/cpu"), "some avg10=1.50 total=9000000\n");
    assertThat(machine.sample(1000)).isEmpty();

    Files.writeString(proc.resolve("stat"), "cpu  140 0 100 744 0 0 0 116 0 0\n");
    Files.writeString(proc.resolve("pressure/cpu"), "some avg10=1.50 total=9300000\n");
    assertThat(machine.sample(1000)).isEqualTo(Map.of(Cause.STEAL, 16L, Cause.CPU_PRESSURE, 30L));
  }

  @Test
  void aLineOfTheLogIsReadBackInEitherFormat() {
    List<Stall> stalls =
        List.of(new Stall(Cause.LOOP, "host 0", 4900, 12), new Stall(Cause.SYNC, "", 5000, 140));
    String message = Stall.describe(stalls, 5000);

    assertThat(Stall.parse("INFO StallWatch: " + message)).isEqualTo(stalls);
    assertThat(Stall.parse("{\"formattedMessage\":\"" + message + "\"}")).isEqualTo(stalls);
  }

  private Stall await(Predicate<Stall> wanted) throws InterruptedException {
    Stall stall = seen.take();
    while (!wanted.test(stall)) {
      stall = seen.take();
    }
    return stall;
  }
}
