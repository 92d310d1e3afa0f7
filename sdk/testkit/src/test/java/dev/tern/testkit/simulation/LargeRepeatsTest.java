package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.copies.TroveRef;
import dev.tern.testkit.copies.TroveType;
import dev.tern.testkit.world.SimStore;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keys with large results are confirmed in one region, and repeated together through another. */
final class LargeRepeatsTest {
  private static final int KEYS = 30;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @Test
  void repeatsToWhichTheViewObjectsGetTheirResults() {
    assertThat(repeat(i -> TroveRef.Requests.open("t", i))).allMatch(it -> it.result() != null);
  }

  @Test
  void repeatsThatReturnFarMoreThanTheViewForesawAreConfirmed() {
    assertThat(repeat(i -> TroveRef.Requests.search("t", i))).hasSize(KEYS);
  }

  @Test
  void repeatsThatReturnFarMoreThanTheViewForesawGetTheirResults() {
    assertThat(repeat(i -> TroveRef.Requests.search("t", i))).allMatch(it -> it.result() != null);
  }

  @Test
  void aTaskIsNotToldThatARepeatWithoutAResultFailed() {
    repeat(i -> TroveRef.Requests.search("t", i));
    dropResultsInTheEast();

    assertThat(
            scenario
                .call(scenario.inEast, TroveRef.Requests.searchAll("east", "t", KEYS))
                .getLast())
        .isInstanceOfSatisfying(
            Answer.InDoubt.class,
            it -> assertThat(it.reason()).contains("result is no longer kept"));
  }

  /** Its code needs a value that an earlier release did not keep. */
  @Test
  void suchATaskStaysListedAsStuck() {
    repeat(i -> TroveRef.Requests.search("t", i));
    dropResultsInTheEast();
    Request task = TroveRef.Requests.searchAll("east", "t", KEYS).withIdempotencyKey("once");

    scenario.call(scenario.inEast, task);
    scenario.world.runForMs(120_000);

    assertThat(scenario.settled(scenario.inEast, task)).isInstanceOf(Answer.InDoubt.class);
    assertThat(scenario.cluster.nodes()).flatMap(it -> it.stuckTasks()).hasSize(1);
  }

  /** Leaves the keys' outcomes as earlier releases stored the last of such repeats. */
  private void dropResultsInTheEast() {
    ActorId trove = ActorId.of(TroveType.INSTANCE.id(), "t");
    SimStore store = scenario.east.store();
    for (byte[] key : store.keys(trove.shard(), StoreKeys.memories(trove))) {
      StoredOutcome stored = StoredOutcome.read(store.peek(trove.shard(), key).orElseThrow());
      if (stored.answer() instanceof Answer.Confirmed it && it.result() != null) {
        Answer bare = new Answer.Confirmed(it.version(), null);
        store.poke(
            trove.shard(),
            key,
            new StoredOutcome(stored.keptAtS(), stored.method(), bare).toBytes());
      }
    }
    scenario.deploy(new Catalog(List.of(TroveType.INSTANCE)));
  }

  /** Returns what the repeats' receipts say, which must be the first versions. */
  private List<Answer.Confirmed> repeat(IntFunction<Request> update) {
    List<Request> keyed = confirmInTheWest(update);
    List<List<Answer>> calls = new ArrayList<>();
    for (Request each : keyed) {
      calls.add(new ArrayList<>());
      scenario.inEast.caller().call(each, calls.getLast()::add);
    }
    scenario.world.runForMs(15_000);

    List<Answer.Confirmed> verdicts = new ArrayList<>();
    for (List<Answer> call : calls) {
      assertThat(scenario.inquire(scenario.inEast, call))
          .isInstanceOfSatisfying(Answer.Confirmed.class, verdicts::add);
      assertThat(call.getLast()).isInstanceOf(Answer.Confirmed.class);
      assertThat(verdicts.getLast().version()).isEqualTo(verdicts.size());
    }
    return verdicts;
  }

  private List<Request> confirmInTheWest(IntFunction<Request> update) {
    scenario.deploy(new Catalog(List.of(TroveType.INSTANCE)));
    List<Request> keyed =
        IntStream.range(0, KEYS)
            .mapToObj(i -> update.apply(i).withIdempotencyKey("k" + i))
            .toList();
    keyed.forEach(it -> scenario.settled(scenario.inWest, it));
    scenario.settled(scenario.inEast, update.apply(KEYS));
    return keyed;
  }
}
