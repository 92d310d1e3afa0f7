package dev.tern.core.shard;

/**
 * What one epoch of a shard has taken from a {@link Budget}. All of it goes back with the epoch.
 */
public final class BudgetShare {
  private final Budget budget;
  private long takenBytes;
  private boolean ended;

  BudgetShare(Budget budget) {
    this.budget = budget;
  }

  /** Takes bytes, or with a negative count gives them back. */
  public void take(long bytes) {
    if (!ended) {
      takenBytes += bytes;
      budget.take(bytes);
    }
  }

  void end() {
    take(-takenBytes);
    ended = true;
  }
}
