package dev.tern.core.standby;

import dev.tern.core.store.Commit;
import dev.tern.core.store.LogVector;

/** One group's committed log, as its leader shows it to the {@link Shipper}. */
public interface ShippedLog extends LogSpans {
  /** Enough for 100 MB/s over a round trip of 300 ms. */
  int WIDEST_WINDOW_BYTES = 32 << 20;

  /** How much of it may be on its way to one holder. */
  default int windowBytes() {
    return WIDEST_WINDOW_BYTES;
  }

  /** How much memory the {@link PrunedRun}s of all the region's groups may take between them. */
  default long runBytes() {
    return 4L * windowBytes();
  }

  /** The last position that is applied here. It is beyond all that earlier leaders committed. */
  @Override
  long end();

  /** The group's vector, as of {@link #end} or later. */
  LogVector vector();

  /** Whether the entry says that the group may have gone back in time. */
  boolean isColdStart(ShippedEntry entry);

  /** Where the entry's {@link Commit} begins, which ends with its bytes. If it has none, there. */
  int commitAt(ShippedEntry entry);

  /**
   * Takes a snapshot now, or an earlier one that the log follows on from, and copies it to a region
   * between {@link StandbyGroup#beginFill} and {@link StandbyGroup#endFill}.
   *
   * @param ended runs once, in a later turn, whether or not that worked
   */
  void fill(int holder, long term, Runnable ended);
}
