package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.HostThresholds;
import dev.tern.core.shard.StoreKeys;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An update in its sequencer's own region is ordered and decided in one commit. */
final class HomeCommitTest {
  private final ArenaCluster arena = new ArenaCluster(1L << 30, HostThresholds.DEFAULTS);

  @Test
  void itTakesOneCommitAndIsNeverInAJournal() {
    arena.home.store().slowDown(40);
    ActorId id = ActorId.of(ArenaType.INSTANCE.id(), "a");
    byte[] journal = StoreKeys.outbox(StoreKeys.Role.COPY, id);
    List<Answer> answers = new ArrayList<>();
    arena.atHome.caller().call(ArenaRef.Requests.note("a", new byte[1]), answers::add);

    assertThat(
            arena.world.runUntil(() -> !arena.home.store().keys(id.shard(), journal).isEmpty(), 75))
        .isFalse();
    assertThat(answers.getLast()).isInstanceOf(Answer.Confirmed.class);
  }

  @Test
  void nothingOfItIsShownAsConfirmedUntilThatCommitIs() {
    long takenBefore = arena.count(HostStats.Event.PUSH_TAKEN_AT_ONCE);
    arena.cluster.links().add((_, to) -> to == arena.home.store().process());
    List<Answer> answers = new ArrayList<>();
    arena.atHome.caller().call(ArenaRef.Requests.note("a", new byte[1]), answers::add);
    for (int i = 0; i < 20; i++) {
      arena.world.runForMs(200);
      arena
          .atHome
          .caller()
          .call(ArenaRef.Requests.scores("a").withView(View.CONFIRMED), answers::add);
    }

    assertThat(arena.count(HostStats.Event.PUSH_TAKEN_AT_ONCE)).isEqualTo(takenBefore + 1);
    assertThat(answers)
        .filteredOn(Answer.Confirmed.class::isInstance)
        .isNotEmpty()
        .allMatch(it -> ((Answer.Confirmed) it).version() == 2);
  }
}
