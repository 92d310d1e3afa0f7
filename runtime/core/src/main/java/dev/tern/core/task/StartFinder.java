package dev.tern.core.task;

import static dev.tern.core.task.StepRecord.ARGUMENTS;
import static dev.tern.core.task.StepRecord.recordId;

import dev.tern.api.spi.Answer;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.TaskStorage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Gives the repeat of a task that has begun the arguments and the caller that it began with. */
record StartFinder(Shard shard, TaskStorage storage, TaskMarks marks, TaskName name) {
  /**
   * Passes on false if the task's arguments have expired.
   *
   * @param logged null if the task began under disk format 8 or older, which had only its mark
   */
  void restore(@Nullable TaskStart logged, CallAttempt repeat, Consumer<Boolean> then) {
    if (logged != null) {
      take(logged, true, repeat, then);
    } else if (marks.get(name) instanceof MarkedTask task) {
      take(TaskStart.of(task.mark), true, repeat, then);
    } else {
      // The marks of a shard that has just opened may still be on their way from the store.
      shard.read(
          name.markKey(),
          found ->
              take(
                  found
                      .map(it -> TaskStart.of(TaskMark.of(it)))
                      .orElse(new TaskStart(repeat.caller(), null)),
                  found.isPresent(),
                  repeat,
                  then));
    }
  }

  /** If the start is not {@code known}, the repeat's arguments may be all that is left. */
  private void take(TaskStart start, boolean known, CallAttempt repeat, Consumer<Boolean> then) {
    if (start.arguments() != null) {
      repeat.continueTask(start.arguments(), start.caller());
      then.accept(true);
      return;
    }
    storage.recall(
        recordId(name.id(), 0, ARGUMENTS),
        found -> {
          if (found != null
              && found.answer() instanceof Answer.Confirmed it
              && it.result() instanceof byte[] arguments) {
            repeat.continueTask(arguments, start.caller());
            then.accept(true);
          } else {
            then.accept(!known);
          }
        });
  }
}
