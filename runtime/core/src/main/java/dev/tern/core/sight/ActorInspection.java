package dev.tern.core.sight;

import org.jspecify.annotations.Nullable;

/**
 * What one region holds of one actor, as its host has it in memory: the last commit may still be on
 * its way.
 *
 * @param copy null if the region has no copy
 */
public record ActorInspection(Seat seat, @Nullable Copy copy) {
  /**
   * @param resident whether the actor itself, or its sequencer, is in this region
   * @param region where this region believes it to be, or 0
   * @param version 0 unless it is resident
   * @param deleted whether it is resident, and its last update deleted it
   */
  public record Seat(
      boolean resident, int region, long generation, long version, boolean deleted) {}

  /**
   * A copy of a multi-instance actor.
   *
   * @param version of its confirmed prefix
   * @param pending tentative updates that have no verdict
   * @param waitedMs by the oldest of those, on this host
   * @param staleMs for how long it may have been missing confirmed updates
   */
  public record Copy(long version, long pending, long waitedMs, long staleMs) {}
}
