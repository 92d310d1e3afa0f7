package dev.tern.store.raft.group;

/**
 * Decides, from a replica's failures, what its next run distrusts and whether its disk counts as
 * failing. Failures belong to one spell until the replica has worked for a while. It does no I/O.
 */
final class ReopenPolicy {
  private static final int WELL_AFTER_SERVING_MS = 10_000;

  /** A replica may have no leader to catch up from, through no fault of its disk. */
  private static final int WELL_AFTER_OPEN_MS = 60_000;

  /** A machine that opens and then keeps failing may have a file that can no longer be read. */
  private static final int FAILURES_BEFORE_REBUILD = 3;

  private ReplicaStorage.Doubt doubt = ReplicaStorage.Doubt.NONE;
  private int failures;
  private int failuresOnceOpen;
  private long closedAtMs;
  private long unwellAtMs;
  private boolean halted;
  private String problem = "";

  /**
   * @param opened whether the run had opened the disk, and so dealt with the doubt it was given
   */
  void failed(String cause, ReplicaStorage.Doubt newDoubt, boolean opened, long nowMs) {
    failures++;
    boolean rebuild = opened && ++failuresOnceOpen == FAILURES_BEFORE_REBUILD;
    doubt = opened || newDoubt.compareTo(doubt) > 0 ? newDoubt : doubt;
    if (rebuild && doubt == ReplicaStorage.Doubt.NONE) {
      doubt = ReplicaStorage.Doubt.MACHINE;
    }
    problem = cause;
    closedAtMs = nowMs;
    unwellAtMs = nowMs;
  }

  /** Tern itself is wrong, and to try again would only give it another chance to show that. */
  void halt(String cause) {
    halted = true;
    problem = cause;
  }

  /**
   * @param serving whether it has caught up, and its last snapshot did not fail
   */
  void observe(boolean open, boolean serving, long nowMs) {
    closedAtMs = open ? closedAtMs : nowMs;
    unwellAtMs = serving ? unwellAtMs : nowMs;
    boolean well =
        nowMs - unwellAtMs >= WELL_AFTER_SERVING_MS || nowMs - closedAtMs >= WELL_AFTER_OPEN_MS;
    if (well && !halted) {
      failures = 0;
      failuresOnceOpen = 0;
      problem = "";
    }
  }

  ReplicaStorage.Doubt doubt() {
    return doubt;
  }

  boolean halted() {
    return halted;
  }

  /** One failure that a new run has put right is not a failing disk. */
  boolean failing() {
    return halted || failures > 1;
  }

  /** The latest cause, while {@link #failing}; else empty. */
  String problem() {
    return failing() ? problem : "";
  }
}
