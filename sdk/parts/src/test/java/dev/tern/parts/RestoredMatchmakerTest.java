package dev.tern.parts;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Letter;
import dev.tern.api.Services;
import dev.tern.api.Tern;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.StateReader;
import dev.tern.core.state.StateRestore;
import dev.tern.testkit.junit.SimulatedTern;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An operator puts back one state of a queue, and its reminders stay as they are. */
final class RestoredMatchmakerTest {
  private static final MatchRules PAIRS =
      new MatchRules() {
        @Override
        public int size(String queue) {
          return 2;
        }

        @Override
        public Letter begin(String queue, String match, List<String> players) {
          return HeroRef.to(queue).begin(players);
        }
      };

  private final SimulatedTern tern =
      new SimulatedTern(
          List.of("west"),
          1,
          1,
          List.of(MatchmakerType.INSTANCE, HeroType.INSTANCE),
          Services.NONE.with(MatchRules.class, PAIRS));
  private final Tern west = tern.in("west");
  private final StateReader reader = new StateReader(west::call);

  @Test
  void itMatchesNewTicketsThoughItsQueueWasEmptyBefore() {
    MatchmakerRef queue = MatchmakerRef.of(west, "duel");
    queue.enter("early", 5000).join();
    ActorRow earlier = row();
    queue.leave("early").join();
    tern.advance(Duration.ofSeconds(1));
    ActorRow empty = row();
    await(
        reader.call(
            new StateRestore(MatchmakerType.INSTANCE).request(empty, earlier, empty.version())));
    assertThat(queue.isWaiting("early").join()).isTrue();

    List.of("a", "b").forEach(it -> queue.enter(it, 1000).join());
    tern.advance(Duration.ofSeconds(2));

    assertThat(HeroRef.of(west, "duel").matches().join()).containsExactly("a+b");
  }

  private ActorRow row() {
    return await(reader.get(MatchmakerType.INSTANCE, "duel", true));
  }

  private <T> T await(CompletableFuture<T> call) {
    tern.advance(Duration.ofSeconds(1));
    assertThat(call).isDone();
    return call.join();
  }
}
