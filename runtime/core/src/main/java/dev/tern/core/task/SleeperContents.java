package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.CallId;
import dev.tern.core.task.StepRecord.Origin;
import dev.tern.core.task.TaskStep.Told;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * What a sleeping task's next run will have to read.
 *
 * @param results those that it has been told
 */
public record SleeperContents(int method, byte[] arguments, List<byte[]> results) {
  /** Takes the task as it was packed. */
  public static SleeperContents of(byte[] packed) {
    PackedTask task = Sleeper.of(packed).task();
    CallId ofArguments = StepRecord.recordId(task.mark().name().id(), 0, StepRecord.ARGUMENTS);
    CallId ofOutcome = StepRecord.recordId(task.mark().name().id(), 0, StepRecord.OUTCOME);
    byte[] arguments = task.mark().arguments();
    List<byte[]> results = new ArrayList<>();
    boolean isFirst = true;
    for (var record : task.records().entrySet()) {
      byte[] bytes = resultIn(record.getValue().answer());
      if (record.getKey().equals(ofArguments)) {
        arguments = bytes;
      } else if (!record.getKey().equals(ofOutcome)) {
        Input step = new Input(bytes);
        if (isFirst) {
          Origin.read(step);
        }
        isFirst = false;
        step.readList(Told::read).forEach(it -> results.add(resultIn(it.answer())));
      }
    }
    return new SleeperContents(task.mark().method(), Objects.requireNonNull(arguments), results);
  }

  private static byte[] resultIn(Answer answer) {
    byte[] result =
        switch (answer) {
          case Answer.Confirmed it -> it.result();
          case Answer.Tentative it -> it.result();
          default -> null;
        };
    return Objects.requireNonNullElse(result, new byte[0]);
  }
}
