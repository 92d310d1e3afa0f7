package dev.tern.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.transport.PacedQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PacedQueueTest {
  /** X10401. */
  @Test
  void aLoopWithLongTurnsDoesMoreInEach() {
    SlowLoop loop = new SlowLoop();
    PacedQueue queue = new PacedQueue(loop, 4);
    List<Integer> closed = new ArrayList<>();
    IntStream.range(0, 1000).forEach(i -> queue.submit(() -> closed.add(i)));

    loop.turnAt(200);
    assertThat(closed).hasSize(4 + 100);
    loop.turnAt(202);
    assertThat(closed).hasSize(4 + 100 + 4);
  }

  @Test
  void aFewGoAtOnceAndTheRestInOrderUnlessWithdrawn() {
    try (ScriptedNode node = new ScriptedNode()) {
      PacedQueue queue = new PacedQueue(node.loop, 2);
      List<Integer> opened = new ArrayList<>();
      CompletableFuture<Void> done = new CompletableFuture<>();
      CompletableFuture<Integer> atOnce =
          node.loop.submit(
              () -> {
                IntStream.range(0, 20).forEach(i -> queue.submit(() -> opened.add(i)));
                Runnable gone = () -> opened.add(-1);
                queue.submit(gone);
                queue.submit(() -> done.complete(null));
                queue.withdraw(gone);
                return opened.size();
              });

      assertThat(atOnce.join()).isEqualTo(2);
      done.join();
      assertThat(opened).isEqualTo(IntStream.range(0, 20).boxed().toList());
    }
  }
}
