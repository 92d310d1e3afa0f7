package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.wayward.Build;
import dev.tern.testkit.wayward.WaywardRef.Requests;
import dev.tern.testkit.wayward.WaywardType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** However badly an actor behaves, it gets no wrong answer out and does not take its shard down. */
final class WaywardActorTest {
  private static final int MIB = 1 << 20;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private Build type = new Build(Instances.SINGLE);
  private String key = "w";

  @AfterEach
  void noShardHasCrashed() {
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  @ParameterizedTest
  @EnumSource
  void resultsThatNoMessageCouldHoldTogetherAreAllConfirmed(Instances instances) {
    deploy(instances);
    List<Answer> ends = together(80, _ -> Requests.addOne(key, MIB));

    assertThat(confirmed(ends)).isGreaterThan(8).isEqualTo(sum());
    assertThat(ends).hasOnlyElementsOfTypes(Answer.Confirmed.class, Answer.Refused.class);
  }

  @ParameterizedTest
  @EnumSource
  void soAreThoseOfCallsWithIdempotencyKeys(Instances instances) {
    deploy(instances);
    List<Answer> ends = together(80, i -> Requests.addOne(key, MIB).withIdempotencyKey("k" + i));

    assertThat(confirmed(ends)).isGreaterThan(8).isEqualTo(sum());
    assertThat(ends).hasOnlyElementsOfTypes(Answer.Confirmed.class, Answer.Refused.class);
  }

  @Test
  void manyClientsThatEachLeaveALargeResultBehindDoNotStopTheActor() {
    deploy(Instances.SINGLE);
    for (int client = 0; client < 20; client++) {
      assertThat(end(scenario.newClientInWest(), Requests.addOne(key, 4 * MIB)))
          .isInstanceOf(Answer.Confirmed.class);
    }
    assertThat(sum()).isEqualTo(20);
  }

  @Test
  void aBacklogOfRejectionsUnderALongKeyDrains() {
    key = "k".repeat(Limits.KEY_BYTES);
    deploy(Instances.MULTI);
    scenario.partition();
    List<Answer> heard = new ArrayList<>();
    for (int burst = 0; burst < 8; burst++) {
      for (int i = 0; i < 10_000; i++) {
        scenario.inEast.caller().call(built(Requests.addOne(key, 0).withIfVersion(7)), heard::add);
      }
      scenario.world.runForMs(500);
    }
    scenario.heal();
    scenario.world.runForMs(20_000);

    assertThat(heard.stream().filter(Answer.Rejected.class::isInstance).count()).isEqualTo(80_000);
  }

  @Test
  void aClientThatOnlyListensWhileItsBacklogDrainsLetsTheCopyDropItsResults() {
    deploy(Instances.MULTI);
    scenario.partition();
    Request update = built(Requests.addOne(key, 1));
    List<Answer> first = scenario.call(scenario.inEast, update);
    for (int i = 0; i < 70_000; i++) {
      scenario.inEast.caller().call(update, _ -> {});
    }
    scenario.world.runForMs(3000);
    scenario.heal();
    scenario.world.runForMs(20_000);

    assertThat(sum()).isEqualTo(70_001);
    assertThat(scenario.inquire(scenario.inEast, first))
        .isInstanceOfSatisfying(Answer.Confirmed.class, it -> assertThat(it.result()).isNull());
  }

  @Test
  void aTaskWhoseResultIsTooLargeIsToldSo() {
    deploy(Instances.SINGLE);
    assertThat(end(scenario.inWest, Requests.produce(key, 9 * MIB).withIdempotencyKey("k")))
        .isInstanceOfSatisfying(
            Answer.Rejected.class, it -> assertThat(it.reason()).contains("return less"));
  }

  @Test
  void aTaskDoesNotPassOverItsCondition() {
    deploy(Instances.SINGLE);
    assertThat(end(scenario.inWest, Requests.produce(key, 1).withIfVersion(7)))
        .isInstanceOf(Answer.Invalid.class);
  }

  @ParameterizedTest
  @EnumSource
  void aNondeterministicUpdateIsSavedAsItWasAnsweredThoughALaterOneThrows(Instances instances) {
    deploy(instances);
    List<Answer> ends =
        together(
            6,
            i -> i % 2 == 0 ? Requests.addFromOutside(key) : Requests.addOneAndThrow(key, false));

    byte[] lastResult = Objects.requireNonNull(((Answer.Confirmed) ends.get(4)).result());
    assertThat(sum()).isEqualTo(WaywardType.ADD_FROM_OUTSIDE.decode(lastResult));
  }

  @ParameterizedTest
  @EnumSource
  void anUpdateIsUndoneEvenIfItThrowsWhatABadArgumentWould(Instances instances) {
    deploy(instances);
    together(5, i -> i % 2 == 0 ? Requests.addOne(key, 0) : Requests.addOneAndThrow(key, true));

    assertThat(sum()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void aFullActorDeclinesWhatWouldOverfillItAndGoesOn(Instances instances) {
    deploy(instances);
    end(scenario.inWest, Requests.grow(key, Limits.STATE_BYTES - 100));

    assertThat(confirmed(together(40, _ -> Requests.grow(key, 1000)))).isZero();
    assertThat(end(scenario.inWest, Requests.addOne(key, 0))).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void aSingleInstanceActorBecomesAMultiInstanceOneWithItsState() {
    deploy(Instances.SINGLE);
    end(scenario.inWest, Requests.addOne(key, 0));
    deploy(Instances.MULTI);

    assertThat(end(scenario.inEast, Requests.addOne(key, 0))).isInstanceOf(Answer.Confirmed.class);
    assertThat(sum()).isEqualTo(2);
  }

  @Test
  void aMultiInstanceActorRefusesToBecomeASingleInstanceOneAndLosesNothing() {
    deploy(Instances.MULTI);
    end(scenario.inEast, Requests.addOne(key, 0));
    scenario.partition();
    end(scenario.inWest, Requests.addOne(key, 0));
    scenario.call(scenario.inEast, built(Requests.addOne(key, 0)));
    scenario.world.runForMs(100);
    scenario.deploy(new Catalog(List.of(WaywardType.INSTANCE)));
    scenario.heal();

    assertThat(scenario.call(scenario.inWest, Requests.addOne(key, 0)))
        .hasExactlyElementsOfTypes(Answer.Refused.class);
    deploy(Instances.MULTI);
    end(scenario.inEast, Requests.addOne(key, 0));
    assertThat(sum()).isEqualTo(4);
  }

  @Test
  void annexedClientsThatHoardResultsCanAllCallAtOnce() {
    deploy(Instances.SINGLE);
    List<Answer> answers = new ArrayList<>();
    for (int number = 1; number <= 2; number++) {
      for (int client = 1; client <= 12; client++) {
        Request request = built(Requests.addOne(key, number == 1 ? 7 * MIB : 0));
        scenario.inWest.caller().call(request, CallId.numbered(client, number), 1, answers::add);
        scenario.world.runForMs(number == 1 ? 1000 : 0);
      }
    }
    scenario.world.runForMs(3000);

    assertThat(confirmed(answers)).isEqualTo(sum());
  }

  /** Restarts every node with one of the two builds. The first time, the west claims the actor. */
  private void deploy(Instances instances) {
    type = new Build(instances);
    scenario.deploy(new Catalog(List.of(type)));
    end(scenario.inWest, Requests.sum(key).withView(View.LATEST).withMoveHere());
    sum();
  }

  private Request built(Request request) {
    return type.rebuild(request);
  }

  /** Makes calls in one turn, and returns how each ended. */
  private List<Answer> together(int count, IntFunction<Request> request) {
    Answer[] last = new Answer[count];
    IntStream.range(0, count)
        .forEach(i -> scenario.inWest.caller().call(built(request.apply(i)), it -> last[i] = it));
    scenario.world.runForMs(10_000);
    return List.of(last);
  }

  private Answer end(SimClient client, Request request) {
    List<Answer> answers = scenario.call(client, built(request));
    scenario.world.runForMs(3000);
    return answers.getLast();
  }

  private long sum() {
    Answer answer = end(scenario.inWest, Requests.sum(key).withView(View.LATEST));
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return WaywardType.SUM.decode(Objects.requireNonNull(((Answer.Confirmed) answer).result()));
  }

  private static long confirmed(List<Answer> ends) {
    return ends.stream().filter(Answer.Confirmed.class::isInstance).count();
  }
}
