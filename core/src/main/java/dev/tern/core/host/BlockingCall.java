package dev.tern.core.host;

import dev.tern.api.InDoubt;
import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Loop;
import dev.tern.core.state.ActorFailures;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A task's blocking work, seen as a call with an answer that a log can hold. A result of a type
 * that cannot be held is answered as confirmed with no result, and a retry does the work again.
 */
final class BlockingCall<T> {

  final CompletableFuture<T> future = new CompletableFuture<>();
  private final Loop loop;

  /** Notes an exception, and words it for a caller. */
  private final Function<Throwable, String> reporter;

  private final Callable<T> work;

  /** Completes the future as the work ended, if this run did it. */
  private @Nullable Runnable ending;

  BlockingCall(Loop loop, Function<Throwable, String> reporter, Callable<T> work) {
    this.loop = loop;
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
                  ending = () -> future.complete(result);
                  then.accept(new Answer.Confirmed(0, encode(result)));
                });
          } catch (Throwable e) {
            loop.execute(() -> failed(e, then));
          }
        };
    if (!loop.offload(errand)) {
      Refused refused = new Refused(Answer.Cause.OVERLOADED, "too much blocking work is under way");
      loop.execute(() -> failed(refused, then));
    }
  }

  /** Tells the task's code. */
  @SuppressWarnings("unchecked") // The same work gave this very value in an earlier run.
  void tell(Answer answer) {
    if (ending != null) {
      ending.run();
    } else if (answer instanceof Answer.Confirmed it) {
      future.complete((T) decode(new Input(Objects.requireNonNull(it.result()))));
    } else if (answer instanceof Answer.Rejected it) {
      future.completeExceptionally(new Rejected(it.reason()));
    } else {
      future.completeExceptionally(new InDoubt(((Answer.InDoubt) answer).reason()));
    }
  }

  /** Only a {@link Rejected} is the work's last word. A retry may fare better with the rest. */
  private void failed(Throwable cause, Consumer<Answer> then) {
    ending = () -> future.completeExceptionally(cause);
    if (cause instanceof Rejected it) {
      then.accept(ActorFailures.rejection(it));
    } else if (cause instanceof Refused) {
      then.accept(new Answer.InDoubt("blocking work was refused: " + cause.getMessage()));
    } else {
      then.accept(new Answer.InDoubt("in blocking work, " + reporter.apply(cause)));
    }
  }

  private static byte @Nullable [] encode(@Nullable Object result) {
    Output out = new Output();
    return switch (result) {
      case null -> out.writeByte(0).toBytes();
      case Boolean it -> out.writeByte(1).writeBoolean(it).toBytes();
      case Integer it -> out.writeByte(2).writeInt(it).toBytes();
      case Long it -> out.writeByte(3).writeLong(it).toBytes();
      case String it -> out.writeByte(4).writeString(it).toBytes();
      case byte[] it -> out.writeByte(5).writeBytes(it).toBytes();
      default -> null;
    };
  }

  private static @Nullable Object decode(Input in) {
    return switch (in.readByte()) {
      case 1 -> in.readBoolean();
      case 2 -> in.readInt();
      case 3 -> in.readLong();
      case 4 -> in.readString();
      case 5 -> in.readBytes();
      default -> null;
    };
  }
}
