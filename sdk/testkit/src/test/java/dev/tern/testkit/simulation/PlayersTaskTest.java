package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.Services;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.AccessRule;
import dev.tern.core.access.GuardedCaller;
import dev.tern.core.access.KeyPattern;
import dev.tern.core.access.SubjectQuotas;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.tasks.Job;
import dev.tern.testkit.tasks.OutsideWorld;
import dev.tern.testkit.tasks.Posting;
import dev.tern.testkit.tasks.SharedWalletRef;
import dev.tern.testkit.tasks.SharedWalletType;
import dev.tern.testkit.tasks.WalletRef;
import dev.tern.testkit.tasks.WalletType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A player's tasks. Each posts a prize to some wallet, and then its price to the till. */
final class PlayersTaskTest {
  private static final List<AccessRule> RULES =
      List.of(
          new AccessRule(AccessRule.ANY, AccessRule.ANY, KeyPattern.parse("till"), Set.of("work")));
  private static final VerifiedToken MALLORY =
      VerifiedToken.until(Long.MAX_VALUE, Identity.of("mallory"));

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final Catalog catalog =
      new Catalog(
          List.of(WalletType.INSTANCE, SharedWalletType.INSTANCE),
          List.of(),
          Services.NONE.with(OutsideWorld.class, new OutsideWorld(scenario.world.random())));

  PlayersTaskTest() {
    scenario.cluster.secure(RULES, VerifiedToken.OPEN);
    scenario.deploy(catalog);
    List.of("till", "a", "b")
        .forEach(
            it ->
                scenario.settled(scenario.inEast, WalletRef.Requests.postings(it).withMoveHere()));
  }

  @Test
  void oneThatIsSentToTwoRegionsUnderOneNumberIsPaidForTwice() {
    send(connect(scenario.west), SharedWalletRef.Requests.work("till", job(1, "a")), 5, 5);
    send(connect(scenario.east), SharedWalletRef.Requests.work("till", job(2, "b")), 5, 5);

    assertThat(jobsIn("b")).containsExactly(2L);
    assertThat(jobsIn("till")).containsExactly(1L, 2L);
  }

  @Test
  void soIsOneWhoseNumberIsUsedAgainOnceItIsForgotten() {
    SimClient mallory = connect(scenario.west);
    send(mallory, WalletRef.Requests.work("till", job(1, "a")), 5, 5);
    for (int number = 6; number < 10; number++) {
      scenario.world.runForMs(8 * 60_000);
      send(mallory, WalletRef.Requests.work("till", job(0, "a")), number, 5);
    }
    send(mallory, WalletRef.Requests.work("till", job(2, "b")), 5, 5);

    assertThat(jobsIn("b")).containsExactly(2L);
    assertThat(jobsIn("till")).contains(1L, 2L);
  }

  @Test
  void andOneThatIsSentBelowItsClientsFloor() {
    SimClient mallory = connect(scenario.west);
    send(mallory, WalletRef.Requests.work("till", job(1, "a")), 6, 6);
    send(mallory, WalletRef.Requests.work("till", job(2, "b")), 5, 5);

    assertThat(jobsIn("b")).containsExactly(2L);
    assertThat(jobsIn("till")).containsExactly(1L, 2L);
  }

  @Test
  void aRepeatIsStillTheSameTask() {
    SimClient mallory = connect(scenario.west);
    Request task = SharedWalletRef.Requests.work("till", job(1, "a"));
    scenario.partition();
    assertThat(send(mallory, task, 5, 5)).isInstanceOf(Answer.InDoubt.class);
    scenario.heal();
    scenario.world.runForMs(70_000);

    assertThat(send(mallory, task, 5, 4)).isInstanceOf(Answer.Confirmed.class);
    assertThat(List.of(jobsIn("a"), jobsIn("till"))).containsOnly(List.of(1L));
  }

  @Test
  void andIsNotRunAgainIfItsSubjectHasBecomeAService() {
    Request task = SharedWalletRef.Requests.work("till", job(1, "a"));
    scenario.partition();
    send(connect(scenario.west), task, 5, 5);
    scenario.crashWestAndUnmarkTasks();
    scenario.west.nodes().forEach(SimNode::start);
    scenario.heal();
    scenario.world.runForMs(70_000);
    VerifiedToken promoted = VerifiedToken.until(Long.MAX_VALUE, Identity.of("mallory", "service"));
    SimClient service = scenario.west.connect(CallerSettings.defaults(), promoted);
    scenario.world.runForMs(1000);

    assertThat(send(service, task, 5, 5)).isInstanceOf(Answer.InDoubt.class);
    assertThat(jobsIn("a")).hasSizeLessThan(2);
  }

  @Test
  void oneOfAMultiInstanceActorRunsInTheRegionOfItsGateway() {
    Request idle = SharedWalletRef.Requests.work("till", new Job(1, "", List.of()));
    scenario.settled(scenario.inEast, SharedWalletRef.Requests.postings("till"));
    scenario.settled(scenario.inEast, idle.withIdempotencyKey("claims it for the east"));
    scenario.partition();
    GuardedCaller gateway =
        new GuardedCaller(
            scenario.inWest.caller(),
            scenario.inWest.process().newLoop(),
            new AccessPolicy(catalog, RULES),
            new SubjectQuotas(),
            MALLORY,
            0);
    List<Answer> answers = new ArrayList<>();
    gateway.call(idle, answers::add);
    gateway.callOnce(idle, false, answers::add);
    scenario.world.runForMs(3000);

    assertThat(answers).hasExactlyElementsOfTypes(Answer.Confirmed.class, Answer.Confirmed.class);
  }

  private static Job job(long id, String winner) {
    return new Job(id, "", List.of(new Job.Branch(Job.Kind.COLLECT, winner, "")));
  }

  private SimClient connect(SimRegion region) {
    SimClient client = region.connect(CallerSettings.defaults(), MALLORY);
    scenario.world.runForMs(1000);
    return client;
  }

  private Answer send(SimClient client, Request task, long number, long floor) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(task, CallId.numbered(7, number), floor, answers::add);
    scenario.world.runForMs(3000);
    return answers.getFirst();
  }

  private List<Long> jobsIn(String wallet) {
    Answer answer = scenario.settled(scenario.inEast, WalletRef.Requests.postings(wallet));
    return WalletType.POSTINGS.decode(requireNonNull(((Answer.Confirmed) answer).result())).stream()
        .map(Posting::job)
        .toList();
  }
}
