package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.recovery.Standbys;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.economy.CoinJarRef;
import dev.tern.testkit.economy.CoinJarType;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess.Role;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A region is promoted behind a cut, and its old site runs on. The cut ends as the directory is
 * rebuilt, and the old site is the first to hear of the check.
 */
final class OldSiteAnswersTest {
  private final World world = new World(1);
  private final StandbyCluster sites = new StandbyCluster(world, true);
  private final SimRegion home = start("home");
  private final SimRegion east = start("east");
  private final SimRegion west = start("west");

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itDoesNotAnswerForTheNamesOfTheNewSite(boolean oldLogIsLeft) {
    sites.awaitServing();
    world.runForMs(3000);
    sites.awaitProtected();
    sites.run(home, envoy -> Standbys.lease(envoy, 10));
    world.runForMs(5000);
    long beforeNanos = world.nanos();
    SimLinks.Cut cut =
        (from, to) ->
            StandbyCluster.cutOff("home").blocks(from, to)
                && from.role() != Role.CLIENT
                && to.role() != Role.CLIENT;
    sites.cluster.links().add(cut);
    world.runForMs(3000);
    sites.finish(sites.promote(east, "home", null));
    SimRegion guest =
        sites.sites().stream().filter(it -> it.name().equals("home")).findAny().orElseThrow();
    assertThat(guest).isNotSameAs(home);
    world.runForMs(8000);
    insist(guest, CoinJarRef.Requests.note("ana", 1));
    world.runForMs(3000);

    List.of(guest, east, west)
        .forEach(site -> site.nodes().forEach(it -> it.process().pause(3000)));
    sites.cluster.links().remove(cut);
    if (oldLogIsLeft) {
      sites.cluster.directory().goBackTo(beforeNanos);
    } else {
      sites.cluster.directory().loseAll();
    }
    world.runForMs(2900);
    world.runForMs(10_000);

    byte[] tags = insist(west, CoinJarRef.Requests.tags("ana")).result();
    assertThat(CoinJarType.TAGS.decode(Objects.requireNonNull(tags))).containsExactly(1);
    insist(west, CoinJarRef.Requests.note("bo", 1));
  }

  private SimRegion start(String name) {
    return sites.cluster.start(new RegionShape(name, 2, 1, 2, 1 << 20));
  }

  private Answer.Confirmed insist(SimRegion through, Request request) {
    List<Answer> answers = new ArrayList<>();
    do {
      assertThat(answers).hasSizeLessThan(10);
      StandbyCluster.clientOf(through).caller().call(request, answers::add);
      world.runForMs(2000);
    } while (!(answers.getLast() instanceof Answer.Confirmed));
    return (Answer.Confirmed) answers.getLast();
  }
}
