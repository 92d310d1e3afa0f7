package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Invalid;
import dev.tern.api.Reading;
import dev.tern.api.Watch;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.Target;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.effects.SundialRef;
import dev.tern.testkit.effects.SundialType;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.Sight;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** That changes are pushed promptly and cheaply, in virtual time. Safety is the simulation's. */
final class WatchTest {
  /** More than a trip between regions and a rest; far less than the renewal that hides a miss. */
  private static final long PROMPT_MS = 300;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SimClient west = scenario.inWest;
  private final SimClient east = scenario.inEast;

  @Test
  void aChangeReachesAnotherRegionWithoutBeingAskedFor() {
    append(west, 1);
    List<Reading<Sight>> seen = watchSingle(east);
    long forwarded = count(HostStats.Event.CALL_FORWARDED);

    append(west, 2);
    scenario.world.runForMs(PROMPT_MS);

    assertThat(logs(seen)).containsExactly(List.of(1L), List.of(1L, 2L));
    assertThat(count(HostStats.Event.CALL_FORWARDED)).isEqualTo(forwarded);
  }

  @Test
  void watchersInBothRegionsFollowAHandover() {
    append(west, 1);
    List<Reading<Sight>> inWest = watchSingle(west);
    List<Reading<Sight>> inEast = watchSingle(east);

    scenario.call(east, SingleProbeRef.Requests.append("s", 2, 0).withMoveHere());
    scenario.world.runForMs(2 * PROMPT_MS);
    append(east, 3);
    scenario.world.runForMs(PROMPT_MS);

    assertThat(logs(inWest)).endsWith(List.of(1L, 2L, 3L));
    assertThat(logs(inEast)).endsWith(List.of(1L, 2L, 3L));
  }

  @Test
  void aCutOffRegionIsPushedItsOwnUpdateAndLaterItsConfirmation() {
    scenario.call(west, MultiProbeRef.Requests.append("m", 1, 0));
    scenario.world.runForMs(1000);
    List<Reading<Sight>> seen = new ArrayList<>();
    MultiProbeRef.of(east.caller(), "m").watching().look(seen::add);
    scenario.world.runForMs(1000);
    scenario.partition();

    List<Answer> first = scenario.call(east, MultiProbeRef.Requests.append("m", 2, 0));
    scenario.world.runForMs(100);
    assertThat(seen.getLast().tentative()).isTrue();
    assertThat(seen.getLast().result().log()).containsExactly(1L, 2L);

    List<Answer> followed = new ArrayList<>();
    String receipt =
        Objects.requireNonNull(((Answer.Tentative) first.getFirst()).receipt()).token();
    scenario.east.connect(CallerSettings.defaults()).caller().follow(receipt, followed::add);
    scenario.world.runForMs(1000);
    scenario.heal();
    scenario.world.runForMs(3000);
    assertThat(seen.getLast().tentative()).isFalse();
    assertThat(seen.getLast().version()).isEqualTo(2);
    assertThat(followed).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
  }

  @Test
  void thousandsOfWatchersOfAHotActorCostTwentyEvaluationsASecond() {
    append(west, 0);
    int[] versions = new int[5000];
    IntStream.range(0, versions.length)
        .forEach(
            i ->
                (i % 2 == 0 ? west : east)
                    .caller()
                    .watch(
                        SingleProbeRef.Requests.look("s"),
                        answer -> versions[i] = (int) ((Answer.Confirmed) answer).version()));
    scenario.world.runForMs(1000);
    long evaluated = count(HostStats.Event.WATCH_EVALUATED);
    long pushed = count(HostStats.Event.WATCH_PUSHED);

    for (int tag = 1; tag <= 1000; tag++) {
      west.caller().call(SingleProbeRef.Requests.append("s", tag, 0), _ -> {});
      scenario.world.runForMs(1);
    }
    scenario.world.runForMs(2 * PROMPT_MS);

    assertThat(versions).containsOnly(1001);
    assertThat(count(HostStats.Event.WATCH_EVALUATED) - evaluated).isBetween(10L, 22L);
    assertThat(count(HostStats.Event.WATCH_PUSHED) - pushed).isLessThan(3 * 22);
  }

  @Test
  void aWatcherThatHasStoppedIsSentOneWindowAndThenTheLatest() {
    append(west, 1);
    SimClient slow = scenario.newClientInWest();
    List<Reading<Sight>> seen = watchSingle(slow);
    slow.process().pause(3000);

    for (int tag = 2; tag <= 20; tag++) {
      append(west, tag);
      scenario.world.runForMs(100);
    }
    scenario.world.runForMs(1500);

    assertThat(seen)
        .extracting(Reading::version)
        .containsExactly(
            1L, 2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L, 10L, 11L, 12L, 13L, 14L, 15L, 16L, 20L);
  }

  @Test
  void aListenerThatThrowsAnErrorEndsItsOwnWatchAndNoOther() {
    Watch faulty =
        SingleProbeRef.of(west.caller(), "s")
            .watching()
            .look(
                _ -> {
                  throw new AssertionError("a bug in the listener");
                });
    List<Reading<Sight>> seen = watchSingle(west);
    append(west, 1);
    scenario.world.runForMs(PROMPT_MS);

    assertThat(faulty.ended().exceptionNow()).isInstanceOf(AssertionError.class);
    assertThat(logs(seen)).containsExactly(List.of(), List.of(1L));
  }

  @Test
  void aQueryThatReadsAClockOfItsOwnIsEvaluatedEveryFiveSeconds() {
    scenario.deploy(new Catalog(List.of(SundialType.INSTANCE)));
    scenario.settled(west, SundialRef.Requests.polish("s"));
    List<Reading<Long>> seen = new ArrayList<>();
    SundialRef.of(west.caller(), "s").watching().nanos(seen::add);
    scenario.world.runForMs(60_000);

    assertThat(seen).hasSizeBetween(12, 14);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewWatcherIsNotGivenAValueFromBeforeACut(boolean sharesClient) {
    append(west, 1);
    watchSingle(east);
    SimClient late = sharesClient ? east : scenario.east.connect(CallerSettings.defaults());
    scenario.partition();
    append(west, 2);
    scenario.world.runForMs(40_000);

    List<Reading<Sight>> seen = watchSingle(late);
    scenario.world.runForMs(10_000);
    assertThat(seen).isEmpty();

    scenario.heal();
    scenario.world.runForMs(10_000);
    assertThat(logs(seen)).containsExactly(List.of(1L, 2L));
  }

  @Test
  void norOneThatTheCutHeldUp() {
    append(west, 1);
    watchSingle(east);
    SimClient late = scenario.east.connect(CallerSettings.defaults());

    assertOnlyTheLatestIsSeenAtHeal(
        List.of(late), (from, to) -> !from.region().equals(to.region()));
  }

  @Test
  void evenIfItWasHeldUpOnItsWayToTheClient() {
    append(west, 1);
    // Only some connections hold what a cut stops.
    List<SimClient> clients =
        IntStream.range(0, 8).mapToObj(_ -> scenario.newClientInWest()).toList();
    clients.forEach(this::watchSingle);

    assertOnlyTheLatestIsSeenAtHeal(
        clients, (_, to) -> clients.stream().anyMatch(it -> it.process() == to));
  }

  private void assertOnlyTheLatestIsSeenAtHeal(List<SimClient> clients, SimLinks.Cut cut) {
    scenario.cluster.links().add(cut);
    append(west, 2);
    scenario.world.runForMs(1000);
    append(west, 3);
    scenario.world.runForMs(6000);
    List<List<Reading<Sight>>> seen = new ArrayList<>();
    for (SimClient client : clients) {
      seen.add(new ArrayList<>());
      SingleProbeRef.of(client.caller(), "s").watching().look(seen.getLast()::add);
    }
    scenario.world.runForMs(1000);
    scenario.cluster.links().remove(cut);
    scenario.world.runForMs(10_000);

    assertThat(seen).allSatisfy(it -> assertThat(logs(it)).containsExactly(List.of(1L, 2L, 3L)));
  }

  @Test
  void aNewWatcherOfAQuietActorIsGivenItsValuePromptly() {
    append(west, 1);
    watchSingle(east);
    scenario.world.runForMs(40_000);

    List<Reading<Sight>> seen = new ArrayList<>();
    SingleProbeRef.of(east.caller(), "s").watching().look(seen::add);
    scenario.world.runForMs(PROMPT_MS);

    assertThat(logs(seen)).containsExactly(List.of(1L));
  }

  @Test
  void aNewListenerMakesNoCallAndSoMovesNothing() {
    append(west, 1);
    east.caller().watch(SingleProbeRef.Requests.look("s").withMoveHere(), _ -> {});
    scenario.world.runForMs(40_000);

    assertThat(logs(watchSingle(east))).containsExactly(List.of(1L));
    scenario.partition();
    append(west, 2);
  }

  @Test
  void aClosedWatchIsForgotten() {
    Watch watch = SingleProbeRef.of(west.caller(), "s").watching().look(_ -> {});
    scenario.world.runForMs(1000);
    watch.close();
    scenario.world.runForMs(25_000);
    long evaluated = count(HostStats.Event.WATCH_EVALUATED);

    append(west, 1);
    scenario.world.runForMs(10_000);

    assertThat(watch.ended()).isCompleted();
    assertThat(count(HostStats.Event.WATCH_EVALUATED)).isEqualTo(evaluated);
  }

  @Test
  void anUpdateCannotBeWatched() {
    Request append = SingleProbeRef.Requests.append("s", 1, 0);
    Watch watch =
        Target.of(west.caller(), "s").watch(SingleProbeType.APPEND, append.arguments(), _ -> {});
    scenario.world.runForMs(1000);

    assertThat(watch.ended().exceptionNow()).isInstanceOf(Invalid.class);
    assertThat(logs(watchSingle(west))).containsExactly(List.of());
  }

  private List<Reading<Sight>> watchSingle(SimClient client) {
    List<Reading<Sight>> seen = new ArrayList<>();
    SingleProbeRef.of(client.caller(), "s").watching().look(seen::add);
    scenario.world.runForMs(1000);
    return seen;
  }

  private void append(SimClient client, long tag) {
    assertThat(scenario.call(client, SingleProbeRef.Requests.append("s", tag, 0)))
        .hasOnlyElementsOfType(Answer.Confirmed.class);
  }

  private long count(HostStats.Event event) {
    return scenario.cluster.count(event);
  }

  private static List<List<Long>> logs(List<Reading<Sight>> seen) {
    return seen.stream().map(reading -> reading.result().log()).toList();
  }
}
