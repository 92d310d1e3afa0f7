package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import org.jspecify.annotations.Nullable;

/** Where a {@link TaskRun} stands. It passes through these in their order, and may skip any. */
sealed interface RunPhase {
  /** The code is being told what the log holds, and nothing leaves. */
  record Replaying() implements RunPhase {}

  /** The code's calls leave, and it is told their answers. */
  record Running() implements RunPhase {}

  /**
   * As {@link Running}, though the code has its outcome. That waits for the last updates and work.
   */
  record Returned(Answer outcome) implements RunPhase {}

  /**
   * The code has failed, and is told no more. What has left is awaited, for the log.
   *
   * @param answer what callers are told
   * @param reason what the task is listed with, if this goes on
   * @param ifNothingDone the task's outcome if it turns out to have changed nothing
   */
  record Halted(Answer answer, String reason, @Nullable Answer ifNothingDone) implements RunPhase {}
}
