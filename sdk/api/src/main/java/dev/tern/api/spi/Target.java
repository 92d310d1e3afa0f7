package dev.tern.api.spi;

import dev.tern.api.Confirmed;
import dev.tern.api.InDoubt;
import dev.tern.api.Invalid;
import dev.tern.api.Lost;
import dev.tern.api.Reading;
import dev.tern.api.Refused;
import dev.tern.api.Rejected;
import dev.tern.api.TaskContext;
import dev.tern.api.Tentative;
import dev.tern.api.Tern;
import dev.tern.api.TimedOut;
import dev.tern.api.View;
import dev.tern.api.Watch;
import dev.tern.api.spi.codec.Shape;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a generated reference holds: an actor, options for calls to it, and the way to futures. */
public record Target(
    Tern tern,
    String key,
    View view,
    @Nullable String idempotencyKey,
    long ifVersion,
    boolean moveHere,
    Duration watchEvery) {
  /** What a task is told of a call whose time is up. Logs hold it, and no host answers so. */
  public static final Answer TIMED_OUT =
      new Answer.Refused(Answer.Cause.TIMED_OUT, "a call of the task did not succeed in its time");

  public static final Duration LONGEST_WATCH_EVERY = Duration.ofDays(1);

  private static final byte[] NOTHING = {};

  public static Target of(Tern tern, String key) {
    return new Target(tern, key, View.TENTATIVE, null, Request.ANY_VERSION, false, Duration.ZERO);
  }

  public Target withView(View newView) {
    return new Target(tern, key, newView, idempotencyKey, ifVersion, moveHere, watchEvery);
  }

  public Target withIdempotencyKey(String name) {
    return new Target(tern, key, view, name, ifVersion, moveHere, watchEvery);
  }

  public Target withIfVersion(long version) {
    if (version < 0) {
      throw new IllegalArgumentException("versions start at 0, so none is " + version);
    }
    return new Target(tern, key, view, idempotencyKey, version, moveHere, watchEvery);
  }

  public Target withMoveHere() {
    return new Target(tern, key, view, idempotencyKey, ifVersion, true, watchEvery);
  }

  /** Has each watch given at most one value in so long. */
  public Target withWatchEvery(Duration every) {
    if (every.isNegative() || every.compareTo(LONGEST_WATCH_EVERY) > 0) {
      throw new IllegalArgumentException(
          "a watch's values can be from 0 to a day apart, not " + every);
    }
    return new Target(tern, key, view, idempotencyKey, ifVersion, moveHere, every);
  }

  /** Calls for the result alone. An update is awaited until it is confirmed. */
  public <R> CompletableFuture<R> result(TypedMethod<R> method, byte[] arguments) {
    return lastAnswer(method, arguments, answer -> readingOf(method, answer).result());
  }

  /** Calls an update, or a query of a single-instance actor, for its result and version. */
  public <R> CompletableFuture<Confirmed<R>> confirmed(TypedMethod<R> method, byte[] arguments) {
    return lastAnswer(method, arguments, answer -> confirmationOf(method, answer));
  }

  /** Calls a query of a multi-instance actor. */
  public <R> CompletableFuture<Reading<R>> reading(TypedMethod<R> method, byte[] arguments) {
    return lastAnswer(method, arguments, answer -> readingOf(method, answer));
  }

  /** Calls an update of a multi-instance actor for its first answer. */
  public <R> CompletableFuture<Tentative<R>> tentative(TypedMethod<R> method, byte[] arguments) {
    CompletableFuture<Tentative<R>> first = tern.newFuture();
    CompletableFuture<Confirmed<R>> verdict = tern.newFuture();
    tern.call(
        request(method, arguments),
        answer -> {
          if (!(answer instanceof Answer.Tentative)) {
            settle(method, verdict, answer, last -> confirmationOf(method, last));
          }
          if (!first.isDone()) {
            settle(method, first, answer, early -> expectationOf(method, early, verdict));
          }
        });
    return first;
  }

  /** Watches a query. */
  public <R> Watch watch(TypedMethod<R> method, byte[] arguments, Consumer<Reading<R>> listener) {
    return TypedWatch.start(
        tern,
        request(method, arguments),
        watchEvery,
        answer -> listener.accept(readingOf(method, answer)));
  }

  private <T> CompletableFuture<T> lastAnswer(
      ActorMethod method, byte[] arguments, Function<Answer, T> reader) {
    CompletableFuture<T> future = tern.newFuture();
    tern.call(
        request(method, arguments),
        answer -> {
          boolean verdictFollows =
              answer instanceof Answer.Tentative && method.kind() == ActorMethod.Kind.UPDATE;
          if (!verdictFollows) {
            settle(method, future, answer, reader);
          }
        });
    return future;
  }

  private Request request(ActorMethod method, byte[] arguments) {
    return new Request(method, key, arguments, view, idempotencyKey, ifVersion, moveHere);
  }

  /**
   * Nothing may be thrown into the event loop that brought the answer, or the future would hang.
   * But a task's must hang if the result of its update cannot be read, since its code might make up
   * for an update that was applied. So must that of a query that another build has answered. The
   * throw ends that run.
   */
  private <T> void settle(
      ActorMethod method, CompletableFuture<T> future, Answer answer, Function<Answer, T> reader) {
    try {
      future.complete(reader.apply(answer));
    } catch (RuntimeException failure) {
      if (tern instanceof TaskContext
          && (method.kind() != ActorMethod.Kind.QUERY || failure instanceof Malformed)
          && (answer instanceof Answer.Confirmed || answer instanceof Answer.Tentative)) {
        throw failure;
      }
      future.completeExceptionally(
          failure instanceof InDoubt
                  && idempotencyKey != null
                  && answer instanceof Answer.InDoubt it
              ? new InDoubt(it.reason(), idempotencyKey)
              : failure);
    }
  }

  private static <R> Confirmed<R> confirmationOf(TypedMethod<R> method, Answer answer) {
    if (answer instanceof Answer.Confirmed saved) {
      return new Confirmed<>(decode(method, saved.result()), saved.version());
    }
    throw failureOf(answer);
  }

  private static <R> Reading<R> readingOf(TypedMethod<R> method, Answer answer) {
    return switch (answer) {
      case Answer.Confirmed seen ->
          new Reading<>(decode(method, seen.result()), seen.version(), false, seen.staleMs(), 0, 0);
      case Answer.Tentative seen when seen.objection() == null ->
          new Reading<>(
              decode(method, seen.result()),
              seen.version(),
              true,
              seen.staleMs(),
              seen.epoch(),
              seen.position());
      default -> throw failureOf(answer);
    };
  }

  private static <R> Tentative<R> expectationOf(
      TypedMethod<R> method, Answer answer, CompletableFuture<Confirmed<R>> verdict) {
    if (answer instanceof Answer.Tentative seen) {
      byte[] result = seen.result();
      return new Tentative<>(
          result == null ? null : method.decode(result),
          seen.objection(),
          seen.version(),
          seen.epoch(),
          seen.position(),
          seen.receipt(),
          verdict);
    }
    Confirmed<R> saved = confirmationOf(method, answer);
    return new Tentative<>(saved.result(), null, saved.version(), 0, 0, null, verdict);
  }

  private static <R> R decode(TypedMethod<R> method, byte @Nullable [] result) {
    if (result == null && method.result() != Shape.Primitive.VOID) {
      throw new IllegalStateException(
          method + " was applied, but its result is no longer kept; query the actor instead");
    }
    return method.decode(result == null ? NOTHING : result);
  }

  /** What a caller is thrown for an answer that has no result. */
  public static RuntimeException failureOf(Answer answer) {
    return switch (answer) {
      case Answer.Rejected(String reason, boolean lost, _, _) ->
          lost ? new Lost(reason) : new Rejected(reason);
      case Answer.Refused it when it.equals(TIMED_OUT) -> new TimedOut(it.reason());
      case Answer.Refused(Answer.Cause cause, String reason) -> new Refused(cause, reason);
      case Answer.InDoubt(String reason, String key) -> new InDoubt(reason, key);
      case Answer.Invalid(Answer.Flaw flaw, String reason) -> new Invalid(flaw, reason);
      case Answer.Tentative seen when seen.objection() != null -> new Rejected(seen.objection());
      default -> new IllegalStateException("this kind of call is never answered with " + answer);
    };
  }
}
