package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.FaultRates;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backups and restores under load, crashes and a bad network. -Dtern.seeds=N runs more seeds. */
final class DisasterTest {
  private static final FaultRates MISHAPS =
      new FaultRates(0.0005, 0.002, 0.0005, 0.001, 0.002, 0.002, 0.001);

  @TempDir Path folder;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("tern.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aNewClusterHasAllThatWasConfirmedBeforeTheBackupAndAppliesNoRetryTwice(long seed) {
    Drill old = new Drill(seed, "tern", 0, "east", "west", "south");
    Traffic traffic = new Traffic(old);
    old.cluster.links().setMishaps(MISHAPS);
    old.world.runForMs(5000);
    long backupAtMs = old.world.millis();
    crashANodeSoon(old);
    BackupFolder backup = old.backUp(folder);

    Drill next = new Drill(seed, "tern-2", 3, "east", "west");
    next.cluster.links().setMishaps(MISHAPS);
    crashANodeSoon(next);
    next.restore("east", backup);
    calm(next);

    for (String key : traffic.keys()) {
      assertThat(next.confirm("west", Traffic.append(key, -1)))
          .as(key)
          .containsAll(traffic.tagsOf(key, it -> it.confirmedAtMs < backupAtMs));
    }
    // State and outcomes must be of one instant, or a retry is applied twice or not at all.
    traffic.updates.stream()
        .filter(it -> !Traffic.isMulti(it.key))
        .forEach(it -> next.confirm("east", it.request));
    for (String key : traffic.keys()) {
      assertThat(next.confirm("east", Traffic.append(key, -2)))
          .as(key)
          .doesNotHaveDuplicates()
          .contains(-1L)
          .containsAll(traffic.tagsOf(key, _ -> !Traffic.isMulti(key)));
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aRegionIsLostAndRestoredWhileTheOthersPlayOn(long seed) {
    Drill drill = new Drill(seed, "tern", 0, "east", "west", "south");
    Traffic traffic = new Traffic(drill);
    drill.cluster.links().setMishaps(MISHAPS);
    drill.world.runForMs(5000);
    long backupAtMs = drill.world.millis();
    BackupFolder backup = drill.backUp(folder);
    drill.world.runForMs(3000);

    // A region that dies often loses one link first, which leaves handovers half done.
    SimLinks.Cut limping =
        drill.silence(seed % 2 == 0 ? "west" : "south", seed % 2 == 0 ? "south" : "west");
    drill.world.runForMs(drill.world.random().nextInt(1500));
    drill.region("west").destroy();
    drill.cluster.links().remove(limping);
    drill.declareLost("west");
    drill.rejoin("west");
    long restoreAtMs = drill.world.millis();
    crashANodeSoon(drill);
    drill.restore(seed % 3 == 0 ? "south" : "west", backup);
    drill.world.runForMs(5000);
    traffic.stop();
    calm(drill);

    assertThat(traffic.updates).noneMatch(it -> it.undecided && !it.region.equals("west"));
    for (String key : traffic.keys()) {
      List<Long> log = new ArrayList<>(drill.confirm("east", Traffic.append(key, -1)));
      assertThat(log)
          .as(key)
          .doesNotHaveDuplicates()
          .containsAll(
              traffic.tagsOf(
                  key,
                  it ->
                      it.confirmedAtMs < backupAtMs
                          || (it.sentAtMs > restoreAtMs && it.confirmedAtMs != Long.MAX_VALUE)));
      for (String region : List.of("west", "south")) {
        log.add(-1L - log.size());
        assertThat(drill.confirm(region, Traffic.append(key, log.getLast())))
            .as(key)
            .isEqualTo(log);
      }
    }
  }

  private static void crashANodeSoon(Drill drill) {
    List<SimNode> nodes = drill.cluster.nodes();
    SimNode victim = nodes.get(drill.world.random().nextInt(nodes.size()));
    long delayNanos = drill.world.random().nextLong(8000 * World.MS);
    drill.world.after(delayNanos, victim::crash);
    drill.world.after(delayNanos + 2000 * World.MS, victim::start);
  }

  private static void calm(Drill drill) {
    drill.cluster.links().setMishaps(FaultRates.NONE);
    drill.world.runForMs(20_000);
  }
}
