package dev.tern.api;

import java.util.concurrent.CompletableFuture;

/** A standing query, whose listener is told each time that its result changes. */
public interface Watch extends AutoCloseable {
  /**
   * Completes when the watch is closed. Fails if the query or the listener throws, if the request
   * is {@link Invalid}, or if it is {@link Refused} for want of room. Failovers, handovers and
   * partitions do not end a watch.
   */
  CompletableFuture<Void> ended();

  /** Ends the watch. Any thread may call this. */
  @Override
  void close();
}
