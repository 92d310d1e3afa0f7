package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.standby.SiteCheck;
import dev.tern.core.store.DiskRoom;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.SimStore;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region of a marked build whose standby and spare are both full, as the others' witness. */
class ShutGateTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final List<SimRegion> all =
      Stream.of("shut", "east", "west")
          .map(name -> sites.cluster.start(new RegionShape(name, 1, 1, 2, 1 << 20)))
          .toList();
  private final SimRegion shut = all.get(0);
  private final SimRegion east = all.get(1);

  ShutGateTest() {
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherRegionServesAfterItsRestart(boolean allRestart) {
    assertThat(isConfirmed(east, note(east))).isTrue();
    fillHolders();
    assertThat(isConfirmed(shut, note(shut))).isTrue();
    Standby plan = sites.planOf(shut);

    (allRestart ? all : List.of(east)).forEach(ShutGateTest::restart);
    world.runForMs(10_000);

    assertThat(isConfirmed(east, note(east))).isTrue();
    assertThat(isConfirmed(east, CoinJarRef.Requests.buy(east.mintedKey("purse"), 1))).isTrue();
    assertThat(isConfirmed(shut, CoinJarRef.Requests.buy(shut.mintedKey("purse"), 1))).isFalse();
    assertThat(sites.planOf(shut)).isEqualTo(plan);
  }

  @Test
  void whatItAnsweredThenDoesNotStopItsSuccessor() {
    assertThat(isConfirmed(east, note(east))).isTrue();
    fillHolders();
    assertThat(isConfirmed(shut, note(shut))).isTrue();
    restart(east);
    world.runForMs(10_000);
    assertThat(isConfirmed(east, note(east))).isTrue();

    shut.destroyServers();
    all.subList(1, 3).forEach(it -> it.store().leaveRoom(DiskRoom.AMPLE));
    sites.finish(sites.promote(east, shut.name(), sites::powerOff));

    assertThat(isConfirmed(east, note(shut))).isTrue();
    assertThat(sites.sites().stream().flatMap(it -> it.nodes().stream()))
        .noneMatch(SimNode::stoppedForItsStore);
  }

  @Test
  void aSiteThatIsBeingPromotedSpeaksNoMoreThoughItHasNotHeard() {
    SiteCheck check = checkThatHearsNoMore();
    assertThat(passes(check)).isTrue();

    Topology.Region own = shut.entry().orElseThrow();
    Standby promoting = own.standby().in(Standby.Phase.PROMOTING);
    sites.cluster.directory().install(sites.topology().with(own.with(promoting)));

    assertThat(passes(check)).isFalse();
  }

  @Test
  void norDoesOneWhoseStoreIsBehindItsHolders() {
    SiteCheck check = checkThatHearsNoMore();
    SimStore.Copy old = shut.store().copy();
    assertThat(isConfirmed(shut, CoinJarRef.Requests.buy(shut.mintedKey("purse"), 1))).isTrue();
    fillHolders();

    shut.nodes().forEach(SimNode::losePower);
    shut.store().putBack(old);
    world.runForMs(3000);

    assertThat(passes(check)).isFalse();
  }

  private SiteCheck checkThatHearsNoMore() {
    SimProcess host = new SimProcess(world, shut.name(), "host", SimProcess.Role.CLIENT);
    return new SiteCheck(
        shut.store().connect(host),
        sites.cluster.directory().connect(host, shut.store()),
        new FixedRoutes(shut.entry().orElseThrow().id(), sites.topology()));
  }

  private boolean passes(SiteCheck check) {
    boolean[] passed = {false};
    check.ifCurrent(() -> passed[0] = true);
    world.runForMs(2000);
    return passed[0];
  }

  private void fillHolders() {
    all.subList(1, 3).forEach(it -> it.store().leaveRoom(DiskRoom.SHORT));
  }

  private static void restart(SimRegion site) {
    site.nodes().forEach(SimNode::losePower);
    site.store().coldStart();
    site.nodes().forEach(SimNode::start);
  }

  private static Request note(SimRegion home) {
    return CoinJarRef.Requests.note(home.mintedKey("jar"), 1);
  }

  private boolean isConfirmed(SimRegion through, Request request) {
    List<Answer> answers = new ArrayList<>();
    StandbyCluster.clientOf(through).caller().call(request, answers::add);
    world.runForMs(2500);
    return answers.stream().anyMatch(Answer.Confirmed.class::isInstance);
  }

  private record FixedRoutes(int region, Topology topology) implements Routes {
    @Override
    public @Nullable Address owner(int shard) {
      return null;
    }

    @Override
    public long dateMs(long steadyMs) {
      return steadyMs;
    }

    @Override
    public void doubt(int shard) {}

    @Override
    public void onChange(Runnable listener) {}
  }
}
