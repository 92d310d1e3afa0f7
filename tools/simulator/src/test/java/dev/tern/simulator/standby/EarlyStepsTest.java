package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.standby.EarlyMessage;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Tasks pay abroad, and their steps wait at the receiver. One of the region's groups ships later
 * than the other, and the region is destroyed and promoted with steps at every stage.
 */
final class EarlyStepsTest {
  private static final int JARS = 4;
  private static final int GAP_MS = 25;

  enum Meanwhile {
    NOTHING,
    THE_HOLDER_LEAVES,
    THE_RECEIVER_LEAVES,
    THE_LEADERS_CHANGE
  }

  private World world;
  private StandbyCluster sites;
  private int notices;

  @ParameterizedTest
  @CsvSource({
    "1, NOTHING, 45",
    "12, THE_HOLDER_LEAVES, 45",
    "23, THE_RECEIVER_LEAVES, 60",
    "32, THE_LEADERS_CHANGE, 45"
  })
  void noCoinArrivesWhoseGivingIsLost(long seed, Meanwhile meanwhile, int payments) {
    world = new World(seed);
    sites = new StandbyCluster(world, true);
    SimRegion home = start("home");
    List<SimRegion> others = List.of(start("east"), start("west"), start("south"), start("north"));
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    SimRegion holder = sites.machinesOf(sites.planOf(home).region());
    List<SimRegion> rest = others.stream().filter(it -> it != holder).toList();
    SimRegion abroad = rest.getFirst();
    SimRegion observer = rest.getLast();
    List<String> payers = jarsOf(home);
    List<String> payees = jarsOf(abroad);
    sites
        .cluster
        .internet()
        .onSend((_, it) -> notices += it instanceof EarlyMessage.Stored ? 1 : 0);
    home.store().logs().getFirst().delayShippingMs(150);

    for (int tag = 1; tag <= payments; tag++) {
      String task = home.mintedKey("task" + tag);
      StandbyCluster.clientOf(home)
          .caller()
          .call(
              CoinJarRef.Requests.pay(task, tag, payers.get(tag % JARS), payees.get(tag % JARS)),
              _ -> {});
      world.runForMs(GAP_MS);
      if (tag == 20) {
        switch (meanwhile) {
          case THE_HOLDER_LEAVES -> holder.nodes().getFirst().requestLeave(observer.name());
          case THE_RECEIVER_LEAVES -> abroad.nodes().getFirst().requestLeave(observer.name());
          case THE_LEADERS_CHANGE -> home.store().logs().forEach(it -> it.changeLeader());
          case NOTHING -> {}
        }
      }
    }
    home.destroyServers();
    sites.finish(sites.promote(observer, "home", sites::powerOff));
    world.runForMs(10_000);

    List<Integer> given = tagsIn(observer, payers).stream().map(it -> -it).toList();
    List<Integer> got = tagsIn(observer, payees);
    assertThat(notices).isPositive();
    assertThat(given).doesNotHaveDuplicates().hasSizeLessThan(payments);
    assertThat(got).isNotEmpty().doesNotHaveDuplicates().isSubsetOf(given);
  }

  private SimRegion start(String name) {
    return sites.cluster.start(new RegionShape(name, 1, 1, 2, 1 << 20));
  }

  private static List<String> jarsOf(SimRegion region) {
    return IntStream.range(0, JARS).mapToObj(it -> region.mintedKey("jar" + it)).toList();
  }

  private List<Integer> tagsIn(SimRegion through, List<String> jars) {
    List<Answer> answers = new ArrayList<>();
    jars.forEach(
        it ->
            StandbyCluster.clientOf(through)
                .caller()
                .call(CoinJarRef.Requests.tags(it), answers::add));
    world.runForMs(2000);
    assertThat(answers).hasSameSizeAs(jars).hasOnlyElementsOfType(Answer.Confirmed.class);
    return answers.stream()
        .map(it -> Objects.requireNonNull(((Answer.Confirmed) it).result()))
        .flatMap(it -> CoinJarType.TAGS.decode(it).stream())
        .toList();
  }
}
