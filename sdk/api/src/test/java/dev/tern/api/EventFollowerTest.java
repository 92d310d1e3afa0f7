package dev.tern.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.EventFloor;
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

/** A follower of three events, whose log goes back and grows again, or cannot be reached. */
final class EventFollowerTest {
  private record Turn(String key, Instant now, RandomGenerator random, long eventFloor)
      implements Context, EventFloor {}

  private record OpenWatch(CompletableFuture<Void> ended) implements Watch {
    @Override
    public void close() {}
  }

  private static final long FLOOR = 1L << 50;

  private final Refused cut = new Refused(Answer.Cause.REGION_UNREACHABLE, "cut off");

  private final List<Integer> heard = new ArrayList<>();
  private long floor;
  private EventLog<Integer> log = new EventLog<>();
  private Consumer<Reading<Events<Integer>>> watcher = _ -> {};

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 10, 101, 102, 103, 5000})
  void itEndsIfSomeOfThoseWereTakenBack(int publishedSince) {
    assertEnded(followAndGoBackTo(1, FLOOR, publishedSince));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 3, 10, 101, 102})
  void orIfTheActorHasReplacedItsLog(int publishedSince) {
    assertEnded(followAndGoBackTo(1, 0, publishedSince));
  }

  private void assertEnded(Watch follower) {

    assertThat(follower.ended()).isCompletedExceptionally();
    assertThat(follower.ended().exceptionNow()).isInstanceOf(Invalid.class);
    assertThat(heard).containsExactly(1, 2, 3);
  }

  @Test
  void aNumberFindsItsPlaceAcrossSeveralLeaps() {
    publish(1, 2);
    floor = FLOOR;
    publish(3, 2);
    long fourth = log.after(0).last();
    floor = 2 * FLOOR;
    publish(5, 1);

    assertThat(log.after(0).events()).containsExactly(1, 2, 3, 4, 5);
    assertThat(log.after(1).events()).containsExactly(2, 3, 4, 5);
    assertThat(log.after(fourth - 3).events()).containsExactly(2, 3, 4, 5);
    assertThat(log.after(fourth).events()).containsExactly(5);
    assertThatThrownBy(() -> log.after(3)).isInstanceOf(Rejected.class);
    assertThatThrownBy(() -> log.after(fourth + 1)).isInstanceOf(Rejected.class);
  }

  @Test
  void oneThatHasOnlyFallenSoFarBehindGoesOn() {
    Watch follower = followAndGoBackTo(3, FLOOR, 101);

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
    Watch follower = followAndGoBackTo(3, FLOOR, publishedSince);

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

  private Watch followAndGoBackTo(int kept, long nextFloor, int publishedSince) {
    Watch follower = follow(0, after -> query(after));
    publish(1, 3);
    push();
    log = new EventLog<>();
    publish(1, kept);
    floor = nextFloor;
    publish(100, publishedSince);
    push();
    return follower;
  }

  private void publish(int firstSecond, int count) {
    for (int second = firstSecond; second < firstSecond + count; second++) {
      log.publish(
          new Turn("room", Instant.ofEpochSecond(second), RandomGenerator.getDefault(), floor),
          second);
    }
  }

  private CompletableFuture<Events<Integer>> query(long after) {
    try {
      return CompletableFuture.completedFuture(log.after(after));
    } catch (Rejected rejected) {
      return CompletableFuture.failedFuture(rejected);
    }
  }

  private void push() {
    watcher.accept(new Reading<>(log.after(Events.RECENT), 0, false, 0, 0, 0));
  }
}
