package dev.tern.core.shard;

/**
 * How much earlier a dozing host must wake, so that the actors which its calls then load can join
 * that beat's commit. A call that has waited for one beat has no time for a second.
 */
public final class LoadLead {
  /** With fewer loads for each shard of a commit, under one call in 300 would be late for them. */
  private static final double LEAST_LOADS_A_SHARD = 0.02;

  private static final int BEATS_AVERAGED = 32;

  /** A longer wait is for something else, such as a replica that is lost. */
  private static final long LONGEST_WAIT_NANOS = 4_000_000;

  private long beganNanos;
  private long meanWaitNanos;
  private int loads;
  private double meanLoads;
  private double meanShards;

  /** Notes a read that is the only one under way. */
  void firstBegan(long nowNanos) {
    beganNanos = nowNanos;
  }

  /** Notes the load of an actor whose calls wait for a commit here, and for nothing slower. */
  public void loaded() {
    loads++;
  }

  /** Notes that no read is under way any more. */
  void allEnded(long nowNanos) {
    meanWaitNanos += (Math.min(nowNanos - beganNanos, LONGEST_WAIT_NANOS) - meanWaitNanos) / 8;
  }

  /** Notes that a commit of so many shards has left. */
  void sealed(int shards) {
    meanLoads += (loads - meanLoads) / BEATS_AVERAGED;
    meanShards += (shards - meanShards) / BEATS_AVERAGED;
    loads = 0;
  }

  long nanos() {
    return meanLoads > LEAST_LOADS_A_SHARD * meanShards ? 2 * meanWaitNanos : 0;
  }
}
