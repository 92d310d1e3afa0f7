package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Ancestry;
import dev.tern.core.directory.Topology;
import dev.tern.core.directory.Topology.Region;
import dev.tern.core.directory.Topology.Standing;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RemoteRegionPollerTest {
  /** The directory's leader may be in any of them. */
  @Test
  void everyRegionThatWaitsForARestoreIsAsked() {
    List<Region> waiting =
        List.of(
            new Region(2, "east", Standing.ACTIVE, 0, List.of(), 7),
            new Region(3, "west", Standing.ACTIVE, 0, List.of(), 8));
    Topology topology = Topology.afterFormer(1).with(Ancestry.NONE.withWaiting(waiting));

    assertThat(RemoteRegionPoller.shown(topology, "east", List.of()))
        .map(Region::name)
        .containsExactly("former-1", "east", "west");
  }
}
