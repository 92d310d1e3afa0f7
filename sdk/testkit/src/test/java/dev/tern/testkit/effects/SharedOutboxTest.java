package dev.tern.testkit.effects;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Services;
import dev.tern.testkit.junit.SimulatedTern;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A shared actor's update that finds no room for its letters waits, if that can help. */
final class SharedOutboxTest {
  private static final int A_FIFTH_BYTES = 200_000;

  private final SimulatedTern tern =
      new SimulatedTern(
          List.of("west", "east", "north"),
          1,
          1,
          List.of(CrierType.INSTANCE, DiaryType.INSTANCE),
          Services.NONE.with(Greeter.class, new Greeter()));
  private final String crier = tern.in("west").mintKey();
  private final String bo = tern.in("north").mintKey();
  private final String cy = tern.in("east").mintKey();
  private final CrierRef inWest = CrierRef.of(tern.in("west"), crier);
  private final CrierRef inEast = CrierRef.of(tern.in("east"), crier);

  @AfterEach
  void close() {
    tern.close();
  }

  @Test
  void theBacklogOfACutIsOrderedNoFasterThanItsLettersLeave() {
    inEast.cry(bo, 0).join();
    tern.cutOff("east");
    List<CompletableFuture<?>> verdicts =
        repeat(30, () -> inEast.tentatively().cry(bo, A_FIFTH_BYTES).join().verdict());
    tern.heal();
    tern.advance(ofSeconds(20));

    assertThat(verdicts).allMatch(SharedOutboxTest::confirmed);
    assertThat(DiaryRef.of(tern.in("north"), bo).lines().join()).hasSize(32).endsWith("cry 30");
  }

  @Test
  void soIsOneThatWasAcceptedAllAtOnce() {
    inEast.cry(bo, 0).join();
    var accepted =
        Stream.generate(() -> inEast.tentatively().cry(bo, A_FIFTH_BYTES)).limit(12).toList();
    List<CompletableFuture<?>> verdicts = new ArrayList<>();
    accepted.forEach(it -> verdicts.add(it.join().verdict()));
    tern.advance(ofSeconds(20));

    assertThat(verdicts).allMatch(SharedOutboxTest::confirmed);
  }

  @Test
  void soItIsThoughOneSmallLetterHasBeenFailingThroughoutTheCut() {
    assertThat(backlogAfterALetterToTheEastHasFailed(bo)).allMatch(SharedOutboxTest::confirmed);
  }

  @Test
  void soItIsThoughItsLettersAreForTheReceiverOfThatOne() {
    assertThat(backlogAfterALetterToTheEastHasFailed(cy)).allMatch(SharedOutboxTest::confirmed);
  }

  /** The cut ends at various points between two heartbeats, and between two deliveries. */
  @ParameterizedTest
  @ValueSource(ints = {0, 130, 260, 390, 1520, 2650})
  void soItIsThoughTheRoomWasFilledDuringTheCut(int laterMs) {
    inEast.cry(bo, 0).join();
    tern.cutOff("east");
    repeat(5, () -> inWest.cry(cy, A_FIFTH_BYTES));
    List<CompletableFuture<?>> verdicts =
        repeat(10, () -> inEast.tentatively().cry(cy, A_FIFTH_BYTES).join().verdict());
    tern.advance(ofSeconds(60).plusMillis(laterMs));
    tern.heal();
    tern.advance(ofSeconds(30));

    assertThat(verdicts).allMatch(SharedOutboxTest::confirmed);
    assertThat(DiaryRef.of(tern.in("east"), cy).lines().join()).endsWith("cry 15");
  }

  @Test
  void aReceiverThatStaysOutOfReachWhenAnotherRegionReturnsHoldsTheActorUpOnlyOnce() {
    inWest.cry(bo, 0).join();
    inEast.cry(bo, 0).join();
    tern.crash("north");
    tern.cutOff("east");
    repeat(5, () -> inWest.cry(bo, A_FIFTH_BYTES));
    List<CompletableFuture<?>> verdicts =
        repeat(10, () -> inEast.tentatively().cry(bo, A_FIFTH_BYTES).join().verdict());
    tern.advance(ofSeconds(60));
    tern.heal();
    tern.advance(ofSeconds(25));

    assertThat(verdicts).allMatch(CompletableFuture::isCompletedExceptionally);
    inWest.cry(bo, 0).join();
  }

  @Test
  void aReceiverThatIsOutOfReachDoesNotStopTheActor() {
    inWest.cry(bo, 0).join();
    tern.cutOff("north");
    List<CompletableFuture<?>> verdicts =
        repeat(8, () -> inWest.tentatively().cry(bo, A_FIFTH_BYTES).join().verdict());
    tern.advance(ofSeconds(20));

    assertThat(verdicts.subList(0, 5)).allMatch(SharedOutboxTest::confirmed);
    assertThat(verdicts.subList(5, 8)).allMatch(CompletableFuture::isCompletedExceptionally);
    inWest.cry(bo, 0).join();
  }

  @Test
  void norDoesItTakeTheRoomOfOtherReceiversOrGetTheirs() {
    inWest.cry(bo, 0).join();
    tern.cutOff("north");
    repeat(5, () -> inWest.cry(bo, A_FIFTH_BYTES));
    tern.advance(ofSeconds(60));

    CompletableFuture<?> toOther = inWest.tentatively().cry(cy, A_FIFTH_BYTES).join().verdict();
    tern.advance(ofSeconds(1));
    CompletableFuture<?> toSame = inWest.tentatively().cry(bo, A_FIFTH_BYTES).join().verdict();
    tern.advance(ofSeconds(1));
    assertThat(toOther).matches(SharedOutboxTest::confirmed);
    assertThat(toSame).isCompletedExceptionally();

    tern.heal();
    tern.advance(ofSeconds(30));
    inWest.cry(bo, 2 * A_FIFTH_BYTES).join();
  }

  @Test
  void anUpdateThatCanNeverFitIsRejectedThoughLettersAndOtherUpdatesKeepComing() {
    for (int i = 0; i < 4; i++) {
      inWest.hoard("heap " + i, A_FIFTH_BYTES).join();
    }
    inWest.chant(bo).join();

    CompletableFuture<?> verdict = inEast.tentatively().cry(bo, 2 * A_FIFTH_BYTES).join().verdict();
    List<CompletableFuture<?>> others =
        repeat(40, () -> inWest.tentatively().cry(bo, 0).join().verdict());

    assertThat(verdict).isCompletedExceptionally();
    tern.advance(ofSeconds(1));
    assertThat(others).allMatch(SharedOutboxTest::confirmed);
  }

  private List<CompletableFuture<?>> backlogAfterALetterToTheEastHasFailed(String to) {
    inEast.cry(bo, 0).join();
    tern.cutOff("east");
    inWest.cry(cy, 0).join();
    List<CompletableFuture<?>> verdicts =
        repeat(30, () -> inEast.tentatively().cry(to, A_FIFTH_BYTES).join().verdict());
    tern.advance(ofSeconds(60));
    tern.heal();
    tern.advance(ofSeconds(30));
    return verdicts;
  }

  private List<CompletableFuture<?>> repeat(int times, Supplier<CompletableFuture<?>> update) {
    List<CompletableFuture<?>> verdicts = new ArrayList<>();
    for (int i = 0; i < times; i++) {
      verdicts.add(update.get());
      tern.advance(ofMillis(50));
    }
    return verdicts;
  }

  private static boolean confirmed(CompletableFuture<?> verdict) {
    return verdict.state() == Future.State.SUCCESS;
  }
}
