package dev.tern.local;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Region;
import dev.tern.core.directory.Topology.Standing;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LostGuestTest {
  @Test
  void theLossOfAPromotedRegionIsNotTakenForThatOfItsHolder(@TempDir Path dir) {
    LocalCluster cluster =
        LocalCluster.create(
            dir,
            ClusterSpec.builder()
                .regions(2, 1, 1, 384)
                .basePort(ClusterSpec.freeBasePort())
                .build());
    ClusterFolder folder = new ClusterFolder(dir);
    folder.change(ledger -> ledger.sites.put("oregon", "virginia"));
    Region holder = new Region(1, "virginia", Standing.ACTIVE, 0, cluster.seeds("virginia"));
    Region guest =
        new Region(2, "oregon", Standing.LOST, 0, holder.seeds())
            .with(Standby.NEVER.renewed(holder.id(), 0, 1).promoted());

    cluster.growth().noteLost(Topology.EMPTY.with(holder).with(guest));

    assertThat(folder.read().lost).containsExactly("oregon");
  }
}
