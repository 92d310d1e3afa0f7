package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.standby.RegionSize;
import dev.tern.server.sight.ClusterRoom.OfRegion;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** East and south each store 30 GiB on three nodes, and have the west as their nearest. */
class ClusterRoomTest {
  private static final long GIB = 1L << 30;

  @Test
  void aRegionThatIsNearestToOthersNeedsTheDiskForThem() {
    assertThat(with(region("west", "east", 81, 2)).obstacle()).isEmpty();
    assertThat(with(region("west", "east", 80, 2)).obstacle())
        .contains("west-1 lacks 683 MiB of disk");
  }

  @Test
  void oneThatIsNearestToNoneNeedsItForOne() {
    ClusterRoom room =
        new ClusterRoom(
            List.of(
                region("east", "west", 41, 2),
                region("west", "east", 81, 2),
                region("south", "west", 40, 2)));

    assertThat(room.obstacle()).contains("south-1 lacks 683 MiB of disk");
  }

  @Test
  void eachGuestStoreNeedsItsMemory() {
    assertThat(with(region("west", "east", 81, 1)).obstacle())
        .contains("west-1 lacks 256 MiB of memory");
  }

  @Test
  void aSilentRegionIsNotTakenToHaveRoom() {
    assertThat(with(OfRegion.silent("west")).obstacle())
        .contains("a node of west has not said whether it has room");
  }

  @Test
  void aRegionsSizeDoesNotDependOnTheGuestsThatItHolds() {
    NodeRoom host = new NodeRoom("west-1", false, true, false, 45 * GIB, 15 * GIB, 31 * GIB, 0, 0);

    assertThat(new OfRegion("west", "east", true, Collections.nCopies(3, host)).size())
        .isEqualTo(region("west", "east", 41, 2).size())
        .isEqualTo(new RegionSize(20 * GIB, 33 * GIB));
  }

  private static ClusterRoom with(OfRegion west) {
    return new ClusterRoom(
        List.of(region("east", "west", 41, 2), west, region("south", "west", 41, 2)));
  }

  private static OfRegion region(String name, String nearest, long diskGib, long memoryGib) {
    NodeRoom node =
        new NodeRoom(
            name + "-1", false, true, false, 30 * GIB, 0, diskGib * GIB, memoryGib * GIB, GIB / 2);
    return new OfRegion(name, nearest, true, Collections.nCopies(3, node));
  }
}
