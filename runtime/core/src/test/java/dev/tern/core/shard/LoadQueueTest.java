package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

final class LoadQueueTest {
  private final LoadQueue queue = new LoadQueue();
  private final Queue<Runnable> underWay = new ArrayDeque<>();
  private final List<String> started = new ArrayList<>();

  @Test
  void theOldestCallOfTheLastShardToOpenDoesNotWaitForTheYoungerOnesOfTheFirst() {
    fillTheWindow();
    add(900, "young");
    add(2, "old");
    add(2, "old, of another caller");
    add(1, "oldest");
    assertThat(started).isEmpty();

    underWay.remove().run();
    assertThat(started).containsExactly("oldest");

    while (!underWay.isEmpty()) {
      underWay.remove().run();
    }
    assertThat(started).containsExactly("oldest", "old", "old, of another caller", "young");
  }

  @Test
  void aLoadThatHasEndedLeavesItsRoomToTheNext() {
    fillTheWindow();
    underWay.remove().run();

    add(900, "alone");

    assertThat(started).containsExactly("alone");
  }

  @Test
  void aReadWithNoPlacePassesTheQueue() {
    fillTheWindow();

    add(CallAttempt.NO_PLACE, "bystander");

    assertThat(started).containsExactly("bystander");
  }

  private void fillTheWindow() {
    for (int i = 0; i < LoadQueue.MOST_UNDER_WAY; i++) {
      add(1000, "");
    }
    started.clear();
  }

  private void add(int place, String name) {
    queue.<String>add(
        place,
        ended -> {
          started.add(name);
          underWay.add(() -> ended.accept(name));
        },
        _ -> {});
  }
}
