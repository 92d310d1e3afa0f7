package dev.tern.server;

import dev.tern.server.sight.NodeMetrics;
import dev.tern.server.sight.ObservedNode;
import dev.tern.server.sight.StallMonitor;
import dev.tern.transport.TrafficCounters;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Renders reports on a thread of its own, because that takes long enough to make calls late. Both
 * the thread and the meters come into being on first use, and so stay out of a node's start.
 */
final class ReportRenderer implements AutoCloseable {
  private static final int MOST_WAITING = 64;

  private final ThreadPoolExecutor thread =
      new ThreadPoolExecutor(
          0,
          1,
          5,
          TimeUnit.MINUTES,
          new ArrayBlockingQueue<>(MOST_WAITING),
          Thread.ofPlatform().name("tern-reporter").daemon().factory());

  private final TrafficCounters traffic;
  private final StallMonitor stalls;
  private final DoubleSupplier certificatesLastS;
  private volatile @Nullable NodeMetrics metrics;

  ReportRenderer(TrafficCounters traffic, StallMonitor stalls, DoubleSupplier certificatesLastS) {
    this.certificatesLastS = certificatesLastS;
    this.stalls = stalls;
    this.traffic = traffic;
  }

  <T> CompletableFuture<T> render(Supplier<T> report) {
    try {
      return CompletableFuture.supplyAsync(report, thread);
    } catch (RejectedExecutionException e) {
      return CompletableFuture.failedFuture(new IllegalStateException("too many reports are due"));
    }
  }

  CompletableFuture<String> scrape(ObservedNode subject) {
    return render(
        () -> {
          NodeMetrics made = metrics;
          if (made == null) {
            made = new NodeMetrics(subject, traffic, stalls, certificatesLastS);
            metrics = made;
          }
          return made.scrape();
        });
  }

  @Override
  public void close() {
    thread.shutdownNow();
    NodeMetrics made = metrics;
    if (made != null) {
      made.close();
    }
  }
}
