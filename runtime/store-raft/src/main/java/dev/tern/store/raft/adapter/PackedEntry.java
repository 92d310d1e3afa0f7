package dev.tern.store.raft.adapter;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.store.raft.wire.StoreMessage.Action;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Packs the small changes of a short while into one log entry, and deals its answer back out. It
 * lingers longer for each entry that is unanswered. A leader takes only so many entries at a time,
 * and under load a distant one thus gets a few large ones from each loop, at little cost in time.
 */
final class PackedEntry {
  private record Waiter<T>(Function<Input, T> reader, Consumer<Result<T>> done) {
    /** Reads now and tells later, so that a bad answer fails every waiter and tells none twice. */
    Runnable read(Input answer) {
      Result<T> result = new Result.Ok<>(reader.apply(answer));
      return () -> done.accept(result);
    }

    void fail(String reason) {
      done.accept(new Result.Failed<>(reason));
    }
  }

  private static final int FULL_BYTES = 64 << 10;
  private static final int MOST_LINGERS = 12;

  private final Loop loop;
  private final GroupClient group;
  private final long lingerMs;
  private final Supplier<Output> start;
  private final Consumer<Input> trailer;
  private List<Waiter<?>> waiters = new ArrayList<>();
  private @Nullable Output entry;
  private int unanswered;

  PackedEntry(Loop loop, GroupClient group, long lingerMs, Supplier<Output> start) {
    this(loop, group, lingerMs, start, _ -> {});
  }

  /** {@code trailer} reads what follows the waiters' parts of an answer, before any is told. */
  PackedEntry(
      Loop loop,
      GroupClient group,
      long lingerMs,
      Supplier<Output> start,
      Consumer<Input> trailer) {
    this.trailer = trailer;
    this.loop = loop;
    this.group = group;
    this.lingerMs = lingerMs;
    this.start = start;
  }

  /** Adds a change that has its own part of the answer. */
  <T> void add(Consumer<Output> change, Function<Input, T> reader, Consumer<Result<T>> done) {
    waiters.add(new Waiter<>(reader, done));
    add(change);
  }

  void add(Consumer<Output> change) {
    if (entry == null) {
      entry = start.get();
      loop.scheduleMs(lingerMs * Math.min(1 + unanswered, MOST_LINGERS), this::flush);
    }
    change.accept(entry);
    if (entry.size() >= FULL_BYTES) {
      flush();
    }
  }

  void flush() {
    if (entry == null) {
      return;
    }
    byte[] packed = entry.toBytes();
    List<Waiter<?>> told = waiters;
    entry = null;
    waiters = new ArrayList<>();
    unanswered++;
    group.request(
        Action.PROPOSE,
        packed,
        answer -> {
          List<Runnable> parts = told.stream().map(waiter -> waiter.read(answer)).toList();
          trailer.accept(answer);
          return parts;
        },
        result -> {
          unanswered--;
          switch (result) {
            case Result.Ok<List<Runnable>>(var answers) -> answers.forEach(Runnable::run);
            case Result.Failed<List<Runnable>>(var reason, _) ->
                told.forEach(waiter -> waiter.fail(reason));
          }
        });
  }
}
