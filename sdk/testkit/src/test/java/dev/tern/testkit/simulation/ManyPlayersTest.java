package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.NumberedKey;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.AccessRule;
import dev.tern.core.access.GuardedCaller;
import dev.tern.core.access.KeyPattern;
import dev.tern.core.access.SubjectQuotas;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.caller.Caller;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.caller.UpdateStream;
import dev.tern.core.directory.Topology.Standing;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.copies.TickerRef;
import dev.tern.testkit.copies.TickerType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Players who number their own updates, and so many of them that a copy keeps them in pages. */
final class ManyPlayersTest {
  private static final String KEY = "lobby";
  private static final ActorId LOBBY = ActorId.of(TickerType.INSTANCE.id(), KEY);
  private static final Catalog BUILD =
      new Catalog(List.of(TickerType.INSTANCE, SingleProbeType.INSTANCE));
  private static final int CROWD = 1000;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final int east = scenario.east.entry().orElseThrow().id();

  ManyPlayersTest() {
    scenario.deploy(BUILD);
    scenario.settled(scenario.inWest, TickerRef.Requests.publish(KEY, 0));
  }

  @Test
  void moreThanFitAHeaderAreEachAppliedOnceThroughARestartAndAnotherGateway() {
    int players = 102_000;
    assertThat(lastOf(play(scenario.inEast, players, 1)))
        .hasOnlyElementsOfType(Answer.Confirmed.class);
    restartEast();

    List<Answer> repeats = lastOf(play(newGateway(), 5 * CROWD, 1));

    assertThat(repeats).hasOnlyElementsOfType(Answer.Confirmed.class);
    assertThat(ticks()).isEqualTo(players);
  }

  @Test
  void whatIsStoredGrowsWithThePlayersAndNotWithTheirUpdates() {
    play(scenario.inEast, CROWD, 1);
    long ofOneRound = storedBytes();
    for (int number = 2; number <= 40; number++) {
      play(scenario.inEast, CROWD, number);
    }
    assertThat(storedBytes()).isBetween(1L, 4 * ofOneRound);
  }

  @Test
  void thePagesExpireAndAnAttemptThatOutlivesThemDoesNotRun() {
    long bornMs = scenario.inEast.routes().dateMs(scenario.inEast.process().newLoop().millis());
    play(scenario.inEast, CROWD, 1);
    scenario.world.runForMs(26 * 60_000);

    assertThat(scenario.east.store().keys(LOBBY.shard(), StoreKeys.archives(LOBBY))).isEmpty();
    Answer held = scenario.settled(scenario.inEast, tick(1, 1, 1).withBornMs(bornMs));

    assertThat(held).isInstanceOf(Answer.InDoubt.class);
    assertThat(ticks()).isEqualTo(CROWD);
  }

  @Test
  void aLowerNumberAfterALongSilenceDoesNotMakeAConfirmedUpdateLost() {
    Answer first = scenario.call(scenario.inEast, tick(1, 2, 1)).getFirst();
    String receipt = Objects.requireNonNull(((Answer.Tentative) first).receipt()).token();
    scenario.world.runForMs(21 * 60_000);
    scenario.settled(scenario.inEast, tick(2, 1, 1));
    scenario.settled(scenario.inEast, tick(1, 1, 1));
    assertThat(ticks()).isEqualTo(3);

    for (int restarts = 0; restarts < 2; restarts++) {
      List<Answer> told = new ArrayList<>();
      newGateway().caller().inquire(receipt, told::add);
      scenario.world.runForMs(3000);
      assertThat(told).singleElement().isInstanceOf(Answer.Confirmed.class);
      restartEast();
    }
  }

  @Test
  void aReturningPlayerNeedsNoReadOfTheStore() {
    play(scenario.inEast, CROWD, 1);
    scenario.east.store().slowDown(60_000);

    assertThat(scenario.call(scenario.inEast, tick(7, 2, 2)))
        .singleElement()
        .isInstanceOf(Answer.Tentative.class);
    assertThat(scenario.cluster.count(HostStats.Event.RECORD_PAGE_READ)).isZero();
  }

  @Test
  void aMarkInAPageStillKeepsAnUpdateFromPassingALaterOne() {
    SimClient gateway = scenario.inEast;
    List<UpdateStream> sockets = new ArrayList<>();
    for (int player = 1; player <= CROWD; player++) {
      sockets.add(gateway.caller().newStream());
      sockets.getLast().reserve(tick(player, 1, 1));
      gateway.caller().call(tick(player, 2, 1), sockets.getLast(), _ -> {});
    }
    scenario.world.runForMs(3000);
    restartEast();
    List<Answer> answers = new ArrayList<>();

    gateway.caller().call(tick(1, 1, 1), sockets.getFirst(), answers::add);
    scenario.world.runForMs(3000);

    assertThat(answers).singleElement().isInstanceOf(Answer.Rejected.class);
    assertThat(ticks()).isEqualTo(CROWD);
  }

  @Test
  void anHeirAnswersTheirReceiptsAndTheRepeatsOfTheirKeys() {
    List<List<Answer>> calls = play(scenario.inEast, CROWD, 1);
    scenario.east.nodes().getFirst().requestLeave("west");
    assertThat(scenario.world.runUntil(() -> scenario.east.is(Standing.LEFT), 60_000)).isTrue();
    scenario.world.runForMs(3000);

    for (List<Answer> call : calls.subList(0, 100)) {
      assertThat(scenario.inquire(scenario.inWest, call)).isInstanceOf(Answer.Confirmed.class);
    }
    assertThat(scenario.settled(scenario.inWest, tick(1, 1, 1)))
        .usingRecursiveComparison()
        .isEqualTo(calls.getFirst().getLast());
    assertThat(scenario.settled(scenario.inWest, tick(1, 2, 1))).isEqualTo(VerdictRun.LOST);
    assertThat(ticks()).isEqualTo(CROWD);
  }

  @Test
  void ofTheKeysSentDuringALeaveAnHeirConfirmsThoseAppliedAndRejectsTheRest() {
    List<Request> sent = new ArrayList<>();
    Caller gateway = scenario.inEast.caller();
    scenario.east.nodes().getFirst().requestLeave("west");
    for (int player = 1; player <= 10_000 && !scenario.east.is(Standing.LEFT); player++) {
      sent.add(tick(player, 1, 1));
      NumberedKey key = new NumberedKey(east, player, 1, 1);
      gateway.call(sent.getLast(), key, true, gateway.newStream(), _ -> {});
      scenario.world.runForMs(2);
    }
    scenario.world.runForMs(3000);
    long applied = ticks();

    List<Answer> repeats = new ArrayList<>();
    sent.forEach(it -> scenario.inWest.caller().call(it, repeats::add));
    scenario.world.runForMs(3000);

    assertThat(repeats)
        .hasSameSizeAs(sent)
        .hasOnlyElementsOfTypes(Answer.Confirmed.class, Answer.Rejected.class);
    assertThat(repeats.stream().filter(Answer.Confirmed.class::isInstance).count())
        .isPositive()
        .isEqualTo(applied);
    assertThat(ticks()).isEqualTo(applied);
  }

  @Test
  void aPlayerWhoKnowsAnothersStreamCanNeitherReadNorSpoilIt() {
    Request ofAna = SingleProbeRef.Requests.append("s", 1, 0).withIdempotencyKey(keyOf(7, 1, 1));
    Answer.Confirmed first = (Answer.Confirmed) callAs("ana", ofAna);

    Answer.Confirmed copied = (Answer.Confirmed) callAs("eve", ofAna);
    callAs("eve", ofAna.withIdempotencyKey(keyOf(7, 100, 100)));

    assertThat(copied.version()).isEqualTo(first.version() + 1);
    assertThat(((Answer.Confirmed) callAs("ana", ofAna)).version()).isEqualTo(first.version());
    assertThat(callAs("eve", ofAna.withIdempotencyKey(keyOf(8, 1000, 1))))
        .isInstanceOf(Answer.Refused.class);
  }

  private Answer callAs(String subject, Request request) {
    AccessRule any =
        new AccessRule(
            AccessRule.ANY, "SingleProbe", KeyPattern.parse("s"), Set.of(AccessRule.ANY));
    SimClient node = scenario.inEast;
    List<Answer> answers = new ArrayList<>();
    new GuardedCaller(
            node.caller(),
            node.process().newLoop(),
            new AccessPolicy(BUILD, List.of(any)),
            new SubjectQuotas(),
            VerifiedToken.until(Long.MAX_VALUE, Identity.of(subject)),
            0)
        .call(request, answers::add);
    scenario.world.runForMs(2000);
    return answers.getLast();
  }

  /** Each player makes one update, on a socket of its own. Returns what each has heard. */
  private List<List<Answer>> play(SimClient gateway, int players, long number) {
    List<List<Answer>> calls = new ArrayList<>();
    for (int player = 1; player <= players; player++) {
      calls.add(new ArrayList<>(2));
      gateway
          .caller()
          .call(tick(player, number, number), gateway.caller().newStream(), calls.getLast()::add);
      if (player % CROWD == 0) {
        scenario.world.runForMs(50);
      }
    }
    scenario.world.runForMs(3000);
    return calls;
  }

  private Request tick(long player, long number, long floor) {
    return TickerRef.Requests.tick(KEY, number, new byte[0])
        .withIdempotencyKey(keyOf(player, number, floor));
  }

  private String keyOf(long player, long number, long floor) {
    return new NumberedKey(east, player, number, floor).text();
  }

  private long ticks() {
    return (long)
        scenario.confirmed(scenario.inWest, TickerRef.Requests.ticks(KEY).withView(View.LATEST));
  }

  private long storedBytes() {
    return Stream.of(
            StoreKeys.archives(), StoreKeys.memories(), StoreKeys.images(StoreKeys.Role.COPY))
        .flatMap(prefix -> scenario.east.store().keys(LOBBY.shard(), prefix).stream())
        .mapToLong(
            key -> key.length + scenario.east.store().peek(LOBBY.shard(), key).orElseThrow().length)
        .sum();
  }

  private SimClient newGateway() {
    SimClient gateway = scenario.east.connect(CallerSettings.defaults());
    scenario.world.runForMs(1000);
    return gateway;
  }

  private void restartEast() {
    scenario.east.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(SimNode::start);
    assertThat(scenario.cluster.awaitReady(10_000)).isTrue();
    scenario.world.runForMs(3000);
  }

  private static List<Answer> lastOf(List<List<Answer>> calls) {
    return calls.stream().map(List::getLast).toList();
  }
}
