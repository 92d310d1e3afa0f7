package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Forbidden;
import dev.tern.api.Identity;
import dev.tern.api.Invocation;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Answer.Flaw;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.AccessRule;
import dev.tern.core.access.GuardedCaller;
import dev.tern.core.access.KeyPattern;
import dev.tern.core.access.SubjectCallIds;
import dev.tern.core.access.SubjectQuotas;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.data.StateQuery;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Rules, interceptors and scopes, on the simulator. A tag of 13 is one that nobody may append. */
final class AccessTest {
  private static final List<AccessRule> RULES =
      List.of(
          new AccessRule(
              AccessRule.ANY, "SingleProbe", KeyPattern.parse("{sub}"), Set.of(AccessRule.ANY)),
          new AccessRule(AccessRule.ANY, "SingleProbe", KeyPattern.parse("ana"), Set.of("relay")),
          new AccessRule(
              AccessRule.ANY, "MultiProbe", KeyPattern.parse("guild-*"), Set.of(AccessRule.ANY)),
          new AccessRule(
              AccessRule.ANY,
              "MultiProbe",
              KeyPattern.parse("notices"),
              Set.of(AccessRule.QUERIES)));

  private final SubjectQuotas allowances = new SubjectQuotas();
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final Set<String> intercepted = new HashSet<>();
  private boolean keysTrusted = true;

  AccessTest() {
    scenario.cluster.secure(RULES, VerifiedToken.OPEN);
    scenario.deploy(new Catalog(Simulation.PROBES.types(), List.of(this::intercept)));
  }

  private void intercept(Invocation call) {
    intercepted.add(call.caller() + " " + call.key() + "." + call.method());
    if (call.arguments().get("tag") instanceof Long tag && tag % 100 == 13) {
      throw new Forbidden("unlucky");
    }
    if (call.arguments().get("tag") instanceof Long tag && tag < 0) {
      throw new IllegalStateException("a bug in the interceptor");
    }
  }

  private SimClient player(SimRegion region, String name) {
    VerifiedToken pass = new VerifiedToken(Identity.of(name), Long.MAX_VALUE, () -> keysTrusted);
    SimClient client = region.connect(CallerSettings.defaults(), pass);
    scenario.world.runForMs(1000);
    return client;
  }

  @Test
  void onlyANodeMayPool() {
    SimClient ana = player(scenario.west, "ana");
    ana.caller().poolFrom(1);
    Request update =
        MultiProbeRef.Requests.append("ana", 1, 0).withIdempotencyKey(ana.keyOfPlayer(1, 1).text());
    List<Answer> answers = new ArrayList<>();

    ana.callFresh(update, ana.caller().newStream(), answers::add);
    scenario.world.runForMs(2000);

    assertThat(answers).singleElement().asString().contains("only a node may pool");
  }

  private Answer outcome(SimClient client, Request request) {
    List<Answer> answers = scenario.call(client, request);
    scenario.world.runForMs(2000);
    return answers.getLast();
  }

  private long version(Request look) {
    return ((Answer.Confirmed) outcome(scenario.inWest, look.withView(View.LATEST))).version();
  }

  private static boolean is(Flaw flaw, Answer answer) {
    return answer instanceof Answer.Invalid it && it.flaw() == flaw;
  }

  /** A gateway in the west, on which the player's requests each tie up so many bytes. */
  private GuardedCaller gateway(String name, int heldBytes) {
    AccessPolicy policy = new AccessPolicy(Simulation.PROBES, RULES);
    VerifiedToken pass = VerifiedToken.until(Long.MAX_VALUE, Identity.of(name));
    SimClient node = scenario.inWest;
    return new GuardedCaller(
        node.caller(), node.process().newLoop(), policy, allowances, pass, heldBytes);
  }

  /** Anyone can make a receipt up. */
  private UpdateReceipt forged(Request request) {
    ActorId actor = ActorId.of(request.method().type().id(), request.key());
    int west = scenario.west.entry().orElseThrow().id();
    return new UpdateReceipt(west, actor, request.method().id(), CallId.numbered(7, 0), 0);
  }

  private static String labelled(UpdateReceipt receipt, String subject) {
    Answer answer = new Answer.Tentative(0, null, null, 0, 0, 0, receipt);
    return requireNonNull(
            ((Answer.Tentative) new SubjectCallIds(subject).labelled(answer)).receipt())
        .token();
  }

  @Test
  void aTaskReachesOtherActorsSoOnlyARuleThatNamesItAllowsIt() {
    SimClient bo = player(scenario.west, "bo");

    assertThat(outcome(bo, SingleProbeRef.Requests.relay("bo", 12, "ana", "hall")))
        .matches(it -> is(Flaw.FORBIDDEN, it))
        .asString()
        .contains("name it");
    assertThat(version(SingleProbeRef.Requests.look("ana"))).isZero();
  }

  @Test
  @SuppressWarnings("NullAway") // A hostile client heeds no annotation.
  void anInterceptorIsNeverShownAPlayersNullWhereJsonCouldHaveNone() {
    SimClient ana = player(scenario.west, "ana");

    assertThat(outcome(ana, SingleProbeRef.Requests.relay("ana", 12, null, "hall")))
        .matches(it -> is(Flaw.MALFORMED, it));
    assertThat(version(SingleProbeRef.Requests.look("ana"))).isZero();
  }

  @Test
  void aPlayersUpdateThatIsSentAsAQueryIsInvalid() {
    SimClient ana = player(scenario.west, "ana");
    List<Answer> answers = new ArrayList<>();
    ana.caller().query(SingleProbeRef.Requests.append("ana", 1, 0), 0, answers::add);
    scenario.world.runForMs(2000);

    assertThat(answers).singleElement().matches(it -> is(Flaw.MALFORMED, it));
    assertThat(version(SingleProbeRef.Requests.look("ana"))).isZero();
  }

  @Test
  void oneWhoMayOnlyReadCannotWriteToACopyByAskingAfterAQuery() {
    UpdateReceipt receipt = forged(MultiProbeRef.Requests.look("notices"));
    List<Answer> answers = new ArrayList<>();

    player(scenario.west, "eve").caller().inquire(receipt.token(), answers::add);
    gateway("eve", 0).inquire(labelled(receipt, "eve"), answers::add);
    scenario.world.runForMs(2000);

    assertThat(answers).hasSize(2).allMatch(it -> is(Flaw.MALFORMED, it));
  }

  @Test
  void aPlayersAllowancePaysForPaddingAndForInquiries() {
    String receipt = labelled(forged(MultiProbeRef.Requests.append("guild-1", 1, 0)), "eve");
    GuardedCaller eve = gateway("eve", 1 << 20);
    List<Consumer<Consumer<Answer>>> ways =
        List.of(
            told -> eve.call(append("eve", 1), told),
            told -> eve.inquire(receipt, told),
            told -> eve.follow(receipt, told));

    for (Consumer<Consumer<Answer>> ask : ways) {
      List<Answer> answers = new ArrayList<>();
      IntStream.range(0, 10).forEach(_ -> ask.accept(answers::add));
      scenario.world.runForMs(2000);

      assertThat(answers).hasSize(10).filteredOn(Answer.Refused.class::isInstance).hasSize(7);
    }
  }

  @Test
  void aPlayerUpdatesCopiesOverOnlySoManySocketsButByAnyNumberOfRequests() {
    GuardedCaller eve = gateway("eve", 0);
    Request update = MultiProbeRef.Requests.append("guild-1", 1, 0).withIfVersion(999);
    List<Answer> bySockets = new ArrayList<>();
    List<Answer> byRequests = new ArrayList<>();

    for (int i = 0; i < 300; i++) {
      eve.call(update, scenario.inWest.caller().newStream(), 0, false, bySockets::add);
      eve.call(update, byRequests::add);
    }
    scenario.world.runForMs(2000);

    assertThat(bySockets).filteredOn(Answer.Refused.class::isInstance).hasSize(300 - 256);
    assertThat(byRequests).filteredOn(Answer.Rejected.class::isInstance).hasSize(300);
  }

  @Test
  void aPlayersUpdatesMayRunOnlySoFarAheadOfItsFloor() {
    SimClient ana = player(scenario.west, "ana");
    List<Answer> answers = new ArrayList<>();

    for (long[] numberAndFloor : new long[][] {{511, 0}, {512, 0}, {512, 1}}) {
      CallId id = CallId.numbered(7, numberAndFloor[0]);
      ana.caller().call(append("ana", 1), id, numberAndFloor[1], answers::add);
      scenario.world.runForMs(2000);
    }

    assertThat(answers)
        .hasExactlyElementsOfTypes(
            Answer.Confirmed.class, Answer.Refused.class, Answer.Confirmed.class);
  }

  @Test
  void aGatewaysWatchesArePaidForUntilTheyAreStopped() {
    GuardedCaller eve = gateway("eve", 3 << 20);
    Request look = SingleProbeRef.Requests.look("eve");
    List<Answer> answers = new ArrayList<>();

    Runnable first = eve.watch(look, WatchCursor.START, _ -> {});
    eve.watch(look, WatchCursor.START, change -> answers.add(change.answer()));
    first.run();
    eve.watch(look, WatchCursor.START, change -> answers.add(change.answer()));
    scenario.world.runForMs(2000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Refused.class, Answer.Confirmed.class);
  }

  private static Request append(String key, long tag) {
    return SingleProbeRef.Requests.append(key, tag, 0);
  }

  @Test
  void aPlayerCallsOnlyTheirOwnActorButItsTasksMayCallAny() {
    SimClient ana = player(scenario.west, "ana");

    assertThat(outcome(ana, append("bo", 1))).matches(it -> is(Flaw.FORBIDDEN, it));
    assertThat(outcome(ana, append("ana", -1))).matches(it -> is(Flaw.FORBIDDEN, it));
    assertThat(outcome(ana, SingleProbeRef.Requests.relay("ana", 12, "bo", "hall")))
        .isInstanceOf(Answer.Confirmed.class);

    assertThat(intercepted).containsExactlyInAnyOrder("ana ana.append", "ana ana.relay");
    assertThat(version(SingleProbeRef.Requests.look("ana"))).isEqualTo(1);
    assertThat(version(SingleProbeRef.Requests.look("bo"))).isEqualTo(1);
  }

  @Test
  void whatAnInterceptorStopsIsNeverAppliedThroughCrashesAndAPartition() {
    List<SimClient> players = List.of(player(scenario.west, "ana"), player(scenario.east, "bo"));
    List<List<Answer>> calls = new ArrayList<>();
    for (int tag = 0; tag < 1000; tag++) {
      List<Answer> answers = new ArrayList<>();
      calls.add(answers);
      Request request = MultiProbeRef.Requests.append("guild-1", tag, 0);
      players.get(tag / 100 % 2).caller().call(request, answers::add);
      scenario.world.runForMs(10);
      switch (tag) {
        case 250, 750 -> {
          SimNode node = (tag == 250 ? scenario.west : scenario.east).nodes().getFirst();
          node.crash();
          node.start();
        }
        case 400 -> scenario.partition();
        case 600 -> scenario.heal();
        default -> {}
      }
    }
    scenario.world.runForMs(20_000);

    List<Answer> ends = calls.stream().map(List::getLast).toList();
    for (int tag = 13; tag < 1000; tag += 100) {
      assertThat(calls.get(tag))
          .noneMatch(it -> it instanceof Answer.Confirmed || it instanceof Answer.Tentative);
    }
    long confirmed = ends.stream().filter(Answer.Confirmed.class::isInstance).count();
    long doubtful = ends.stream().filter(Answer.InDoubt.class::isInstance).count();
    assertThat(ends)
        .noneMatch(Answer.Tentative.class::isInstance)
        .anyMatch(it -> is(Flaw.FORBIDDEN, it));
    assertThat(confirmed).isGreaterThan(500);
    assertThat(version(MultiProbeRef.Requests.look("guild-1")))
        .isBetween(confirmed, confirmed + doubtful);
  }

  @Test
  void anIdOrAKeyMeansOneCallForOneSubjectAndAnotherForAnother() {
    SimClient ana = player(scenario.west, "ana");
    SimClient anaAgain = player(scenario.west, "ana");
    SimClient bo = player(scenario.west, "bo");
    Request request = MultiProbeRef.Requests.append("guild-1", 1, 0);

    for (SimClient client : List.of(ana, anaAgain, bo)) {
      assertThat(outcome(client, request.withIdempotencyKey("k")))
          .isInstanceOf(Answer.Confirmed.class);
      client.caller().call(request, CallId.numbered(7, 1), 1, _ -> {});
      scenario.world.runForMs(2000);
    }

    assertThat(version(MultiProbeRef.Requests.look("guild-1"))).isEqualTo(4);
  }

  @Test
  void aPlayerMayAskForTheGapsOfJustWhatHeMayWatch() {
    SimClient ana = player(scenario.west, "ana");
    assertThat(scenario.settled(ana, StateQuery.gapsFor(SingleProbeRef.Requests.look("ana"))))
        .isInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.settled(ana, StateQuery.gapsFor(SingleProbeRef.Requests.look("bo"))))
        .isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void aPlayerWatchesOnlyTheirOwnActorAndOnlyWhileTheirTokenLasts() {
    SimClient ana = player(scenario.west, "ana");
    List<Answer> own = new ArrayList<>();
    List<Answer> foreign = new ArrayList<>();
    ana.caller().watch(SingleProbeRef.Requests.look("ana"), own::add);
    ana.caller().watch(SingleProbeRef.Requests.look("bo"), foreign::add);
    scenario.world.runForMs(2000);
    assertThat(own).singleElement().isInstanceOf(Answer.Confirmed.class);
    assertThat(foreign).singleElement().matches(it -> is(Flaw.FORBIDDEN, it));

    keysTrusted = false;
    outcome(scenario.inWest, append("ana", 1));
    scenario.world.runForMs(CallMessage.Await.RENEW_MS);

    assertThat(own).hasSize(2).last().matches(it -> is(Flaw.UNAUTHENTICATED, it));
  }

  @Test
  void aStolenReceiptShowsNothingAndHarmsNothing() {
    SimClient ana = player(scenario.west, "ana");
    SimClient thief = player(scenario.west, "thief");
    List<Answer> answers =
        scenario.call(ana, MultiProbeRef.Requests.append("guild-1", 1, 0).withIdempotencyKey("k"));
    scenario.world.runForMs(2000);

    assertThat(scenario.inquire(thief, answers)).isNotInstanceOf(Answer.Confirmed.class);
    assertThat(scenario.inquire(ana, answers)).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aRetryThatFindsTheTokenLapsedIsInDoubtBecauseTheFirstAttemptRan() {
    CallerSettings impatient = CallerSettings.defaults().withRetries(500, 3, 0, false);
    SimClient ana =
        scenario.west.connect(
            impatient, new VerifiedToken(Identity.of("ana"), Long.MAX_VALUE, () -> keysTrusted));
    scenario.world.runForMs(1000);
    outcome(ana, append("ana", 1));
    scenario.cluster.links().loseBehindCuts();
    SimLinks.Cut deaf = (_, to) -> to == ana.process();
    scenario.cluster.links().add(deaf);
    List<Answer> answers = new ArrayList<>();
    ana.caller().call(append("ana", 2), answers::add);
    scenario.world.runForMs(100);
    // The answer dies with the node, so only the retry can tell the client anything.
    scenario.west.nodes().getFirst().crash();
    scenario.west.nodes().getFirst().start();
    keysTrusted = false;
    scenario.cluster.links().remove(deaf);
    scenario.world.runForMs(3000);

    assertThat(version(SingleProbeRef.Requests.look("ana"))).isEqualTo(2);
    assertThat(answers).singleElement().isInstanceOf(Answer.InDoubt.class);
    assertThat(outcome(ana, append("ana", 3))).matches(it -> is(Flaw.UNAUTHENTICATED, it));
  }

  @Test
  void aKeyedUpdateGetsItsVerdictThoughItsTokenLapsedForAWhile() {
    Request join = MultiProbeRef.Requests.append("guild-1", 1, 0);
    outcome(scenario.inEast, join);
    SimClient ana = player(scenario.west, "ana");
    outcome(ana, join);
    scenario.partition();
    List<Answer> answers = new ArrayList<>();
    ana.caller().call(join.withIdempotencyKey("once"), answers::add);
    scenario.world.runForMs(2000);
    keysTrusted = false;
    scenario.world.runForMs(5000);
    keysTrusted = true;
    scenario.heal();
    scenario.world.runForMs(15_000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
  }

  @Test
  void eachUpdateOfARunIsScreenedAndGivesBackItsPartOfTheQuota() {
    SimClient ana = player(scenario.west, "ana");
    outcome(ana, MultiProbeRef.Requests.append("guild-1", 1, 0));
    List<Answer> allowed = new ArrayList<>();
    List<Answer> unlucky = new ArrayList<>();
    for (int i = 1; i <= 40_000; i++) {
      Request idle = MultiProbeRef.Requests.append("guild-1", i, 0).withIfVersion(0);
      ana.caller().call(idle, i % 100 == 13 ? unlucky::add : allowed::add);
      if (i % 50 == 0) {
        scenario.world.runForMs(10);
      }
    }
    scenario.world.runForMs(3000);

    assertThat(scenario.cluster.count(HostStats.Event.RUN)).isEqualTo(800);
    assertThat(unlucky).hasSize(400).allMatch(it -> is(Flaw.FORBIDDEN, it));
    assertThat(allowed.stream().filter(Answer.Rejected.class::isInstance).count())
        .isEqualTo(39_600);
  }

  @Test
  void onePlayersFloodIsRefusedWhileOthersAreServed() {
    SimClient ana = player(scenario.west, "ana");
    SimClient bo = player(scenario.west, "bo");
    outcome(ana, append("ana", 1));
    outcome(bo, append("bo", 1));
    scenario.west.store().process().pause(500);
    List<Answer> flood = new ArrayList<>();
    for (int i = 0; i < 120_000; i++) {
      ana.caller().call(SingleProbeRef.Requests.look("ana"), flood::add);
    }
    scenario.world.runForMs(20);

    assertThat(outcome(bo, append("bo", 2))).isInstanceOf(Answer.Confirmed.class);
    assertThat(flood)
        .anyMatch(it -> it instanceof Answer.Refused no && no.reason().contains("this subject"));
    assertThat(outcome(ana, append("ana", 2))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void onePlayersWatchesLeaveRoomForOthersAndAreForgottenOnceTheyStop() {
    SimClient ana = player(scenario.west, "ana");
    List<Answer> greedy = new ArrayList<>();
    List<Runnable> stops = new ArrayList<>();
    for (int i = 0; i < 40_000; i++) {
      String key = "guild-" + "x".repeat(500) + i;
      stops.add(ana.caller().watch(MultiProbeRef.Requests.look(key), greedy::add));
    }
    scenario.world.runForMs(1000);
    List<Answer> modest = new ArrayList<>();
    player(scenario.west, "bo").caller().watch(SingleProbeRef.Requests.look("bo"), modest::add);
    scenario.world.runForMs(1000);

    assertThat(modest).singleElement().isInstanceOf(Answer.Confirmed.class);
    assertThat(greedy)
        .anyMatch(it -> it instanceof Answer.Refused no && no.reason().contains("this subject"));

    stops.forEach(Runnable::run);
    scenario.world.runForMs(30_000);
    ana.caller().watch(SingleProbeRef.Requests.look("ana"), modest::add);
    scenario.world.runForMs(1000);
    assertThat(modest).hasSize(2).hasOnlyElementsOfType(Answer.Confirmed.class);
  }
}
