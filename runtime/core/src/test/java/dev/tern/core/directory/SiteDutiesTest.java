package dev.tern.core.directory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Topology.Region;
import dev.tern.core.directory.Topology.Standing;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class SiteDutiesTest {
  private static final Region EAST = new Region(1, "east", Standing.ACTIVE, 0, List.of());
  private static final Region WEST = new Region(2, "west", Standing.ACTIVE, 0, List.of());
  private static final Region LEFT = new Region(3, "south", Standing.LEFT, 1, List.of());

  @Test
  void theDisksOfARegionThatHasLeftAreKeptWhileAnotherNeedsThem() {
    Standby asStandby = Standby.NEVER.renewed(LEFT.id(), EAST.id(), 1);
    Standby asSpare = Standby.NEVER.renewed(EAST.id(), LEFT.id(), 1);

    assertThat(needOf(asStandby).orElseThrow()).contains("south is the standby of west");
    assertThat(needOf(asSpare).orElseThrow()).contains("south is the spare of west");
    assertThat(needOf(asStandby.promoted()).orElseThrow()).contains("west runs on the machines");
    assertThat(needOf(asSpare.promoted())).isEmpty();
  }

  @Test
  void aLeaveWaitsForARegionThatIsLostInARefillUntilThatIsRestored() {
    Region leaver = LEFT.with(Standing.LEAVING, EAST.id());
    Region west = WEST.with(Standby.NEVER.renewed(leaver.id(), 0, 1).renewed(EAST.id(), 0, 1));

    for (Standing standing :
        List.of(Standing.ACTIVE, Standing.FENCING, Standing.LOST, Standing.RECOVERED)) {
      Topology topology = Topology.EMPTY.with(EAST).with(west.with(standing, 0)).with(leaver);
      assertThat(new SiteDuties(topology, leaver).beforeLeaving().isEmpty())
          .as("whether it may end while the west is %s", standing)
          .isEqualTo(standing == Standing.RECOVERED);
    }
  }

  @Test
  void anErasureWaitsForMachinesThatOutliveTheirRegion() {
    Topology topology =
        Topology.EMPTY
            .with(EAST)
            .with(WEST.with(Standby.NEVER.renewed(LEFT.id(), 0, 1).promoted()));
    Region active = LEFT.with(Standing.ACTIVE, 0);

    assertThat(new SiteDuties(topology.with(LEFT), LEFT).beforeErasure()).isPresent();
    assertThat(new SiteDuties(topology.with(active), active).beforeErasure()).isEmpty();
  }

  @Test
  void aGuestThatHasLeftDoesNotGiveAwayItsHoldersMachines() {
    Region guest =
        WEST.with(Standby.NEVER.renewed(EAST.id(), 0, 1).promoted()).with(Standing.LEFT, EAST.id());
    Topology topology = Topology.EMPTY.with(EAST).with(guest).with(LEFT);

    assertThat(new SiteDuties(topology, guest).fateOfMachines())
        .contains("machines of east")
        .doesNotContain("may be destroyed");
    assertThat(new SiteDuties(topology, LEFT).fateOfMachines()).contains("may be destroyed");
  }

  private static Optional<String> needOf(Standby west) {
    return new SiteDuties(Topology.EMPTY.with(EAST).with(WEST.with(west)).with(LEFT), LEFT)
        .beforeDestruction();
  }
}
