package dev.tern.api;

import dev.tern.api.spi.Answer;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** Watches the recent events of a log, and asks for those that a push has skipped. */
final class EventFollower<E> implements Watch {
  /**
   * Of those in a row that came before the query had returned, as from a client that is closed. Any
   * other has taken its time, and is tried again without end.
   */
  private static final int MOST_REFUSALS = 30;

  private final LongFunction<CompletableFuture<Events<E>>> query;
  private final ObjLongConsumer<E> listener;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private long seen;
  private @Nullable Integer seenStamp;
  private long announced;
  private boolean asking;

  EventFollower(
      LongFunction<CompletableFuture<Events<E>>> query, long after, ObjLongConsumer<E> listener) {
    this.query = query;
    this.seen = after;
    this.listener = listener;
  }

  Watch start(BiFunction<Long, Consumer<Reading<Events<E>>>, Watch> watching) {
    Watch watch = watching.apply(Events.RECENT, this::pushed);
    var _ = watch.ended().whenComplete((_, failure) -> end(failure));
    var _ = ended.whenComplete((_, _) -> watch.close());
    return this;
  }

  @Override
  public CompletableFuture<Void> ended() {
    return ended;
  }

  @Override
  public void close() {
    end(null);
  }

  private synchronized void pushed(Reading<Events<E>> reading) {
    if (reading.tentative()) {
      throw new IllegalStateException(
          "tentative events may change their numbers; follow withView(View.CONFIRMED)");
    }
    Events<E> recent = reading.result();
    if (recent.last() < announced) {
      wentBack();
      return;
    }
    announced = recent.last();
    if (seen < 0 || recent.last() - recent.events().size() <= seen) {
      tell(recent);
    } else if (!asking) {
      ask(0);
    }
  }

  private void ask(int refusals) {
    asking = true;
    CompletableFuture<Events<E>> answer = query.apply(seen);
    int inARow = answer.isDone() ? refusals : 0;
    var _ = answer.whenComplete((missed, failure) -> answered(missed, failure, inARow));
  }

  private synchronized void answered(
      @Nullable Events<E> missed, @Nullable Throwable failure, int refusals) {
    asking = false;
    if (missed != null) {
      tell(missed);
    } else if (failure instanceof Rejected && EventLog.WENT_BACK.equals(failure.getMessage())) {
      wentBack();
    } else if (!(failure instanceof Refused) || refusals == MOST_REFUSALS) {
      end(failure);
    }
    if (seen < announced && !ended.isDone()) {
      ask(missed == null ? refusals + 1 : 0);
    }
  }

  private void tell(Events<E> some) {
    if (seenStamp != null && some.stampOf(seen) instanceof Integer now && !now.equals(seenStamp)) {
      wentBack();
      return;
    }
    long number = some.last() - some.events().size();
    try {
      for (E event : some.events()) {
        if (++number > seen && !ended.isDone()) {
          listener.accept(event, number);
        }
      }
    } catch (RuntimeException | AssertionError failure) {
      end(failure);
    }
    if (some.last() >= seen) {
      seen = some.last();
      seenStamp = some.stampOf(seen);
    }
  }

  private void wentBack() {
    end(new Invalid(Answer.Flaw.NOT_FOUND, EventLog.WENT_BACK));
  }

  private void end(@Nullable Throwable failure) {
    if (failure == null) {
      ended.complete(null);
    } else {
      ended.completeExceptionally(failure);
    }
  }
}
