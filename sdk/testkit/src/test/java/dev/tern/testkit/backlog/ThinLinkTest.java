package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A link that carries an actor's steady changes, and needs over a second for its whole state. */
final class ThinLinkTest {
  private static final int UPDATES_A_SECOND = 100;
  private static final Request PAINT = MuralRef.Requests.paint("m", new byte[2500]);
  private static final SimLinks.Cut CUT = (from, to) -> !from.region().equals(to.region());

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world, new Catalog(List.of(MuralType.INSTANCE, ArenaType.INSTANCE)), Wiring.DIRECT);
  private final SimRegion home = cluster.start(new RegionShape("home", 1, 1, 1, 1L << 30));
  private final SimRegion away = cluster.start(new RegionShape("away", 1, 1, 1, 1L << 30));
  private final SimClient atHome = home.connect(CallerSettings.defaults());
  private final SimClient abroad = away.connect(CallerSettings.defaults());
  private int unconfirmed;

  @BeforeEach
  void start() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    atHome.caller().call(PAINT, _ -> {});
    world.runForMs(3000);
    playAbroad(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {14, 7})
  void theBacklogOfACutDrainsWhilePlayGoesOn(int mbitsASecond) {
    cluster.links().narrowTo(mbitsASecond * 125L);
    playAbroad(10);
    assertThat(unconfirmed).isLessThan(2 * UPDATES_A_SECOND);
    cluster.links().add(CUT);
    playAbroad(45);
    cluster.links().remove(CUT);

    playAbroad(70);

    assertThat(unconfirmed).isLessThan(2 * UPDATES_A_SECOND);
  }


  /** Their 12 MB take the link 12 s. */
  @Test
  void theBacklogsOfManyActorsAreNotRepeatedWhileTheyQueueForIt() {
    List<Request> updates =
        IntStream.range(0, 40)
            .mapToObj(i -> ArenaRef.Requests.note(home.mintedKey("a" + i), new byte[30_000]))
            .toList();
    submitEach(updates);
    world.runForMs(20_000);
    cluster.links().narrowTo(1000);
    cluster.links().add(CUT);
    for (int i = 0; i < 10; i++) {
      submitEach(updates);
    }
    world.runForMs(3000);
    long carriedBytes = cluster.links().carriedBytes();
    cluster.links().remove(CUT);

    assertThat(world.runUntil(() -> unconfirmed == 0, 300_000)).isTrue();
    assertThat(cluster.links().carriedBytes() - carriedBytes).isLessThan(15_000_000);
  }

  private void submitEach(List<Request> updates) {
    for (Request update : updates) {
      submitAbroad(update);
      world.runForMs(5);
    }
  }

  private void submitAbroad(Request update) {
    unconfirmed++;
    abroad.caller().call(update, it -> unconfirmed -= it instanceof Answer.Confirmed ? 1 : 0);
  }

  private void playAbroad(int seconds) {
    for (int i = 0; i < seconds * UPDATES_A_SECOND; i++) {
      submitAbroad(PAINT);
      world.runForMs(1000 / UPDATES_A_SECOND);
    }
  }
}
