package dev.tern.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.ActorId;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A restore reads every row of the surviving regions, and one of them cannot be read. */
final class DamagedSurvivorTest {
  @Test
  @ExpectedToFail("X1001")
  void aDamagedRowDoesNotFailItsShard(@TempDir Path folder) {
    Drill drill = new Drill(1, "tern", 0, "east", "west", "south");
    ActorId damaged = ActorId.of(SingleProbeType.INSTANCE.id(), "damaged");
    drill.confirm("east", SingleProbeRef.Requests.append(damaged.key(), 1, 0));
    drill.confirm("west", SingleProbeRef.Requests.append("ana", 1, 0));
    BackupFolder backup = drill.backUp(folder);
    SimRegion east = drill.region("east");
    east.nodes().forEach(SimNode::crash);
    east.store()
        .poke(damaged.shard(), StoreKeys.image(StoreKeys.Role.HOME, damaged), new byte[] {0x7f});
    east.nodes().forEach(SimNode::start);
    drill.world.runForMs(10_000);
    assertThat(drill.cluster.count(HostStats.Event.SHARD_CRASHED)).as("before the loss").isZero();

    drill.region("west").destroy();
    drill.declareLost("west");
    drill.world.runUntil(drill.beginRestore("east", backup)::isDone, 120_000);

    assertThat(drill.cluster.count(HostStats.Event.SHARD_CRASHED)).as("in the restore").isZero();
  }
}
