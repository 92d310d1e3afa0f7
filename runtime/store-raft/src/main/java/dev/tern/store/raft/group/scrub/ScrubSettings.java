package dev.tern.store.raft.group.scrub;

/**
 * How a replica scrubs its files.
 *
 * @param intervalMs from the start of one pass to the start of the next, unless a pass takes longer
 * @param bytesPerSecond how fast a pass reads
 */
public record ScrubSettings(long intervalMs, long bytesPerSecond) {
  public static final ScrubSettings DEFAULT = new ScrubSettings(3_600_000, 8 << 20);

  public ScrubSettings {
    if (intervalMs <= 0 || bytesPerSecond <= 0) {
      throw new IllegalArgumentException("give the scrubber an interval and a rate above zero");
    }
  }
}
