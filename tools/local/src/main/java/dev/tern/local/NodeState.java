package dev.tern.local;

/** What a node's process is doing. */
public enum NodeState {
  RUNNING,
  PAUSED,
  /** Frozen for good, with its unsynced writes dropped. Its sockets stay open and say nothing. */
  POWERED_OFF,
  /** Ended through this library, or never started. */
  STOPPED,
  /** Ended by itself, or by a signal from elsewhere. */
  CRASHED;

  /** Whether there is a process that runs, or could run on. */
  public boolean holdsProcess() {
    return this == RUNNING || this == PAUSED;
  }
}
