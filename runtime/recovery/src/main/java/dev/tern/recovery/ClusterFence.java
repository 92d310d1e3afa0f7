package dev.tern.recovery;

import java.util.concurrent.CompletableFuture;

/** What stops a whole cluster from outside. */
public interface ClusterFence extends RegionFence {
  /** For a cluster that the operator has stopped, or that is to go on. */
  ClusterFence NONE =
      new ClusterFence() {
        @Override
        public CompletableFuture<Void> powerOffAll() {
          return CompletableFuture.allOf();
        }

        @Override
        public CompletableFuture<Void> powerOff(String region) {
          return powerOffAll();
        }
      };

  /** As {@link #powerOff}, for every region that the cluster has, whoever knows of it. */
  CompletableFuture<Void> powerOffAll();
}
