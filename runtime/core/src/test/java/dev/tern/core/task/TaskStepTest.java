package dev.tern.core.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.shard.WallClocks;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class TaskStepTest {
  private static final WallClocks.Reading NOON = new WallClocks.Reading(43_200_000, 43_200_000);

  @Test
  void aStepThatABuildOfDiskFormat3WroteIsRead() {
    Input in = new Input(HexFormat.of().parseHex("0101000702090000fffffffffffffffd02"));

    TaskStep.Told told = new TaskStep.Told(1, new Answer.Confirmed(7, new byte[] {9}), 0);
    assertThat(TaskStep.read(in, 320, 20, NOON))
        .usingRecursiveComparison()
        .isEqualTo(new TaskStep(List.of(told), -3, new InDoubtUpdate(2, 0, 300)));
  }

  @Test
  void anAmendmentKeepsItsAgesOnAnotherClock() {
    InDoubtUpdate early = new InDoubtUpdate(1, 4, 100);
    Output out = new Output();
    TaskStep.amendment(new InDoubtUpdate(2, 5, 700), Map.of(0, early, 3, early.takenBack()))
        .write(out, NOON);

    assertThat(TaskStep.read(new Input(out.toBytes()), 70, 20, NOON).amended())
        .isEqualTo(Map.of(0, new InDoubtUpdate(1, 4, -550), 3, early.takenBack()));
  }
}
