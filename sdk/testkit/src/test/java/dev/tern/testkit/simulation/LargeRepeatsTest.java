package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.Catalog;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.copies.TroveRef;
import dev.tern.testkit.copies.TroveType;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail("M120")
  void repeatsThatReturnFarMoreThanTheViewForesawGetTheirResults() {
    assertThat(repeat(i -> TroveRef.Requests.search("t", i))).allMatch(it -> it.result() != null);
  }

  @Test
  void aTaskIsNotToldThatSuchARepeatFailed() {
    confirmInTheWest(i -> TroveRef.Requests.search("t", i));

    assertThat(
            scenario
                .call(scenario.inEast, TroveRef.Requests.searchAll("east", "t", KEYS))
                .getLast())
        .isInstanceOfSatisfying(
            Answer.InDoubt.class,
            it -> assertThat(it.reason()).contains("result is no longer kept"));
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
