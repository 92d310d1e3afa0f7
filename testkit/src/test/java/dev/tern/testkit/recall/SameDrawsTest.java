package dev.tern.testkit.recall;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.testkit.junit.SimulatedTern;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Among 100 draws of 64 bits, two are equal once in 10^15 times. */
final class SameDrawsTest {
  private final SimulatedTern tern =
      new SimulatedTern(
          List.of("virginia"), 3, 1, List.of(PunterType.INSTANCE, CroupierType.INSTANCE));
  private final List<String> players = IntStream.range(0, 100).mapToObj(i -> "p" + i).toList();
  private final CroupierRef table = CroupierRef.of(tern.in("virginia"), "table");

  @BeforeEach
  void letThePlayersIn() {
    forAll(player -> player.earn(1));
  }

  @Test
  @ExpectedToFail("D2")
  void theActorsThatOneTaskCallsDrawNumbersOfTheirOwn() {
    table.deal(players).join();

    assertAllTicketsDiffer();
  }

  @Test
  void theReceiversOfOneSendersLettersDrawNumbersOfTheirOwn() {
    table.dealByLetter(players).join();
    tern.advance(Duration.ofSeconds(5));

    assertAllTicketsDiffer();
  }

  /** "Ids are compared within one actor only", so one key may serve all players. */
  @Test
  @ExpectedToFail("D2")
  void actorsThatAreCalledUnderOneIdempotencyKeyDrawNumbersOfTheirOwn() {
    forAll(player -> player.withIdempotencyKey("daily-draw-17").draw());

    assertAllTicketsDiffer();
  }

  @Test
  @ExpectedToFail("D2")
  void theActorsThatOneClientCallsDrawNumbersOfTheirOwn() {
    for (int i = 0; i < players.size(); i++) {
      for (int calls = i; calls < players.size(); calls++) {
        var _ = punter(players.get(i)).earn(1);
      }
    }
    tern.advance(Duration.ofSeconds(5));
    forAll(PunterRef::draw);

    assertAllTicketsDiffer();
  }

  private void assertAllTicketsDiffer() {
    List<Long> tickets = players.stream().map(it -> punter(it).ticket().join()).toList();
    assertThat(tickets).doesNotContain(0L);
    assertThat(tickets.stream().distinct().count()).as("different tickets").isEqualTo(100);
  }

  private void forAll(Function<PunterRef, CompletableFuture<?>> call) {
    tern.await(
        CompletableFuture.allOf(
            players.stream().map(this::punter).map(call).toArray(CompletableFuture<?>[]::new)));
  }

  private PunterRef punter(String key) {
    return PunterRef.of(tern.in("virginia"), key);
  }
}
