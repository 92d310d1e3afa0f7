package dev.tern.core.task;

import dev.tern.core.Limits;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.task.TaskStep.Told;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;

/**
 * What a task's code has been told since its last step. If that is too much for one step it makes
 * several, each as if it had been logged at the time, so a retry can go on from any of them.
 */
final class UnloggedAnswers {
  /** Any one answer fits. */
  private static final int MOST_STEP_BYTES = Limits.RESULT_BYTES;

  /** The answers of one step, with the hashes and the count of the calls made by its end. */
  record Part(List<Told> heard, long fingerprint, CallsDigest digest, int calls) {}

  private final TaskCalls code;
  private final ArrayDeque<Part> full = new ArrayDeque<>(0);
  private List<Told> latest = new ArrayList<>();
  private long latestBytes;

  UnloggedAnswers(TaskCalls code) {
    this.code = code;
  }

  /** Takes an answer that the code is about to be told. */
  void add(Told told) {
    int bytes = AnswerCodec.payloadBytes(told.answer());
    if (latestBytes + bytes > MOST_STEP_BYTES) {
      full.add(latestPart());
      clearLatest();
    }
    latest.add(told);
    latestBytes += bytes;
  }

  boolean isEmpty() {
    return full.isEmpty() && latest.isEmpty();
  }

  boolean fitOneStep() {
    return full.isEmpty();
  }

  Part first() {
    return full.isEmpty() ? latestPart() : full.element();
  }

  void removeFirst() {
    if (full.poll() == null) {
      clearLatest();
    }
  }

  private Part latestPart() {
    return new Part(latest, code.fingerprint(), code.digest(), code.count());
  }

  private void clearLatest() {
    latest = new ArrayList<>();
    latestBytes = 0;
  }
}
