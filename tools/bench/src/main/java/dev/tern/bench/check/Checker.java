package dev.tern.bench.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks observations as they come, on a few threads that each own a share of the actors. */
public final class Checker implements AutoCloseable {

  private static final int MOST_QUEUED = 8_000_000;

  private final List<CheckerWorker> examiners = new ArrayList<>();
  private final List<ExecutorService> threads = new ArrayList<>();
  private final Semaphore room = new Semaphore(MOST_QUEUED);
  private final AtomicLong violations = new AtomicLong();
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  /** All that a checker has to say. */
  public record Conclusion(Findings findings, Digest digest) {}

  /**
   * Starts the threads.
   *
   * @param horizonMs the longest that an honest answer can lag behind its actor
   * @param seesAll whether every write of the run will be reported to this checker
   */
  public Checker(CheckedActors subjects, int threadCount, long horizonMs, boolean seesAll) {
    for (int i = 0; i < threadCount; i++) {
      examiners.add(new CheckerWorker(subjects, threadCount, horizonMs, seesAll));
      threads.add(
          Executors.newSingleThreadExecutor(
              Thread.ofPlatform().daemon().name("checker-" + i).factory()));
    }
  }

  /**
   * One thread's way in. It blocks if the checker is far behind, since no answer may go unchecked.
   */
  public final class Feed {
    private final List<ObservationBatch> batches = new ArrayList<>();

    private Feed() {
      examiners.forEach(_ -> batches.add(new ObservationBatch()));
    }

    public void add(Observation observation) {
      int share = observation.actor() % batches.size();
      batches.get(share).add(observation);
      if (batches.get(share).full()) {
        flush(share);
      }
    }

    /** Call this several times a second: views wait only so long for the answers before them. */
    public void flush() {
      for (int share = 0; share < batches.size(); share++) {
        flush(share);
      }
    }

    private void flush(int share) {
      if (batches.get(share).size() > 0) {
        submit(share, batches.set(share, new ObservationBatch()));
      }
    }
  }

  public Feed feed() {
    return new Feed();
  }

  /** The violations found so far. Some come to light only at the end. */
  public long violationsSoFar() {
    return violations.get();
  }

  /** The actors that were sent a write, by all that has been flushed. */
  public BitSet written() {
    onEachThread(_ -> {});
    BitSet written = new BitSet();
    examiners.forEach(it -> written.or(it.written()));
    return written;
  }

  /** Judges all that has been flushed. Call it once, when nothing more will be fed. */
  public Conclusion conclude() {
    onEachThread(it -> it.close(nowMs()));
    if (failure.get() != null) {
      throw new IllegalStateException(
          "the checker failed, so the run proves nothing", failure.get());
    }
    Findings findings = new Findings();
    examiners.forEach(it -> findings.add(it.findings()));
    return new Conclusion(
        findings, Digest.sumOf(examiners.stream().map(CheckerWorker::digest).toList()));
  }

  @Override
  public void close() {
    threads.forEach(ExecutorService::shutdownNow);
  }

  private void submit(int share, ObservationBatch batch) {
    room.acquireUninterruptibly(batch.size());
    // Taken here, so that a checker that lags does not think that the answers did.
    long nowMs = nowMs();
    threads
        .get(share)
        .execute(
            () -> {
              CheckerWorker examiner = examiners.get(share);
              long before = examiner.findings().violations();
              try {
                batch.unpack(it -> examiner.examine(it, nowMs));
              } catch (RuntimeException | OutOfMemoryError e) {
                failure.compareAndSet(null, e);
              }
              violations.addAndGet(examiner.findings().violations() - before);
              room.release(batch.size());
            });
  }

  private void onEachThread(Consumer<CheckerWorker> task) {
    List<CompletableFuture<Void>> tasks = new ArrayList<>();
    for (int i = 0; i < examiners.size(); i++) {
      CheckerWorker examiner = examiners.get(i);
      tasks.add(CompletableFuture.runAsync(() -> task.accept(examiner), threads.get(i)));
    }
    tasks.forEach(CompletableFuture::join);
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }
}
