package dev.tern.core.shard;

/**
 * How much earlier a dozing host must wake, so that the actors which its calls then load can join
 * that beat's commit. A call that has waited for one beat has no time for a second.
 */
final class LoadLead {
  /** With fewer reads for each shard of a commit, under one call in 300 would be late for them. */
  private static final double LEAST_READS_A_SHARD = 0.03;

  private static final int BEATS_AVERAGED = 32;

  /** A longer wait is for something else, such as a replica that is lost. */
  private static final long LONGEST_WAIT_NANOS = 4_000_000;

  private long beganNanos;
  private long meanWaitNanos;
  private int reads;
  private double meanReads;
  private double meanShards;

  /** Notes a read, and whether it is the only one under way. */
  void began(boolean alone, long nowNanos) {
    reads++;
    beganNanos = alone ? nowNanos : beganNanos;
  }

  /** Notes that no read is under way any more. */
  void allEnded(long nowNanos) {
    meanWaitNanos += (Math.min(nowNanos - beganNanos, LONGEST_WAIT_NANOS) - meanWaitNanos) / 8;
  }

  /** Notes that a commit of so many shards has left. */
  void sealed(int shards) {
    meanReads += (reads - meanReads) / BEATS_AVERAGED;
    meanShards += (shards - meanShards) / BEATS_AVERAGED;
    reads = 0;
  }

  long nanos() {
    return meanReads > LEAST_READS_A_SHARD * meanShards ? 2 * meanWaitNanos : 0;
  }
}
