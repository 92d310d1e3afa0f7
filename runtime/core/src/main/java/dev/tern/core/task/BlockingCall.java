package dev.tern.core.task;

import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.Utf8;
import dev.tern.core.Limits;
import dev.tern.core.MemoryErrors;
import dev.tern.core.port.Loop;
import dev.tern.core.state.ActorFailures;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A task's blocking work, seen as a call. The log holds a result exactly or not at all, and then a
 * retry does the work again. It holds every failure, since even the first run is told only that
 * much of one. Disk format 5 logged some failures as in doubt, and their work is done again too.
 */
final class BlockingCall<T> {
  private static final int THROWN = 6;

  /** What the task's code is told, and its form in the log if it has one. */
  private record Ending(
      @Nullable Object result, @Nullable Throwable thrown, byte @Nullable [] bytes) {}

  final CompletableFuture<T> future;
  private final Loop loop;
  private final ClassLoader application;

  /** Notes an exception, and words it for a caller. */
  private final Function<Throwable, String> reporter;

  private final Callable<T> work;
  private @Nullable Ending ending;

  BlockingCall(
      Loop loop,
      ClassLoader application,
      Function<Throwable, String> reporter,
      Callable<T> work,
      CompletableFuture<T> future) {
    this.future = future;
    this.loop = loop;
    this.application = application;
    this.reporter = reporter;
    this.work = work;
  }

  void start(Consumer<Answer> then) {
    Runnable errand =
        () -> {
          try {
            T result = work.call();
            loop.execute(
                () -> {
                  ending = new Ending(result, null, encodeResult(result));
                  then.accept(new Answer.Confirmed(0, null));
                });
          } catch (Throwable e) {
            failed(unwrapRejection(e), then);
          }
        };
    if (!loop.offload(errand)) {
      failed(new Refused(Answer.Cause.OVERLOADED, "too much blocking work is under way"), then);
    }
  }

  /** Work that waits for a future gets that future's rejection in a wrapper. */
  private static Throwable unwrapRejection(Throwable thrown) {
    return (thrown instanceof CompletionException || thrown instanceof ExecutionException)
            && thrown.getCause() instanceof Rejected it
        ? it
        : thrown;
  }

  /** What the code is told that the work threw, unless that was its last word. */
  @Nullable Throwable passingFailure() {
    Throwable thrown = Objects.requireNonNull(ending).thrown();
    return thrown instanceof Rejected ? null : thrown;
  }

  /** What the log is to hold of the ending. */
  Answer inLog() {
    return new Answer.Confirmed(0, Objects.requireNonNull(ending).bytes());
  }

  /** Takes over an earlier run's ending, or returns false if the work must be done again. */
  boolean recall(Answer logged) {
    if (!(logged instanceof Answer.Confirmed it && it.result() instanceof byte[] bytes)) {
      return false;
    }
    ending = decode(bytes);
    return true;
  }

  /** Whether an earlier run's code was told that the work threw. */
  static boolean threw(Answer logged) {
    return !(logged instanceof Answer.Confirmed it)
        || (it.result() instanceof byte[] bytes && bytes[0] == THROWN);
  }

  /** Tells the task's code. */
  @SuppressWarnings("unchecked") // The same work gave this very value, in this run or an earlier.
  void tell() {
    Ending it = Objects.requireNonNull(ending);
    if (it.thrown() == null) {
      future.complete((T) it.result());
    } else {
      future.completeExceptionally(it.thrown());
    }
  }

  private void failed(Throwable cause, Consumer<Answer> then) {
    byte[] copy = ExceptionBytes.write(cause, application);
    // The node's guards must see these as they are.
    Throwable told =
        cause instanceof RunStopped || MemoryErrors.within(cause) != null
            ? cause
            : ExceptionBytes.read(copy, application);
    Ending failure =
        new Ending(
            null,
            Objects.requireNonNull(told),
            new Output().writeByte(THROWN).writeBytes(copy).toBytes());
    loop.execute(
        () -> {
          ending = failure;
          then.accept(answerTo(cause));
        });
  }

  /** Only a {@link Rejected} is the work's last word. A retry may fare better with the rest. */
  private Answer answerTo(Throwable cause) {
    return switch (cause) {
      case Rejected it -> ActorFailures.rejection(it);
      case Refused _ -> new Answer.InDoubt("blocking work was refused: " + cause.getMessage());
      default -> new Answer.InDoubt("in blocking work, " + reporter.apply(cause));
    };
  }

  /** Null for a type that the log cannot hold, and for more than one of its steps may. */
  private static byte @Nullable [] encodeResult(@Nullable Object result) {
    return encode(result) instanceof byte[] bytes && bytes.length <= Limits.RESULT_BYTES
        ? bytes
        : null;
  }

  private static byte @Nullable [] encode(@Nullable Object result) {
    Output out = new Output();
    return switch (result) {
      // These are not even copied, since the copy alone could fill the heap.
      case String it when it.length() > Limits.RESULT_BYTES -> null;
      case byte[] it when it.length > Limits.RESULT_BYTES -> null;
      case null -> out.writeByte(0).toBytes();
      case Boolean it -> out.writeByte(1).writeBoolean(it).toBytes();
      case Integer it -> out.writeByte(2).writeInt(it).toBytes();
      case Long it -> out.writeByte(3).writeLong(it).toBytes();
      case String it when Utf8.canEncode(it) -> out.writeByte(4).writeString(it).toBytes();
      case byte[] it -> out.writeByte(5).writeBytes(it).toBytes();
      case String it -> {
        out.writeByte(7);
        it.chars().forEach(out::writeVarLong);
        yield out.toBytes();
      }
      default -> null;
    };
  }

  private Ending decode(byte[] bytes) {
    Input in = new Input(bytes);
    int kind = in.readByte();
    if (kind == THROWN) {
      return new Ending(null, ExceptionBytes.recall(in.readBytes(), application), bytes);
    }
    Object result =
        switch (kind) {
          case 1 -> in.readBoolean();
          case 2 -> in.readInt();
          case 3 -> in.readLong();
          case 4 -> in.readString();
          case 5 -> in.readBytes();
          case 7 -> readChars(in);
          default -> null;
        };
    return new Ending(result, null, bytes);
  }

  private static String readChars(Input in) {
    StringBuilder text = new StringBuilder();
    while (in.remaining() > 0) {
      text.append((char) in.readVarInt());
    }
    return text.toString();
  }
}
