package dev.tern.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.store.Cuts;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SleeperTest {
  private static final CallId ID = CallId.named("once");
  private static final StoredOutcome RECORD =
      new StoredOutcome(5, 7, new Answer.Rejected("no", false));
  private static final PackedTask TASK =
      new PackedTask(
          new TaskMark(new TaskName(ActorId.of(1, "ana"), 0, ID), 7, 0, "bo", 1, 2, null, 0),
          Map.of(ID, RECORD));

  @Test
  void isReadAsItWasWritten() {
    Sleeper sleeper = new Sleeper(TASK, 1234, Cuts.UNKNOWN, RECORD);

    assertThat(Sleeper.of(sleeper.toBytes())).isEqualTo(sleeper);
  }

  @Test
  void oneOfDiskFormat8IsABareTaskThatPredatesEveryBackup() {
    Sleeper old = Sleeper.of(TASK.toBytes());

    assertThat(old.task()).isEqualTo(TASK);
    assertThat(old.cut()).isNegative();
    assertThat(old.outcome()).isNull();
  }
}
