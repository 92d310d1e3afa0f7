package dev.tern.core.task;

import dev.tern.api.spi.Answer;
import dev.tern.core.Check;
import dev.tern.core.port.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The blocking work that one task has started on this host, until its log holds the ending. It
 * outlives the run, and the next takes it over by its number, so only a crash or a move repeats it.
 */
final class StartedWork {
  /** By then work has been told to stop, and what has not is given up. */
  private static final long LONGEST_WORK_MS = 3 * 60_000;

  private static final class Piece {
    final BlockingCall<?> work;
    final long beganMs;
    Consumer<Answer> listener;
    @Nullable Answer ending;

    Piece(BlockingCall<?> work, long beganMs, Consumer<Answer> listener) {
      this.work = work;
      this.beganMs = beganMs;
      this.listener = listener;
    }

    boolean isUnderWay(long nowMs) {
      return ending == null && nowMs - beganMs < LONGEST_WORK_MS;
    }
  }

  private final Map<Integer, Piece> byNumber = new HashMap<>(0);

  /** Whether the task's mark counts this in its {@link TaskMark#unendedWork}. */
  boolean isInMark;

  /** Passes on the work's answer in a later turn. It starts the work unless an earlier run has. */
  void send(TaskCall call, Loop loop, Consumer<Answer> listener) {
    Check.that(call.logged, "blocking work would start before it is in its task's log");
    BlockingCall<?> work = Objects.requireNonNull(call.work);
    if (has(call, loop.millis())) {
      Piece earlier = Objects.requireNonNull(byNumber.get(call.number));
      earlier.listener =
          answer -> {
            work.endAs(earlier.work);
            listener.accept(answer);
          };
      if (earlier.ending instanceof Answer ending) {
        loop.execute(() -> earlier.listener.accept(ending));
      }
      return;
    }
    Piece piece = new Piece(work, loop.millis(), listener);
    byNumber.put(call.number, piece);
    call.sender.accept(
        answer -> {
          piece.ending = answer;
          if (call.undecidedBy(answer)) {
            byNumber.remove(call.number, piece);
          }
          piece.listener.accept(answer);
        });
  }

  /** Whether this work has had its last word, or is still under way. */
  boolean has(TaskCall call, long nowMs) {
    return byNumber.get(call.number) instanceof Piece it
        && (it.ending != null || it.isUnderWay(nowMs));
  }

  boolean anyUnderWay(long nowMs) {
    return !byNumber.isEmpty() && byNumber.values().stream().anyMatch(it -> it.isUnderWay(nowMs));
  }

  /** Call this when the log holds all that the code has been told. */
  void keepOnly(OpenCalls open) {
    byNumber.keySet().removeIf(number -> open.get(number) == null);
  }
}
