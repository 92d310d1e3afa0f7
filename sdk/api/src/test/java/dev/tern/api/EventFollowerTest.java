package dev.tern.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A follower of three events, whose log goes back and grows again, or cannot be reached. */
final class EventFollowerTest {
  private record Turn(String key, Instant now, RandomGenerator random) implements Context {}

  private record OpenWatch(CompletableFuture<Void> ended) implements Watch {
    @Override
    public void close() {}
  }

  private final Refused cut = new Refused(Answer.Cause.REGION_UNREACHABLE, "cut off");

  private final List<Integer> heard = new ArrayList<>();
  private EventLog<Integer> log = new EventLog<>();
  private Consumer<Reading<Events<Integer>>> watcher = _ -> {};

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 10, 101, 102})
  void itEndsIfSomeOfThoseWereTakenBack(int publishedSince) {
    Watch follower = followAndGoBackTo(1, publishedSince);

    assertThat(follower.ended()).isCompletedExceptionally();
    assertThat(follower.ended().exceptionNow()).isInstanceOf(Invalid.class);
    assertThat(heard).containsExactly(1, 2, 3);
  }

  /** Its numbers jump, so it knows only that it has missed some. */
  @Test
  @ExpectedToFail("C3003")
  void evenIfTheLogHasDroppedEventsThatItLacks() {
    itEndsIfSomeOfThoseWereTakenBack(103);
  }

  @Test
  void oneThatHasOnlyFallenSoFarBehindGoesOn() {
    Watch follower = followAndGoBackTo(3, 101);

    assertThat(follower.ended()).isNotDone();
    assertThat(heard).hasSize(103).endsWith(200);
  }

  @Test
  void soDoesOneThatStartsFromASavedNumber() {
    Watch follower = follow(2, after -> CompletableFuture.completedFuture(log.after(after)));
    publish(1, 4);
    push();

    assertThat(follower.ended()).isNotDone();
    assertThat(heard).containsExactly(3, 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 10, 100})
  void itGoesOnIfNoneWas(int publishedSince) {
    Watch follower = followAndGoBackTo(3, publishedSince);

    assertThat(follower.ended()).isNotDone();
    assertThat(heard).hasSize(3 + publishedSince).isSorted();
  }

  @Test
  void itAsksForMissedEventsHoweverOftenThatIsRefused() {
    List<CompletableFuture<Events<Integer>>> asked = new ArrayList<>();
    follow(
        0,
        _ -> {
          asked.add(new CompletableFuture<>());
          return asked.getLast();
        });
    publish(1, 3);
    push();

    for (int i = 0; i < 1000; i++) {
      asked.getLast().completeExceptionally(cut);
    }
    asked.getLast().complete(log.after(0));

    assertThat(heard).containsExactly(1, 2, 3);
  }

  @Test
  void unlessItsClientTakesNoCallsAtAll() {
    Watch follower = follow(0, _ -> CompletableFuture.failedFuture(cut));
    publish(1, 3);
    push();

    assertThat(follower.ended().exceptionNow()).isEqualTo(cut);
  }

  private Watch follow(long after, LongFunction<CompletableFuture<Events<Integer>>> query) {
    return Events.follow(
        query,
        (_, listener) -> {
          watcher = listener;
          return new OpenWatch(new CompletableFuture<>());
        },
        after,
        (event, _) -> heard.add(event));
  }

  private Watch followAndGoBackTo(int kept, int publishedSince) {
    Watch follower = follow(0, after -> CompletableFuture.completedFuture(log.after(after)));
    publish(1, 3);
    push();
    log = new EventLog<>();
    publish(1, kept);
    publish(100, publishedSince);
    push();
    return follower;
  }

  private void publish(int firstSecond, int count) {
    for (int second = firstSecond; second < firstSecond + count; second++) {
      log.publish(
          new Turn("room", Instant.ofEpochSecond(second), RandomGenerator.getDefault()), second);
    }
  }

  private void push() {
    watcher.accept(new Reading<>(log.after(Events.RECENT), 0, false, 0, 0, 0));
  }
}
