package dev.tern.core.standby;

import dev.tern.core.store.LogVector;
import dev.tern.core.store.ShippingProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The questions that wait at a {@link Shipper} for more to be stored. */
final class ProgressPolls {
  private record Poll(long dueMs, Predicate<LogVector> met, Consumer<ShippingProgress> answer) {}

  private final Supplier<ShippingProgress> progress;
  private final List<Poll> waiting = new ArrayList<>();

  ProgressPolls(Supplier<ShippingProgress> progress) {
    this.progress = progress;
  }

  void add(long dueMs, Predicate<LogVector> met, Consumer<ShippingProgress> answer) {
    waiting.add(new Poll(dueMs, met, answer));
  }

  /** Answers those that are met, or due. */
  void answer(LogVector stored, long dueByMs) {
    List<Poll> ready = new ArrayList<>(0);
    waiting.removeIf(it -> (it.dueMs() <= dueByMs || it.met().test(stored)) && ready.add(it));
    if (!ready.isEmpty()) {
      ShippingProgress word = progress.get();
      ready.forEach(it -> it.answer().accept(word));
    }
  }
}
