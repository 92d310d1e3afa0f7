package dev.tern.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.state.ActorFailures;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A state that can be written but not read again is never confirmed, and harms no other actor. */
final class UnreadableStateTest {
  private static final String BAG =
      """
      record Pocket(List<Integer> coins) {
        Pocket { if (coins.size() > 3) throw new IllegalStateException("the pocket is full"); }
      }
      Pocket pocket = new Pocket(new ArrayList<>());
      int mood;
      static final java.util.concurrent.atomic.AtomicLong LOADS = new java.util.concurrent.atomic.AtomicLong();
      @OnLoad void wake() {
        if (mood < 0) throw new AssertionError("too gloomy to wake");
        if (mood == 7 && LOADS.incrementAndGet() % 5 == 0) throw new Error("not now");
      }
      @Update void put() { pocket.coins().add(1); }
      @Update void trip() { mood++; throw new IllegalStateException("tripped"); }
      @Update void sulk() { mood = -1; }
      @Update void dither() { mood = 7; }
      @Update void post(UpdateContext context) { context.send(BagRef.self().put()); }
      @Update void postAndSulk(UpdateContext context) { context.send(BagRef.self().put()); mood = -1; }
      @Query long coins() { return pocket.coins().size(); }
      """;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private ActorType<?> bag = CompiledActors.type("Bag", Instances.MULTI, BAG);

  @AfterEach
  void noShardHasCrashed() {
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "SINGLE, put, the pocket is full",
    "MULTI, put, the pocket is full",
    "SINGLE, sulk, too gloomy",
    "MULTI, sulk, too gloomy"
  })
  void theUpdateIsRejectedAndTheActorOutlivesARestart(Instances kind, String method, String why) {
    Throwable cause = method.equals("put") ? new Malformed(why) : new AssertionError();
    String reference = new ActorFailures(() -> 0).report("Bag", method, "", cause, false);
    deploy(kind);
    assertThat(together(scenario.inWest, "put", "put", "put"))
        .hasOnlyElementsOfType(Answer.Confirmed.class);

    assertThat(together(scenario.inWest, method).getFirst())
        .isInstanceOfSatisfying(
            Answer.Rejected.class,
            it -> assertThat(it.reason()).contains("read back", reference).doesNotContain(why));
    deploy(kind);
    assertThat(coins()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void thoseThatCameWithItAreJudgedOneByOne(Instances kind) {
    deploy(kind);

    assertThat(together(scenario.inWest, "put", "put", "put", "put", "trip", "trip", "coins"))
        .filteredOn(Answer.Rejected.class::isInstance)
        .hasSize(3);
    assertThat(coins()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void aLetterCannotLeaveSuchAStateEither(Instances kind) {
    deploy(kind);
    together(scenario.inWest, "post", "post", "post", "post");

    deploy(kind);
    assertThat(coins()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void theLettersOfSuchAnUpdateAreNeverSent(Instances kind) {
    deploy(kind);
    together(scenario.inWest, "post", "postAndSulk");

    assertThat(coins()).isOne();
  }

  @Test
  void aQueueThatBecomesUnreadableOnlyOnALongerPrefixIsResolved() {
    deploy(Instances.MULTI);
    together(scenario.inEast, "put");
    scenario.partition();
    together(scenario.inWest, "put", "put");
    List<List<Answer>> queued = new ArrayList<>();
    for (String method : List.of("put", "trip", "trip", "trip")) {
      queued.add(scenario.call(scenario.inEast, request(method)));
    }
    scenario.heal();
    scenario.world.runForMs(30_000);

    assertThat(queued).allSatisfy(it -> assertThat(it).last().isInstanceOf(Answer.Rejected.class));
    assertThat(coins()).isEqualTo(3);
  }

  @ParameterizedTest
  @EnumSource
  void aStateThatLoadsOnlySometimesFailsOnlyItsOwnCalls(Instances kind) {
    deploy(kind);
    for (int round = 0; round < 10; round++) {
      together(scenario.inEast, "dither", "trip", "dither", "trip", "trip", "dither", "trip");
    }

    assertThat(Stream.generate(() -> together(scenario.inWest, "put").getFirst()).limit(3))
        .anyMatch(Answer.Confirmed.class::isInstance);
  }

  private void deploy(Instances kind) {
    bag = CompiledActors.type("Bag", kind, BAG);
    scenario.deploy(new Catalog(List.of(bag)));
    scenario.call(scenario.inWest, request("coins").withView(View.LATEST).withMoveHere());
    coins();
  }

  private Request request(String method) {
    return CompiledActors.request(bag, "b", method, new Output());
  }

  private List<Answer> together(SimClient client, String... methods) {
    Answer[] last = new Answer[methods.length];
    for (int i = 0; i < methods.length; i++) {
      int index = i;
      client.caller().call(request(methods[i]), it -> last[index] = it);
    }
    scenario.world.runForMs(3000);
    return List.of(last);
  }

  private long coins() {
    Answer answer =
        scenario.call(scenario.inWest, request("coins").withView(View.LATEST)).getFirst();
    assertThat(answer).isInstanceOf(Answer.Confirmed.class);
    return new Input(requireNonNull(((Answer.Confirmed) answer).result())).readLong();
  }
}
