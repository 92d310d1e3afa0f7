package dev.tern.testkit.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.quarantine.Quarantine;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The runs that a shard starts by itself are still those of the task's caller. */
final class BannedTaskTest extends Casino {
  @Test
  void aTaskWaitsOutItsPlayersBanThroughARestartAndThenEnds() {
    IntStream.range(0, 3).forEach(_ -> call(rogue, move("t", true)));
    assertThat(call(rogue, TableRef.Requests.play("t", false))).isInstanceOf(Answer.InDoubt.class);
    restartAll();
    world.runForMs(20_000);

    assertThat(moves("t")).isZero();
    assertThat(home.nodes().stream().flatMap(it -> it.stuckTasks().stream()))
        .singleElement()
        .matches(it -> it.caller().equals("player rogue") && it.reason().contains("quarantined"));
    home.nodes().getFirst().quarantine().release(Quarantine.ALL);
    world.runForMs(60_000);
    assertThat(moves("t")).isOne();
  }
}
