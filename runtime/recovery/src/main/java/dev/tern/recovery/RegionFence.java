package dev.tern.recovery;

import java.util.concurrent.CompletableFuture;

/** What stops a region from outside, since Tern cannot tell a silent region from a dead one. */
@FunctionalInterface
public interface RegionFence {
  /**
   * Ends every process on a region's own machines, frozen ones too, and so its guests as well. It
   * must be harmless to repeat. They may start again afterwards.
   *
   * @return completes, on any thread, once none of them runs. If that is not certain, it fails with
   *     a {@link RecoveryFailed}. If it is cancelled, the fence should stop at once.
   */
  CompletableFuture<Void> powerOff(String region);
}
