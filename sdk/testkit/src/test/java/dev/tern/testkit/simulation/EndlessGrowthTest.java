package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.access.AccessRule;
import dev.tern.core.access.KeyPattern;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StoredState;
import dev.tern.testkit.backlog.ForgeType;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.stall.DepthGaugeRef;
import dev.tern.testkit.stall.DepthGaugeType;
import dev.tern.testkit.wayward.TillRef;
import dev.tern.testkit.wayward.TillType;
import dev.tern.testkit.world.SimProcess;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a host keeps for single-instance calls must have a bound. */
final class EndlessGrowthTest {
  private static final ActorId ACTOR = ActorId.of(SingleProbeType.INSTANCE.id(), "s");

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void aClientThatNeverRaisesItsFloorCannotGrowAHeaderWithoutEnd() {
    Request rejected = SingleProbeRef.Requests.append("s", 1, 0).withIfVersion(999);
    long number = 0;
    int[] headerBytes = new int[3];
    for (int round = 0; round < headerBytes.length; round++) {
      for (int burst = 0; burst < 40; burst++) {
        for (int i = 0; i < 20_000; i++) {
          scenario.inWest.caller().call(rejected, CallId.numbered(7, ++number), 0, _ -> {});
        }
        scenario.world.runForMs(2000);
      }
      headerBytes[round] = headerBytes(scenario.west);
    }

    assertThat(headerBytes[2])
        .as("after each 800,000 calls the header had %s bytes", Arrays.toString(headerBytes))
        .isLessThanOrEqualTo(headerBytes[1]);
  }

  @Test
  void aPlayerCannotGrowAHeaderThroughTheTasksOfASharedActorEither() {
    AccessRule rule =
        new AccessRule(AccessRule.ANY, "Till", KeyPattern.parse("shop"), Set.of("pay"));
    scenario.cluster.secure(List.of(rule), VerifiedToken.OPEN);
    scenario.deploy(new Catalog(List.of(SingleProbeType.INSTANCE, TillType.INSTANCE)));
    VerifiedToken pass = VerifiedToken.until(Long.MAX_VALUE, Identity.of("eve"));
    SimClient eve = scenario.west.connect(CallerSettings.defaults(), pass);
    scenario.world.runForMs(1000);
    List<Answer> answers = new ArrayList<>();
    int[] headerBytes = new int[2];

    for (int round = 0; round < headerBytes.length; round++) {
      for (int number = 1000 * round; number < 1000 * (round + 1); number++) {
        Request task = TillRef.Requests.pay("shop", "s", number);
        eve.caller().call(task, CallId.numbered(7, number), 0, answers::add);
        scenario.world.runForMs(20);
      }
      scenario.world.runForMs(2000);
      headerBytes[round] = headerBytes(scenario.west);
    }

    assertThat(answers).hasSize(2000).hasOnlyElementsOfType(Answer.Confirmed.class);
    assertThat(headerBytes[1]).isLessThan(headerBytes[0] * 5 / 4);
  }

  /** Every call of the others pays for that header, since each save encodes it. */
  @Test
  @ExpectedToFail("G6")
  void norByUsingManyClients() {
    AccessRule rule =
        new AccessRule(AccessRule.ANY, "SingleProbe", KeyPattern.parse("s"), Set.of("append"));
    scenario.cluster.secure(List.of(rule), VerifiedToken.OPEN);
    scenario.deploy(new Catalog(List.of(SingleProbeType.INSTANCE)));
    SimRegion roomy = scenario.cluster.start(new RegionShape("roomy", 1, 1, 1, 1 << 30));
    scenario.world.runForMs(15_000);
    VerifiedToken pass = VerifiedToken.until(Long.MAX_VALUE, Identity.of("eve"));
    SimClient eve = roomy.connect(CallerSettings.defaults(), pass);
    scenario.world.runForMs(1000);
    Request rejected = SingleProbeRef.Requests.append("s", 1, 0).withIfVersion(999);

    for (int client = 1; client <= 128; client++) {
      for (int number = 1; number <= 500; number++) {
        eve.caller().call(rejected, CallId.numbered(client, number), 0, _ -> {});
      }
      scenario.world.runForMs(100);
    }

    assertThat(headerBytes(roomy)).as("bytes of the header").isLessThan(64 << 10);
  }

  @Test
  void aTentativeUpdateDoesNotHoldDownTheFloorOfItsClientsTasks() {
    scenario.deploy(new Catalog(List.of(ForgeType.INSTANCE, TillType.INSTANCE)));
    scenario.settled(scenario.inEast, TillRef.Requests.ring("shop"));
    scenario.settled(scenario.inWest, TillRef.Requests.bill("shop", "forge"));
    scenario.settled(scenario.inWest, TillRef.Requests.ring("shop"));
    scenario.partition();
    assertThat(scenario.settled(scenario.inWest, TillRef.Requests.ring("shop")))
        .isInstanceOf(Answer.Tentative.class);

    List<Answer> answers = new ArrayList<>();
    for (int i = 1; i <= 34_000; i++) {
      scenario.inWest.caller().call(TillRef.Requests.bill("shop", "forge"), answers::add);
      scenario.world.runForMs(i % 200 == 0 ? 100 : 0);
    }
    scenario.world.runForMs(5000);

    assertThat(answers.stream().filter(Answer.Confirmed.class::isInstance).count())
        .as("the last was %s", answers.getLast())
        .isEqualTo(34_000);
  }

  @Test
  void callsThatHaveTimedOutAreNotHeldUntilTheStoreReturns() {
    scenario.settled(scenario.inEast, SingleProbeRef.Requests.append("s", 1, 0));
    assertThat(scenario.settled(scenario.inWest, SingleProbeRef.Requests.look("s")))
        .isInstanceOf(Answer.Confirmed.class);
    SimProcess store = scenario.west.store().process();
    scenario.cluster.links().add((from, to) -> from == store || to == store);
    scenario.world.runForMs(6 * 60_000);

    long beforeMib = heapMib();
    Request large = Request.of(SingleProbeType.APPEND, "s", new byte[256 << 10]);
    for (int i = 0; i < 1000; i++) {
      scenario.inWest.caller().call(large, _ -> {});
      scenario.world.runForMs(100);
    }
    scenario.world.runForMs(60_000);

    assertThat(heapMib() - beforeMib).as("MiB held a minute after the last answer").isLessThan(32);
  }

  @Test
  void theOutcomeOfAKeyExpiresEvenIfItsActorKeepsMoving() {
    for (int move = 0; move < 24; move++) {
      var client = move % 2 == 0 ? scenario.inWest : scenario.inEast;
      Request keyed = SingleProbeRef.Requests.append("s", move, 0).withIdempotencyKey("k" + move);
      assertThat(scenario.settled(client, keyed.withMoveHere()))
          .isInstanceOf(Answer.Confirmed.class);
      scenario.world.runForMs(10 * 60_000);
    }

    byte[] first = StoreKeys.outcome(ACTOR, 0, CallId.named("k0"));
    assertThat(scenario.east.store().peek(ACTOR.shard(), first))
        .as("the first outcome, four hours later")
        .isEmpty();
  }

  /** When the stack overflows depends on the JIT, so this looks at its depth. */
  @Test
  void theStackOfANewClientsCallDoesNotGrowWithTheActorsMoves() {
    scenario.deploy(new Catalog(List.of(DepthGaugeType.INSTANCE)));
    long[] frames = new long[401];
    for (int move = 1; move < frames.length; move++) {
      List<Answer> answers = new ArrayList<>();
      Request request = DepthGaugeRef.Requests.frames("g").withMoveHere();
      (move % 2 == 0 ? scenario.inWest : scenario.inEast)
          .caller()
          .call(request, CallId.numbered(move, 1), 1, answers::add);
      scenario.world.runUntil(() -> !answers.isEmpty(), 2000);
      byte[] result = ((Answer.Confirmed) answers.getFirst()).result();
      frames[move] = new Input(Objects.requireNonNull(result)).readLong();
    }

    assertThat(frames[400]).as("frames after 400 moves").isLessThan(frames[10] + 100);
  }

  private int headerBytes(SimRegion region) {
    byte[] key = StoreKeys.image(StoreKeys.Role.HOME, ACTOR);
    return StoredState.load(region.store().peek(ACTOR.shard(), key).orElseThrow()).header().length;
  }

  static long heapMib() {
    System.gc();
    return (Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory()) >> 20;
  }
}
