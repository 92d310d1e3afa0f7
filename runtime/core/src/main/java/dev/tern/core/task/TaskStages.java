package dev.tern.core.task;

import dev.tern.api.Tern;
import dev.tern.api.spi.TaskHooks;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The futures that one run's code was given, and the stages that it chained to them. A join or a
 * {@code whenComplete} that meets two failures passes on only one, and this finds the other.
 *
 * <p>The compiler has {@code allOf} and its like give such futures too. Code may chain on any
 * thread.
 */
final class TaskStages {
  private static final int LEAST_SWEEP = 32;

  /** An exception that some stage has failed with. */
  private static final class Failure {
    final Throwable thrown;

    boolean handled;

    Failure(Throwable thrown) {
      this.thrown = thrown;
    }
  }

  private final List<Stage<?>> unswept = new ArrayList<>();
  private final List<Failure> failures = new ArrayList<>(0);
  private final IdentityHashMap<Throwable, Failure> byThrown = new IdentityHashMap<>(0);
  private int sweepAt = LEAST_SWEEP;

  <T> CompletableFuture<T> create() {
    return create(null);
  }

  /** What the task's future failed with, or else a bug that this rejection has hidden. */
  synchronized Throwable worstBeside(Throwable shown) {
    if (!TaskFailures.comesOfRejection(shown)) {
      return shown;
    }
    sweep();

    return Stream.concat(
            Stream.of(shown.getSuppressed()),
            failures.stream().filter(it -> !it.handled).map(it -> it.thrown))
        .filter(it -> !TaskFailures.comesOfRejection(it) && !(it instanceof CancellationException))
        .findFirst()
        .orElse(shown);
  }

  private synchronized <T> CompletableFuture<T> create(@Nullable Stage<?> source) {
    if (unswept.size() >= sweepAt) {
      sweep();
    }
    Stage<T> stage = new Stage<>(source);
    unswept.add(stage);
    return stage;
  }

  /** Lets go of the stages that are done, and so of their results. */
  private void sweep() {
    unswept.removeIf(this::noteIfDone);
    sweepAt = Math.max(LEAST_SWEEP, 2 * unswept.size());
  }

  private boolean noteIfDone(Stage<?> stage) {
    if (!stage.isDone()) {
      return false;
    }
    Failure own = failureIn(stage);

    if (failureIn(stage.source) instanceof Failure given && given != own) {
      given.handled = true;
    }
    stage.source = null;
    return true;
  }

  private @Nullable Failure failureIn(@Nullable Stage<?> stage) {
    return stage != null && stage.state() == Future.State.FAILED
        ? failureOf(stage.exceptionNow())
        : null;
  }

  private Failure failureOf(Throwable thrown) {
    return byThrown.computeIfAbsent(
        TaskFailures.unwrapped(thrown),
        it -> {
          failures.add(new Failure(it));
          return failures.getLast();
        });
  }

  private synchronized void dropped(Throwable thrown) {
    var _ = failureOf(thrown);
  }

  private final class Stage<T> extends CompletableFuture<T> implements TaskHooks.OfRun {
    @Nullable Stage<?> source;

    Stage(@Nullable Stage<?> source) {
      this.source = source;
    }

    @Override
    public boolean belongsTo(Tern context) {
      return context instanceof LimitedContext it && it.code().stages() == TaskStages.this;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return create(this);
    }

    /** The JDK adds what the action throws to the failure, but a rejection keeps no such list. */
    @Override
    public CompletableFuture<T> whenComplete(BiConsumer<? super T, ? super Throwable> action) {
      return super.whenComplete(
          (value, failure) -> {
            try {
              action.accept(value, failure);
            } catch (Throwable e) {
              if (failure != null) {
                dropped(e);
              }
              throw e;
            }
          });
    }
  }
}
