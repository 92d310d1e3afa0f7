package dev.tern.core.cluster;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import org.jspecify.annotations.Nullable;

/**
 * A host's {@link RegionClock}, as heartbeats, reports and pings tell it.
 *
 * @param wallMs its machine's own clock
 * @param seenMs that, or the median if it differs
 * @param majorityAgeMs how long ago the median was found, or {@link #NO_MAJORITY}
 * @param believedMs the same as {@code seenMs}, but for a step that has yet to last
 * @param floorMs of its {@link CallClock}
 * @param dateMs what that says, for clients
 * @param leaps that it knows of
 */
record ClockReading(
    long wallMs,
    long seenMs,
    int majorityAgeMs,
    long believedMs,
    long floorMs,
    long dateMs,
    DateLeaps leaps) {
  static final int NO_MAJORITY = Integer.MAX_VALUE;

  /** Routine messages carry one only this often, since it would be a third of their bytes. */
  static final long EVERY_MS = 900;

  /** Whether three or more clocks are behind it. */
  boolean agreed() {
    return majorityAgeMs != NO_MAJORITY;
  }

  static @Nullable ClockReading read(Input in) {
    long wallMs = in.readVarLong();
    if (wallMs == 0) {
      return null;
    }
    long seenMs = wallMs ^ in.readVarLong();
    int majorityAgeMs = in.readVarInt();
    long believedMs = wallMs ^ in.readVarLong();
    long floorMs = in.readVarLong();
    long dateMs = believedMs ^ in.readVarLong();
    return new ClockReading(
        wallMs, seenMs, majorityAgeMs, believedMs, floorMs, dateMs, DateLeaps.read(in));
  }

  /** The times are nearly always the same, so only the bits that differ are sent. */
  static void write(@Nullable ClockReading it, Output out) {
    out.writeVarLong(it == null ? 0 : it.wallMs);
    if (it != null && it.wallMs != 0) {
      out.writeVarLong(it.wallMs ^ it.seenMs).writeVarLong(it.majorityAgeMs);
      out.writeVarLong(it.wallMs ^ it.believedMs)
          .writeVarLong(it.floorMs)
          .writeVarLong(it.believedMs ^ it.dateMs);
      it.leaps.write(out);
    }
  }
}
