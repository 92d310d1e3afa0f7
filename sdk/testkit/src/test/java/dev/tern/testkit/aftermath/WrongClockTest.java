package dev.tern.testkit.aftermath;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.cluster.RegionClock;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Address;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Three nodes, of which one has a wrong wall clock. Each hosts some of the actors. */
final class WrongClockTest {
  private static final long HOUR_MS = 3_600_000;
  private static final long SETTLED_MS = RegionClock.SETTLES_MS + 10_000;
  private static final List<String> ACTORS =
      IntStream.range(0, 16).mapToObj(i -> "auction" + i).toList();

  /** Each node in turn, since one coordinates; in one region, and in one each. */
  static Stream<Arguments> places() {
    return Stream.of(1, 3)
        .flatMap(regions -> Stream.of(0, 1, 2).map(wrong -> Arguments.of(regions, wrong)));
  }

  @ParameterizedTest
  @MethodSource("places")
  void aClockThatStaysAheadForMinutesFiresNoReminderEarly(int regions, int wrong) {
    Town town = new Town(regions, 3 / regions);
    remindAll(town, HOUR_MS);

    node(town, wrong).process().stepWallClock(2 * HOUR_MS);
    town.world.runForMs(2 * SETTLED_MS);

    assertThat(fired(town)).isZero();
  }

  @ParameterizedTest
  @MethodSource("places")
  void aClockThatStaysBehindDelaysNone(int regions, int wrong) {
    Town town = new Town(regions, 3 / regions);
    remindAll(town, 60_000);

    node(town, wrong).process().stepWallClock(-HOUR_MS);
    town.world.runForMs(60_000);

    assertThat(fired(town)).isEqualTo(ACTORS.size());
  }

  @ParameterizedTest
  @ValueSource(longs = {2 * HOUR_MS, -2 * HOUR_MS})
  void norDoesANodeThatStartsWithSuchAClockMoveAny(long errorMs) {
    Town town = new Town(1, 3);
    SimNode node = node(town, 0);
    node.crash();
    node.setClockErrorMs(errorMs);
    node.start();
    town.world.runForMs(20_000);
    remindAll(town, 30_000);

    node.process().stepWallClock(-errorMs);

    assertThat(fired(town)).isZero();
    town.world.runForMs(30_000);
    assertThat(fired(town)).isEqualTo(ACTORS.size());
  }

  /** Its store has restarted with it, so it opens no shard before it has heard from abroad. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2000})
  void norDoesTheOnlyNodeOfARegion(int unheardMs) {
    Town town = new Town(3, 1);
    remindAll(town, HOUR_MS);
    SimNode node = node(town, 0);
    node.crash();
    node.setClockErrorMs(2 * HOUR_MS);
    node.region().store().coldStart();
    SimLinks.Cut slow = town.cutOff(2);

    node.start();
    town.world.runForMs(unheardMs);
    town.cluster.links().remove(slow);
    town.world.runForMs(20_000);

    assertThat(fired(town)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theMedianOutlastsANodeThatIsDown(int down) {
    Town town = new Town(1, 3);
    remindAll(town, HOUR_MS);

    node(town, down).crash();
    town.world.runForMs(10_000);
    node(town, (down + 1) % 3).process().stepWallClock(2 * HOUR_MS);
    town.world.runForMs(2 * SETTLED_MS);

    assertThat(fired(town)).isZero();
  }

  @ParameterizedTest
  @MethodSource("places")
  void aClockThatWasOutvotedStaysSoHoweverLongANodeIsDown(int regions, int wrong) {
    Town town = new Town(regions, 3 / regions);
    remindAll(town, HOUR_MS);
    node(town, wrong).process().stepWallClock(2 * HOUR_MS);
    town.world.runForMs(5000);

    node(town, (wrong + 1) % 3).crash();
    town.world.runForMs(13 * 60_000);
    node(town, (wrong + 1) % 3).start();
    town.world.runForMs(20_000);

    assertThat(fired(town)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aClockThatGoesWrongLongAfterANodeWentDownIsOutvotedToo(int wrong) {
    Town town = new Town(1, 3);
    remindAll(town, HOUR_MS);
    node(town, 0).crash();
    town.world.runForMs(RegionClock.MEDIAN_KEPT_MS + 60_000);

    node(town, wrong).process().stepWallClock(2 * HOUR_MS);
    town.world.runForMs(2 * SETTLED_MS);

    assertThat(fired(town)).isZero();
  }

  @Test
  void withOnlyTwoNodesEachGoesByItsOwnClock() {
    Town town = new Town(1, 2);
    remindAll(town, HOUR_MS);

    node(town, 0).process().stepWallClock(2 * HOUR_MS);
    town.world.runForMs(2 * SETTLED_MS);

    assertOnlyTheFirstNodesHaveFired(town);
  }

  @Test
  void soDoTwoThatRestartWithoutTheThird() {
    Town town = new Town(1, 3);
    remindAll(town, HOUR_MS);
    node(town, 0).process().stepWallClock(2 * HOUR_MS);
    town.world.runForMs(2 * SETTLED_MS);
    node(town, 2).crash();

    node(town, 0).crash();
    node(town, 1).crash();
    node(town, 0).setClockErrorMs(2 * HOUR_MS);
    node(town, 0).start();
    node(town, 1).start();
    town.world.runForMs(2 * SETTLED_MS);

    assertOnlyTheFirstNodesHaveFired(town);
  }

  /** No clock is wrong, but what the others tell is old when it comes. */
  @Test
  void slowLinksSetNoClockBack() {
    Town town = new Town(3, 1);
    town.confirm(town.player(0, "ana"), PlazaRef.Requests.enter("plaza", false));
    SimClient far = town.player(1, "bo");
    town.confirm(far, PlazaRef.Requests.enter("plaza", false));
    town.cluster.links().delayByMs(10_000);
    town.world.runForMs(30_000);
    long trueMs = node(town, 1).process().newLoop().wallMs();

    Answer.Tentative told = (Answer.Tentative) town.call(far, PlazaRef.Requests.now("plaza"));

    assertThat(PlazaType.NOW.decode(Objects.requireNonNull(told.result())))
        .isBetween(trueMs, trueMs + 500);
  }

  @Test
  void aStepOfAllTheClocksIsBelievedOnlyOnceItHasLasted() {
    Town town = new Town(1, 3);
    remindAll(town, HOUR_MS);

    town.cluster.nodes().forEach(it -> it.process().stepWallClock(2 * HOUR_MS));
    town.world.runForMs(RegionClock.SETTLES_MS - 10_000);
    assertThat(fired(town)).isZero();

    town.world.runForMs(20_000);
    assertThat(fired(town)).isEqualTo(ACTORS.size());
  }

  @ParameterizedTest
  @ValueSource(longs = {HOUR_MS, -HOUR_MS})
  void aCopyWithAWrongClockSetsItsRemindersOnTime(long errorMs) {
    Town town = new Town(3, 1);
    town.confirm(town.player(0, "ana"), PlazaRef.Requests.promise("plaza", "first", 1));
    node(town, 1).process().stepWallClock(errorMs);
    town.confirm(town.player(1, "bo"), PlazaRef.Requests.promise("plaza", "second", 20_000));

    assertThat(town.gold("second")).isEqualTo(100);
    town.world.runForMs(20_000);
    assertThat(town.gold("second")).isEqualTo(101);
  }

  private static SimNode node(Town town, int index) {
    return town.cluster.nodes().get(index);
  }

  private static void remindAll(Town town, long delayMs) {
    for (int region = 0; region < town.regions.size(); region++) {
      SimClient player = town.player(region, "ana");
      for (int i = region; i < ACTORS.size(); i += town.regions.size()) {
        player.caller().call(PouchRef.Requests.promise(ACTORS.get(i), delayMs), _ -> {});
      }
    }
    town.world.runForMs(2500);
  }

  /** Those of the node whose clock is ahead are early, and every reminder still fires once. */
  private static void assertOnlyTheFirstNodesHaveFired(Town town) {
    Routes routes = town.player(0, "ana").routes();
    town.world.runForMs(1000);
    List<String> early =
        ACTORS.stream()
            .filter(
                key ->
                    routes.owner(ActorId.of(PouchType.INSTANCE.id(), key).shard())
                            instanceof Address it
                        && it.host().equals(node(town, 0).name()))
            .toList();
    assertThat(town.gold(early)).isNotEmpty().containsOnly(101L);
    assertThat(fired(town)).isEqualTo(early.size()).isLessThan(ACTORS.size());

    town.world.runForMs(HOUR_MS);
    assertThat(fired(town)).isEqualTo(ACTORS.size());
  }

  private static long fired(Town town) {
    return town.gold(ACTORS).stream().filter(gold -> gold == 101).count();
  }
}
