package dev.tern.recovery;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A cluster's fence that is made of a region's.
 *
 * @param regions all that the cluster has when it is fenced
 */
record FenceByRegions(RegionFence each, Supplier<List<String>> regions) implements ClusterFence {
  @Override
  public CompletableFuture<Void> powerOff(String region) {
    return each.powerOff(region);
  }

  @Override
  public CompletableFuture<Void> powerOffAll() {
    return CompletableFuture.allOf(
        regions.get().stream().map(each::powerOff).toArray(CompletableFuture<?>[]::new));
  }
}
