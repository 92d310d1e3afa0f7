package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.directory.Standby;
import dev.tern.core.standby.RegionSize;
import dev.tern.core.store.DiskRoom;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Five regions that differ in their data and in their disks. */
class PlacingByBytesTest {
  private static final int REGIONS = 5;

  private final Map<Integer, RegionSize> sizes = new HashMap<>();
  private World world;
  private StandbyCluster sites;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void standbysThatGrowMoveBeforeAnyDiskIsFullAndThenRest(long seed) {
    found(seed);
    SplittableRandom random = new SplittableRandom(seed);
    // One has little data and room for all, and the others room for one copy each or none.
    int roomy = random.nextInt(1, REGIONS + 1);
    measure(
        id ->
            id == roomy
                ? new RegionSize(1, 250)
                : new RegionSize(random.nextInt(10, 40), random.nextInt(5, 60)));

    assertAllComeToFitAndThenRest();
  }

  /** The small copy would fit in any region, and the large one only where the small one is. */
  @Test
  @ExpectedToFail("N17")
  void aSmallCopyMakesWayForALargeOne() {
    found(1);
    SimRegion home = sites.sites().getFirst();
    int large = home.entry().orElseThrow().id();
    List<Integer> taken = List.of(large, sites.planOf(home).region());
    SimRegion other =
        sites.sites().stream()
            .filter(it -> !taken.contains(sites.planOf(it).region()))
            .findFirst()
            .orElseThrow();
    int small = other.entry().orElseThrow().id();
    int roomy = sites.planOf(other).region();
    Map<Integer, Integer> copies = Map.of(large, 100, small, 45);
    measure(id -> new RegionSize(copies.getOrDefault(id, 1), id == roomy ? 140 : 95));

    assertAllComeToFitAndThenRest();
  }

  private void assertAllComeToFitAndThenRest() {
    world.runForMs(40_000);
    long version = sites.topology().version();
    world.runForMs(15_000);

    assertThat(sizes.keySet())
        .as("%s, with standbys at %s", sizes, holders())
        .allMatch(it -> bytesAt(it) < sizes.get(it).roomBytes());
    assertThat(sites.topology().version()).isEqualTo(version);
    assertThat(sites.sites()).allMatch(it -> sites.planOf(it).phase() == Standby.Phase.READY);
  }

  @Test
  void aCopyIsNotBegunWhereItCannotFit() {
    found(1);
    SimRegion home = sites.sites().getFirst();
    int own = home.entry().orElseThrow().id();
    int holder = sites.planOf(home).region();
    measure(id -> new RegionSize(id == own ? 100 : 1, id == holder ? 110 : 50));

    sites.machinesOf(holder).store().leaveRoom(DiskRoom.SHORT);

    for (int step = 0; step < 200; step++) {
      world.runForMs(100);
      assertThat(sites.planOf(home).successor()).isIn(0, holder);
    }
    assertThat(sites.planOf(home).region()).isEqualTo(holder);
  }

  @Test
  void whereThereIsRoomForAllNoStandbyMoves() {
    found(1);
    long version = sites.topology().version();

    measure(id -> new RegionSize(10, 60L * id));
    world.runForMs(10_000);

    assertThat(sites.topology().version()).isEqualTo(version);
  }

  /** To move it there, the full standby would have to do without the spare for a while. */
  @Test
  void aFullStandbyKeepsItsSpareThoughThatHasMoreRoom() {
    found(1, 3);
    SimRegion home = sites.sites().getFirst();
    Standby plan = sites.planOf(home);
    sites.machinesOf(plan.region()).store().leaveRoom(DiskRoom.SHORT);
    world.runForMs(2000);

    measure(id -> new RegionSize(10, id == plan.region() ? 10 : 1000));
    world.runForMs(5000);
    List<Answer> answers = new ArrayList<>();
    StandbyCluster.clientOf(home)
        .caller()
        .call(CoinJarRef.Requests.buy(home.mintedKey("purse"), 1), answers::add);
    world.runForMs(2000);

    assertThat(answers).singleElement().isInstanceOf(Answer.Confirmed.class);
    assertThat(sites.planOf(home)).isEqualTo(plan);
  }

  private void found(long seed) {
    found(seed, REGIONS);
  }

  private void found(long seed, int regions) {
    world = new World(seed);
    sites = new StandbyCluster(world, true);
    for (int i = 0; i < regions; i++) {
      sites.cluster.start(new RegionShape("region" + i, 1, 1, 1, 1 << 20));
    }
    sites.awaitServing();
    world.runForMs(70_000); // By then distance alone moves no standby.
    sites.awaitProtected();
  }

  private void measure(IntFunction<RegionSize> sizeOf) {
    sites.topology().regions().forEach(it -> sizes.put(it.id(), sizeOf.apply(it.id())));
    sites.cluster.nodes().stream()
        .flatMap(it -> it.hosts().stream())
        .forEach(it -> it.standby().noteSizes(Map.copyOf(sizes)));
  }

  private List<Integer> holders() {
    return sites.topology().regions().stream().map(it -> it.standby().region()).toList();
  }

  private long bytesAt(int holder) {
    return sites.topology().regions().stream()
        .filter(it -> it.standby().region() == holder)
        .mapToLong(it -> sizes.get(it.id()).copyBytes())
        .sum();
  }
}
