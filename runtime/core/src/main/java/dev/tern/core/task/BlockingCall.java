package dev.tern.core.task;

import dev.tern.api.GaveUp;
import dev.tern.api.Rejected;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Target;
import dev.tern.api.spi.TaskHooks.KnownWork;
import dev.tern.core.port.Loop;
import dev.tern.core.task.WorkResults.Tag;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A task's blocking work, seen as a call. A result or a {@link Rejected} is its last word, and is
 * answered as confirmed, with the bytes for the log. Even the first run is told what those bytes
 * hold. Any other exception may pass, and is answered as in doubt.
 *
 * <p>Of a result that the log cannot hold it has only a note. This run is told the original, and no
 * other can go on. Disk formats up to 7 logged no bytes, and such work is done again.
 */
final class BlockingCall<T> {
  private static final String NO_ROOM = "too much of this blocking work is under way";

  private record Ending(@Nullable Object result, @Nullable Throwable thrown, Answer answer) {}

  final CompletableFuture<T> future;
  private final Loop loop;
  private final ClassLoader application;
  private final TaskFailures failures;
  private final KnownWork<T> work;

  /** Whether any exception is its last word, as a {@link GaveUp}. */
  private final boolean isOneAttempt;

  private @Nullable Ending ending;

  BlockingCall(
      Loop loop,
      ClassLoader application,
      TaskFailures failures,
      Callable<T> work,
      boolean isOneAttempt,
      CompletableFuture<T> future) {
    this.isOneAttempt = isOneAttempt;
    this.future = future;
    this.loop = loop;
    this.application = application;
    this.failures = failures;
    this.work = KnownWork.of(work);
  }

  void start(Consumer<Answer> then) {
    Consumer<Ending> end =
        it -> {
          ending = it;
          then.accept(it.answer());
        };
    Runnable errand =
        () -> {
          try {
            Ending last = lastWord();
            loop.execute(() -> end.accept(last));
          } catch (Throwable e) {
            loop.execute(() -> end.accept(threw(e)));
          }
        };
    if (!loop.offload(
        List.of(failures.first().call().method(), work.written().getClass()), errand)) {
      loop.execute(() -> end.accept(failure(new IllegalStateException(NO_ROOM), NO_ROOM)));
    }
  }

  /** Takes the ending of the same work, which an earlier run started, unless its answer has all. */
  void endAs(BlockingCall<?> earlier) {
    ending = earlier.ending instanceof Ending it && isUnlogged(it.answer()) ? it : null;
  }

  /** Whether a logged answer says how the work ended, so that it need not be done again. */
  static boolean isHeldBy(Answer logged) {
    return logged.equals(Target.TIMED_OUT)
        || (logged instanceof Answer.Confirmed it && it.result() != null);
  }

  /** Whether an answer of work says that the log could not hold its result. */
  static boolean isUnlogged(Answer answer) {
    return answer instanceof Answer.Confirmed it
        && it.result() instanceof byte[] bytes
        && bytes[0] == Tag.UNLOGGED.ordinal();
  }

  /** Whether an answer is an exception that may pass, as disk formats up to 7 logged them. */
  boolean failedBy(Answer logged) {
    return logged instanceof Answer.InDoubt
        || (logged instanceof Answer.Confirmed it
            && it.result() instanceof byte[] bytes
            && thrownIn(bytes) instanceof Throwable thrown
            && !(thrown instanceof Rejected));
  }

  /** Tells the task's code. Throws if this build cannot read a logged result. */
  @SuppressWarnings("unchecked") // The same work gave this value, in this run or an earlier.
  void tell(Answer answer) {
    Ending it =
        answer.equals(Target.TIMED_OUT)
            ? new Ending(null, Target.failureOf(answer), answer)
            : ending != null ? ending : read((Answer.Confirmed) answer);
    if (it.thrown() == null) {
      future.complete((T) it.result());
    } else {
      future.completeExceptionally(it.thrown());
    }
  }

  private Ending lastWord() throws Exception {
    try {
      return returned(work.call());
    } catch (Rejected e) {
      return rejected(e);
    } catch (CompletionException | ExecutionException e) {
      // Work that waits for a future gets that future's rejection in a wrapper.
      if (e.getCause() instanceof Rejected it) {
        return rejected(it);
      }
      throw e;
    }
  }

  private Ending returned(@Nullable Object result) {
    String flaw;
    try {
      byte[] bytes = WorkResults.write(result);
      Ending copy = read(new Answer.Confirmed(0, bytes));
      if (Objects.deepEquals(copy.result(), result)
          || Arrays.equals(WorkResults.write(copy.result()), bytes)) {
        return copy;
      }
      flaw = "a constructor changes it as it is read back";
    } catch (RuntimeException | LinkageError e) {
      flaw = String.valueOf(e.getMessage());
    }
    failures.unlogged(flaw);
    return new Ending(
        result, null, new Answer.Confirmed(0, Tag.UNLOGGED.begin(new Output()).toBytes()));
  }

  private Ending rejected(Rejected thrown) {
    Output out = Tag.THROWN.begin(new Output());
    return read(
        new Answer.Confirmed(
            0, out.writeBytes(ExceptionBytes.write(thrown, application)).toBytes()));
  }

  private Ending threw(Throwable thrown) {
    String reason = isOneAttempt ? failures.ofAttempt(thrown) : failures.report(thrown, true);
    return isOneAttempt ? rejected(new GaveUp(reason)) : failure(thrown, reason);
  }

  private static Ending failure(Throwable thrown, String reason) {
    return new Ending(null, thrown, new Answer.InDoubt(reason));
  }

  private Ending read(Answer.Confirmed answer) {
    byte[] bytes = Objects.requireNonNull(answer.result());
    return thrownIn(bytes) instanceof Throwable thrown
        ? new Ending(null, thrown, answer)
        : new Ending(new WorkResultReader(application).read(bytes, work.signature()), null, answer);
  }

  private @Nullable Throwable thrownIn(byte[] bytes) {
    Input in = new Input(bytes);
    return in.readByte() == Tag.THROWN.ordinal()
        ? ExceptionBytes.recall(in.readBytes(), application)
        : null;
  }
}
