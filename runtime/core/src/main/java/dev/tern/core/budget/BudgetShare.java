package dev.tern.core.budget;

/**
 * What one holder, such as an epoch, has taken from a {@link ByteBudget}. All goes back at its end.
 */
public final class BudgetShare {
  private final ByteBudget budget;
  private long takenBytes;
  private boolean ended;

  public BudgetShare(ByteBudget budget) {
    this.budget = budget;
  }

  /** Takes bytes, or with a negative count gives them back. */
  public void take(long bytes) {
    if (!ended) {
      takenBytes += bytes;
      budget.take(bytes);
    }
  }

  public long takenBytes() {
    return takenBytes;
  }

  public void end() {
    take(-takenBytes);
    ended = true;
  }
}
