package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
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
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A link that carries an actor's steady changes, and needs over a second for its whole state. */
final class ThinLinkTest {
  private static final int UPDATES_A_SECOND = 100;
  private static final Request PAINT = MuralRef.Requests.paint("m", new byte[2500]);
  private static final SimLinks.Cut CUT = (from, to) -> !from.region().equals(to.region());

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world,
          new Catalog(List.of(MuralType.INSTANCE, ArenaType.INSTANCE, SiloType.INSTANCE)),
          Wiring.DIRECT);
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
    queueTwelveMegabytes();
    long carriedBytes = cluster.links().carriedBytes();
    cluster.links().remove(CUT);

    assertThat(world.runUntil(() -> unconfirmed == 0, 300_000)).isTrue();
    assertThat(cluster.links().carriedBytes() - carriedBytes).isLessThan(15_000_000);
  }

  @Test
  void callsAndAQuietActorsUpdatesPassThoseBacklogs() {
    String quiet = home.mintedKey("quiet");
    msToConfirm(ArenaRef.Requests.note(quiet, new byte[1]));
    queueTwelveMegabytes();
    cluster.links().remove(CUT);
    world.runForMs(2000);

    for (int i = 0; i < 3; i++) {
      assertThat(msToConfirm(ArenaRef.Requests.scores(quiet).withView(View.LATEST)))
          .isLessThan(1000);
      assertThat(msToConfirm(ArenaRef.Requests.note(quiet, new byte[1]))).isLessThan(1000);
    }
    assertThat(unconfirmed).isPositive();
  }

  /** The state takes the link 8 s, and the copy asks for it again all that while. */
  @Test
  void aLargeStateCrossesOnceAndItsCopySaysMeanwhileThatItIsBehind() {
    world.runForMs(2000);
    cluster.links().narrowTo(500);
    long carriedBytes = cluster.links().carriedBytes();
    repaintAtHome();
    world.runForMs(4000);
    Answer.Confirmed before = viewAbroad();
    world.runForMs(20_000);

    assertThat(before.staleMs()).isGreaterThan(3500);
    assertThat(viewAbroad().version()).isEqualTo(before.version() + 1);
    assertThat(viewAbroad().staleMs()).isZero();
    assertThat(cluster.links().carriedBytes() - carriedBytes).isLessThan(Mural.BYTES / 4 * 5);
  }

  @Test
  void aLargeStateGetsOverALinkThatWasCutInItsMiddle() {
    world.runForMs(2000);
    long version = viewAbroad().version();
    cluster.links().narrowTo(1000);
    repaintAtHome();
    for (int cutMs : new int[] {300, 2500, 700}) {
      world.runForMs(1500);
      cluster.links().add(CUT);
      world.runForMs(cutMs);
      cluster.links().remove(CUT);
    }
    world.runForMs(12_000);

    assertThat(viewAbroad().version()).isEqualTo(version + 1);
  }

  @Test
  void aLargeActorMovesOnceWhileCallsPassIt() {
    String silo = home.mintedKey("silo");
    awaitConfirmed(SiloRef.Requests.fill(silo, Mural.BYTES));
    world.runForMs(8000);
    cluster.links().narrowTo(500);
    long carriedBytes = cluster.links().carriedBytes();
    abroad.caller().call(SiloRef.Requests.fill(silo, 1).withMoveHere(), _ -> {});
    world.runForMs(3000);

    assertThat(msToConfirm(MuralRef.Requests.strokes("m").withView(View.LATEST))).isLessThan(1000);
    world.runForMs(30_000);
    assertThat(cluster.links().carriedBytes() - carriedBytes)
        .isBetween((long) Mural.BYTES, Mural.BYTES / 4 * 5L);
  }

  private void repaintAtHome() {
    atHome.caller().call(MuralRef.Requests.repaint("m"), _ -> {});
  }

  private Answer.Confirmed viewAbroad() {
    return awaitConfirmed(MuralRef.Requests.strokes("m").withView(View.CONFIRMED));
  }

  private long msToConfirm(Request request) {
    long beganMs = world.millis();
    awaitConfirmed(request);
    return world.millis() - beganMs;
  }

  private Answer.Confirmed awaitConfirmed(Request request) {
    List<Answer> answers = new ArrayList<>();
    abroad.caller().call(request, answers::add);
    world.runUntil(() -> answers.stream().anyMatch(Answer.Confirmed.class::isInstance), 20_000);
    assertThat(answers).last().isInstanceOf(Answer.Confirmed.class);
    return (Answer.Confirmed) answers.getLast();
  }

  /** Leaves the link cut. */
  private void queueTwelveMegabytes() {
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
