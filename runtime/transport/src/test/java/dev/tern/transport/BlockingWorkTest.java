package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BlockingWorkTest {
  @Test
  void workThatHangsLeavesRoomForOtherKinds() {
    BlockingWork work = new BlockingWork();
    CompletableFuture<Void> hung = new CompletableFuture<>();
    try {
      assertThat(IntStream.range(0, 5000).filter(_ -> work.start("pay", hung::join))).hasSize(2048);
      assertThat(IntStream.range(0, 5000).filter(_ -> work.start("ship", hung::join)))
          .hasSize(1024);
      assertThat(work.start("rename", () -> {})).isTrue();
    } finally {
      hung.complete(null);
    }
  }
}
