package dev.tern.server;

import dev.tern.server.sight.StallMonitor;
import dev.tern.transport.Endpoint;

/** A loop as the stall monitor probes it. Only a host's has a use without any socket. */
record LoopTimers(Endpoint loop, boolean ofHost) implements StallMonitor.Timers {
  @Override
  public void schedule(long delayNanos, Runnable task) {
    loop.schedule(delayNanos, task);
  }

  @Override
  public boolean inUse() {
    return ofHost || loop.hasChannels();
  }

  @Override
  public long putOffNanos(long dueNanos) {
    return Math.max(0, loop.dozedUntilNanos() - dueNanos);
  }
}
