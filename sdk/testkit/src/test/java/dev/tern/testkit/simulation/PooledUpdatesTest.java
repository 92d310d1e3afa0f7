package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.caller.UpdateStream;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats.Event;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.copies.TickerRef;
import dev.tern.testkit.copies.TickerType;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Players whose updates a gateway in the east pools, for a lobby whose sequencer is in the west.
 */
final class PooledUpdatesTest {
  private static final String KEY = "lobby";
  private static final ActorId LOBBY = ActorId.of(TickerType.INSTANCE.id(), KEY);
  private static final Catalog BUILD =
      new Catalog(List.of(TickerType.INSTANCE, MultiProbeType.INSTANCE));
  private static final int CROWD = 1000;
  private static final long MINUTE_MS = 60_000;

  /** One update, and what its first call has heard. */
  private record Sent(Request request, List<Answer> heard) {}

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SimClient gateway = scenario.inEast;
  private long players;

  PooledUpdatesTest() {
    scenario.deploy(BUILD);
    scenario.settled(scenario.inWest, TickerRef.Requests.publish(KEY, 0));
    scenario.settled(gateway, TickerRef.Requests.publish(KEY, 0));
  }

  /** Each has two updates under way, for which he would otherwise need a mark too. */
  @Test
  void aCopyKeepsNothingOfThemInItsHeaderOrItsMemories() {
    for (int i = 1; i <= 20 * CROWD; i++) {
      UpdateStream socket = gateway.caller().newStream();
      send(tick(1), socket);
      send(tick(1), socket);
      scenario.world.runForMs(i % CROWD == 0 ? 50 : 0);
    }
    scenario.world.runForMs(3000);

    assertThat(ticks()).isEqualTo(40 * CROWD);
    assertThat(storedBytes(StoreKeys.images(StoreKeys.Role.COPY), StoreKeys.memories()))
        .isLessThan(2000);
    assertThat(scenario.cluster.count(Event.RECORD_PAGE_WRITTEN)).isZero();
    assertThat(scenario.cluster.count(Event.KEY_PAGE_READ)).isZero();
    assertThat(storedBytes(StoreKeys.archives())).isLessThan(12 * 40 * CROWD);
  }

  @Test
  void onlyACrowdIsPooled() {
    gateway.caller().poolFrom(200);
    play(150);
    assertThat(scenario.cluster.count(Event.UPDATE_POOLED)).isZero();

    play(CROWD);
    assertThat(scenario.cluster.count(Event.UPDATE_POOLED)).isGreaterThan(CROWD - 100);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRepeatOrAReceiptGetsTheFirstResultAtAnotherGatewayAfterARestart(boolean regionLeaves) {
    List<Sent> sent = new ArrayList<>();
    for (int tag = 1; tag <= 200; tag++) {
      sent.add(send(MultiProbeRef.Requests.append(KEY, tag, 0), gateway.caller().newStream()));
      scenario.world.runForMs(tag % 10 == 0 ? 5000 : 0);
    }
    scenario.world.runForMs(12 * MINUTE_MS);
    restartEast();
    SimClient other = regionLeaves ? leave() : newGateway();

    for (Sent it : List.of(sent.getFirst(), sent.get(100), sent.getLast())) {
      assertThat(it.heard().getLast()).isInstanceOf(Answer.Confirmed.class);
      assertThat(
              List.of(scenario.settled(other, it.request()), scenario.inquire(other, it.heard())))
          .usingRecursiveFieldByFieldElementComparator()
          .containsOnly(it.heard().getLast());
    }
    Request otherMethod =
        MultiProbeRef.Requests.appendIfEven(KEY, 1, 0)
            .withIdempotencyKey(sent.getFirst().request().idempotencyKey());
    assertThat(scenario.settled(other, otherMethod)).isEqualTo(StoredOutcome.OTHER_METHOD);
    Answer latest = scenario.settled(other, MultiProbeRef.Requests.look(KEY).withView(View.LATEST));
    assertThat(((Answer.Confirmed) latest).version()).isEqualTo(200);
  }

  @Test
  void aRepeatWaitsForTheVerdictThroughAPartitionOfAnHour() {
    scenario.partition();
    Sent first = play(CROWD).getFirst();
    gateway.process().kill();
    scenario.world.runForMs(60 * MINUTE_MS);
    restartEast();
    List<Answer> repeat = scenario.call(newGateway(), first.request());
    assertThat(repeat).hasExactlyElementsOfTypes(Answer.Tentative.class);

    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(repeat.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(ticks()).isEqualTo(CROWD);
  }

  /** The repeat reads the page for a few milliseconds, in which its original may come too. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 4, 8, 50, 3000})
  void anOriginalThatComesAfterItsRepeatIsNotAppliedAgain(int afterMs) {
    play(10);
    SimClient other = newGateway();
    Request request = keyed(tick(1));
    List<Answer> repeat = new ArrayList<>();
    List<Answer> original = new ArrayList<>();

    other.caller().call(request, repeat::add);
    scenario.world.runForMs(afterMs);
    gateway.callFresh(request, gateway.caller().newStream(), original::add);
    scenario.world.runForMs(3000);

    assertThat(repeat.getLast()).isInstanceOf(Answer.Confirmed.class);
    assertThat(original.getLast()).usingRecursiveComparison().isEqualTo(repeat.getLast());
    assertThat(ticks()).isEqualTo(11);
  }

  /** It comes late to a copy that has had its repeat, and nothing more reaches its gateway. */
  @Test
  void oneThatIsSentBackToGoUnderItsKeyKeepsItsDeadline() {
    play(10);
    Request request = keyed(tick(1));
    scenario.settled(newGateway(), request);
    SimNode host = scenario.east.nodes().getFirst();
    List<Answer> answers = new ArrayList<>();
    long madeMs = scenario.world.millis();

    host.process().pause(1000);
    gateway.callFresh(request, gateway.caller().newStream(), answers::add);
    scenario.world.runUntil(() -> scenario.cluster.count(Event.UPDATE_NOT_POOLED) > 0, 1500);
    scenario.cluster.links().add((from, _) -> from == gateway.process());
    scenario.world.runUntil(() -> !answers.isEmpty(), 5000);

    assertThat(scenario.cluster.count(Event.UPDATE_NOT_POOLED)).isPositive();
    assertThat(answers).hasSize(1).doesNotHaveAnyElementsOfTypes(Answer.Confirmed.class);
    assertThat(scenario.world.millis() - madeMs).isLessThan(2000);
  }

  @Test
  void anUpdateThatALaterOneHasPassedIsRejectedUnderItsKeyToo() {
    UpdateStream socket = gateway.caller().newStream();
    send(tick(1), socket);
    Request passed = keyed(tick(2));
    socket.reserve(passed);
    send(tick(3), socket);
    scenario.world.runForMs(3000);
    List<Answer> answers = new ArrayList<>();

    gateway.callFresh(passed, socket, answers::add);
    scenario.world.runForMs(3000);

    assertThat(answers).containsExactly(VerdictRun.LOST);
    assertThat(scenario.settled(newGateway(), passed)).isEqualTo(VerdictRun.LOST);
    assertThat(ticks()).isEqualTo(2);
  }

  /** No other node is there to hold it, or a note of it. */
  @Test
  void soIsOneThatWasLostWithItsHost() {
    scenario.partition();
    SimLinks.Cut stall = (_, to) -> to == scenario.east.store().process();
    scenario.cluster.links().add(stall);
    Sent lost = play(1).getFirst();
    assertThat(lost.heard()).hasExactlyElementsOfTypes(Answer.Tentative.class);
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.world.runForMs(MINUTE_MS);
    scenario.cluster.links().remove(stall);
    scenario.heal();
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(20_000);

    assertThat(lost.heard().getLast()).isEqualTo(VerdictRun.LOST);
    assertThat(scenario.settled(newGateway(), lost.request())).isEqualTo(VerdictRun.LOST);
    assertThat(ticks()).isZero();
  }

  @Test
  void butANumberThatWasTurnedAwayIsNotCountedAsLost() {
    scenario.partition();
    play(1);
    Request garbled = Request.of(TickerType.TICK, KEY, new byte[0]);
    Sent turnedAway = send(garbled, gateway.caller().newStream());
    play(1);
    scenario.world.runForMs(10_000);

    assertThat(turnedAway.heard()).hasExactlyElementsOfTypes(Answer.Invalid.class);
    assertThat(scenario.cluster.count(Event.UPDATE_LOST)).isZero();
  }

  /** A number is held for ten seconds, and after that the key must be looked for. */
  @ParameterizedTest
  @CsvSource({"1000, 0", "20000, 1"})
  void aRepeatOfOneInDoubtIsPooledAgain(int afterMs, int pagesRead) {
    play(1);
    SimLinks.Cut silence = (_, to) -> to == gateway.process();
    scenario.cluster.links().add(silence);
    List<Sent> sent = play(CROWD);
    assertThat(sent)
        .allSatisfy(it -> assertThat(it.heard()).hasExactlyElementsOfTypes(Answer.InDoubt.class));
    scenario.cluster.links().remove(silence);
    scenario.world.runForMs(afterMs);

    List<Answer> repeats = new ArrayList<>();
    sent.forEach(
        it -> gateway.caller().call(it.request(), gateway.caller().newStream(), repeats::add));
    scenario.world.runForMs(3000);

    assertThat(repeats).hasSize(CROWD).hasOnlyElementsOfType(Answer.Confirmed.class);
    assertThat(scenario.cluster.count(Event.KEY_PAGE_READ)).isEqualTo(pagesRead);
    assertThat(ticks()).isEqualTo(1 + CROWD);
  }

  @Test
  void theyNeedNoStore() {
    play(10);
    scenario.east.store().slowDown(60_000);

    assertThat(play(CROWD))
        .allSatisfy(it -> assertThat(it.heard()).hasExactlyElementsOfTypes(Answer.Tentative.class));
  }

  @Test
  void whatIsStoredLevelsOffAndGoesAndAnAttemptThatOutlivesItDoesNotRun() {
    long bornMs = gateway.dateMs();
    Sent first = play(100).getFirst();
    List<Long> bytes = new ArrayList<>();
    for (int minute = 1; minute <= 50; minute++) {
      scenario.world.runForMs(MINUTE_MS - 3000);
      play(100);
      bytes.add(storedBytes(StoreKeys.archives()));
    }
    assertThat(bytes.getLast()).isBetween(bytes.get(17), bytes.get(9) * 5 / 2);
    assertThat(scenario.settled(gateway, first.request().withBornMs(bornMs)))
        .isInstanceOf(Answer.InDoubt.class);
    assertThat(scenario.inquire(gateway, first.heard())).isInstanceOf(Answer.Invalid.class);

    scenario.world.runForMs(26 * MINUTE_MS);

    assertThat(storedBytes(StoreKeys.archives())).isZero();
    assertThat(ticks()).isEqualTo(5100);
  }

  @Test
  void ofThoseSentDuringALeaveAnHeirConfirmsTheAppliedAndRejectsTheRest() {
    List<Sent> sent = new ArrayList<>(play(10));
    scenario.east.nodes().getFirst().requestLeave("west");
    while (sent.size() < 10_000 && !scenario.east.is(Standing.LEFT)) {
      sent.add(send(tick(1), gateway.caller().newStream()));
      scenario.world.runForMs(2);
    }
    scenario.world.runForMs(3000);
    long applied = ticks();

    List<Answer> repeats = new ArrayList<>();
    sent.forEach(it -> scenario.inWest.caller().call(it.request(), repeats::add));
    scenario.world.runForMs(3000);

    assertThat(repeats).filteredOn(Answer.Confirmed.class::isInstance).hasSize((int) applied);
    assertThat(repeats).filteredOn(VerdictRun.LOST::equals).hasSize(sent.size() - (int) applied);
    assertThat(ticks()).isEqualTo(applied);
  }

  @Test
  void aKeyThatNamesAnotherPoolOrAnOldSecondIsNotPooled() {
    NumberedKey key = gateway.keyOfPlayer(1, 1);
    long second = gateway.dateMs() / 1000;
    for (Pooling.Page page :
        List.of(
            new Pooling.Page(7, second), new Pooling.Page(gateway.caller().pool(), second - 60))) {
      Request request =
          tick(1).withIdempotencyKey(new NumberedKey(key.region(), ++players, 1, 1, page).text());
      gateway.callFresh(request, gateway.caller().newStream(), _ -> {});
      scenario.world.runForMs(1000);
      assertThat(scenario.settled(gateway, request)).isInstanceOf(Answer.Confirmed.class);
    }

    assertThat(scenario.cluster.count(Event.UPDATE_POOLED)).isZero();
    assertThat(ticks()).isEqualTo(2);
  }

  /** Each of so many new players makes one update. */
  private List<Sent> play(int count) {
    List<Sent> sent =
        Stream.generate(() -> send(tick(1), gateway.caller().newStream())).limit(count).toList();
    scenario.world.runForMs(3000);
    return sent;
  }

  private Sent send(Request update, UpdateStream socket) {
    Sent sent = new Sent(keyed(update), new ArrayList<>(2));
    gateway.callFresh(sent.request(), socket, sent.heard()::add);
    return sent;
  }

  private Request keyed(Request update) {
    return update.withIdempotencyKey(gateway.keyOfPlayer(++players, 1).text());
  }

  private static Request tick(long number) {
    return TickerRef.Requests.tick(KEY, number, new byte[0]);
  }

  private long ticks() {
    return (long)
        scenario.confirmed(scenario.inWest, TickerRef.Requests.ticks(KEY).withView(View.LATEST));
  }

  private long storedBytes(byte[]... prefixes) {
    return Stream.of(prefixes)
        .flatMap(prefix -> scenario.east.store().keys(LOBBY.shard(), prefix).stream())
        .mapToLong(key -> scenario.east.store().peek(LOBBY.shard(), key).orElseThrow().length)
        .sum();
  }

  private SimClient newGateway() {
    SimClient other = scenario.east.connect(CallerSettings.defaults());
    scenario.world.runForMs(1000);
    return other;
  }

  /** Returns a client in the heir. */
  private SimClient leave() {
    scenario.east.nodes().getFirst().requestLeave("west");
    assertThat(scenario.world.runUntil(() -> scenario.east.is(Standing.LEFT), 60_000)).isTrue();
    scenario.world.runForMs(3000);
    return scenario.inWest;
  }

  private void restartEast() {
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    scenario.world.runForMs(10_000);
  }
}
