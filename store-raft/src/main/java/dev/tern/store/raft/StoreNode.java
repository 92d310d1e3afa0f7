package dev.tern.store.raft;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.store.raft.group.Health;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The replicas of one node. Its methods may be called from any thread. */
public final class StoreNode {
  private StoreNode() {}

  /** Returns at once; the replicas open in the background. */
  public static StoreNode start(Path folder, Loop loop, Network network, StoreSettings settings) {
    throw new UnsupportedOperationException("not built yet");
  }

  /**
   * Whether every replica of the region's groups here has caught up. The directory does not count.
   */
  public boolean ready() {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Each replica's health, by the name of its group. */
  public Map<String, Health> health() {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Has every replica here made anew elsewhere, and completes once none is left. */
  public CompletableFuture<Void> drain() {
    throw new UnsupportedOperationException("not built yet");
  }

  /** An operator's word that a store node will never return. */
  public void declareGone(Address node) {
    throw new UnsupportedOperationException("not built yet");
  }

  /** Hands over leadership and closes the replicas. The loop must run until it completes. */
  public CompletableFuture<Void> stop() {
    throw new UnsupportedOperationException("not built yet");
  }
}
