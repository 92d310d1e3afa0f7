package dev.tern.simulator.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.store.raft.machine.RegionRules;
import dev.tern.store.raft.machine.TableMachine;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A replica is killed while it puts its leader's files in place of its own (A9001). */
final class CopyCutShortTest {
  @Test
  void itLeavesNoTablesThatAnErasureWouldMiss() throws IOException {
    int changes = 1;
    for (SimDisk disk = new SimDisk(); isKilledAt(changes, disk); disk = new SimDisk()) {
      open(disk.mount()).close();

      assertThat(disk.files().keySet())
          .as("after a kill at change %d", changes++)
          .allMatch(it -> it.startsWith("/machine/tables/") || it.startsWith("/copied/"));
    }
    assertThat(changes).isGreaterThan(5);
  }

  private static boolean isKilledAt(int changes, SimDisk disk) throws IOException {
    Path root = disk.mount();
    Path copied = root.resolve("copied");
    try (TableMachine machine = open(root)) {
      machine.save(copied);
      machine.load(copied);
      disk.crashAt(changes, disk::unmount);
      try {
        machine.load(copied);
        return false;
      } catch (IOException killed) {
        return true;
      }
    }
  }

  private static TableMachine open(Path root) throws IOException {
    return new TableMachine(root.resolve("machine"), new RegionRules(0, 1), FileTables::new);
  }
}
