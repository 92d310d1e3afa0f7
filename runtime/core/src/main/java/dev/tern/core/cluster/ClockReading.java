package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;

/**
 * A host's {@link RegionClock}, as each heartbeat, report and ping tells it.
 *
 * @param wallMs its machine's own clock
 * @param seenMs that, or the median if it differs
 * @param majorityAgeMs how long ago the median was found, or {@link #NO_MAJORITY}
 * @param believedMs the same as {@code seenMs}, but for a step that has yet to last
 */
record ClockReading(long wallMs, long seenMs, int majorityAgeMs, long believedMs) {
  static final int NO_MAJORITY = Integer.MAX_VALUE;

  /** Whether three or more clocks are behind it. */
  boolean agreed() {
    return majorityAgeMs != NO_MAJORITY;
  }

  static ClockReading read(Input in) {
    long wallMs = in.readVarLong();
    return new ClockReading(
        wallMs, wallMs ^ in.readVarLong(), in.readVarInt(), wallMs ^ in.readVarLong());
  }

  /** The times are nearly always the same, so only the bits that differ are sent. */
  void write(Output out) {
    out.writeVarLong(wallMs).writeVarLong(wallMs ^ seenMs).writeVarLong(majorityAgeMs);
    out.writeVarLong(wallMs ^ believedMs);
  }
}
