package dev.tern.server;

import dev.tern.core.port.Address;
import dev.tern.server.config.NodeConfig;
import dev.tern.server.config.SeedName;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a running node's {@code store.seeds} as its file and the name server give them. While that
 * gives no answer, the last one stands. Any thread may call it.
 */
final class SeedFollower implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SeedFollower.class);
  private static final Duration EVERY = Duration.ofSeconds(1);
  private static final int TRIES_AT_START = 60;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("tern-seed-name").daemon().factory());
  private final Consumer<NodeConfig> listener;
  private volatile NodeConfig written;
  private NodeConfig told;

  /** {@code listener} is given each change. */
  SeedFollower(NodeConfig config, Consumer<NodeConfig> listener) {
    this.listener = listener;
    written = config;
    told = config;
    var _ =
        thread.scheduleWithFixedDelay(this::refresh, 0, EVERY.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** No node starts without its seeds, since old disks would then ask nobody. */
  static NodeConfig awaitSeeds(NodeConfig config) {
    for (int tries = 1; config.store().seedName() instanceof SeedName name; tries++) {
      try {
        return config.withStoreSeeds(name.lookUp());
      } catch (IOException e) {
        if (tries == TRIES_AT_START) {
          throw new UncheckedIOException(
              "store.seeds does not resolve; check the name and the name server", e);
        }
        LOG.warn("Waiting for store.seeds to resolve: {}", e.getMessage());
        LockSupport.parkNanos(EVERY.toNanos());
      }
    }
    return config;
  }

  /** Takes a file that has been read again. */
  void follow(NodeConfig latest) {
    written = latest;
    refresh();
  }

  private synchronized void refresh() {
    NodeConfig config = written;
    NodeConfig next =
        config.store().seedName() instanceof SeedName name
            ? config.withStoreSeeds(lookUp(name))
            : config;
    if (!next.equals(told)) {
      told = next;
      listener.accept(next);
    }
  }

  private List<Address> lookUp(SeedName name) {
    try {
      return name.lookUp();
    } catch (IOException e) {
      LOG.debug("store.seeds does not resolve: {}", e.getMessage());
      return told.store().seeds();
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
