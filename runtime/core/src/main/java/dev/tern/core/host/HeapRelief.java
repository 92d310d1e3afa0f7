package dev.tern.core.host;

import dev.tern.core.budget.ByteBudget;
import dev.tern.core.budget.HostBudgets;
import dev.tern.core.port.Loop;

/**
 * Counts what the heap holds beyond all budgets, such as objects that are far larger than they are
 * when saved. Nothing says when those are freed, so the count fades until it is measured again.
 */
final class HeapRelief {
  private static final int FADE_EVERY_MS = 1000;

  /** The count halves in about 11 s. */
  private static final int FADING_PART = 16;

  private static final int NEGLIGIBLE_BYTES = 64 << 10;

  private final Loop loop;
  private final ByteBudget uncounted;

  /** More would free nothing, and only take longer to fade. */
  private final long mostBytes;

  private boolean fading;

  HeapRelief(Loop loop, HostBudgets budgets) {
    this.loop = loop;
    this.uncounted = budgets.uncounted();
    this.mostBytes = Math.max(budgets.mostIdleBytes(), budgets.pool().mostBytes());
  }

  void add(long bytes) {
    uncounted.take(Math.min(bytes, mostBytes - uncounted.usedBytes()));
    fadeLater();
  }

  private void fadeLater() {
    if (!fading && uncounted.usedBytes() > 0) {
      fading = true;
      loop.scheduleMs(FADE_EVERY_MS, this::fade);
    }
  }

  private void fade() {
    long bytes = uncounted.usedBytes();
    uncounted.take(-Math.min(bytes, Math.max(bytes / FADING_PART, NEGLIGIBLE_BYTES)));
    fading = false;
    fadeLater();
  }
}
