package dev.tern.cli;

/** Drawn on the standard error, once a command has taken a while. */
final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 30;
  private static final long DRAW_EVERY_NANOS = 500_000_000;

  private final boolean quiet;
  private long drawnAtNanos = System.nanoTime();
  private volatile boolean drawn;

  ProgressBar(boolean quiet) {
    this.quiet = quiet;
  }

  void show(double progress, long actors) {
    if (!quiet && (progress >= 1 ? drawn : System.nanoTime() - drawnAtNanos > DRAW_EVERY_NANOS)) {
      int full = (int) (progress * WIDTH);
      System.err.printf(
          "\r[%s%s] %3.0f%%  %,d actors",
          "#".repeat(full), " ".repeat(WIDTH - full), 100 * progress, actors);
      drawn = true;
      drawnAtNanos = System.nanoTime();
    }
  }

  @Override
  public void close() {
    if (drawn) {
      System.err.println();
    }
  }
}
