package dev.tern.cli;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** Writes an export's pages, draws its progress, and tells its cursor if it is stopped. */
final class ExportProgress implements AutoCloseable {

  private final ProgressBar bar;
  private final Thread onSignal = new Thread(this::stopBetweenPages);
  private final ReentrantLock writing = new ReentrantLock(true);
  private volatile @Nullable String cursor;
  private final AtomicLong actors = new AtomicLong();

  ExportProgress(@Nullable String cursor, boolean quiet) {
    this.cursor = cursor;
    this.bar = new ProgressBar(quiet);
    Runtime.getRuntime().addShutdownHook(onSignal);
  }

  void write(byte[] lines, @Nullable String next, double progress) {
    long count = 0;
    for (byte each : lines) {
      count += each == '\n' ? 1 : 0;
    }
    writing.lock();
    try {
      ExportCommand.print(lines);
      cursor = next;
      actors.addAndGet(count);
    } finally {
      writing.unlock();
    }
    bar.show(progress, actors.get());
  }

  /** Says that the export cannot be resumed. */
  void forgetCursor() {
    cursor = null;
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(onSignal);
    report();
  }

  /** It keeps the lock, so that no page follows the cursor that it tells. */
  private void stopBetweenPages() {
    try {
      var _ = writing.tryLock(2, TimeUnit.SECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    report();
  }

  private void report() {
    bar.close();
    if (cursor != null && actors.get() > 0) {
      System.err.printf(
          "Stopped. Keep the first %d lines, and go on with --cursor %s%n", actors.get(), cursor);
    }
  }
}
