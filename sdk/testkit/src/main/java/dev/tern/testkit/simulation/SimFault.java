package dev.tern.testkit.simulation;

/** The kinds of fault that the {@link Nemesis} deals. */
enum SimFault {
  CRASH,
  /** A crash that no peer hears of. */
  POWER_LOSS,
  REGION_POWER_LOSS,
  /** A crash in the very turn in which a node has sent a message; see {@link CrashTrigger}. */
  CRASH_AFTER_SEND,
  /** Draining, exit and restart. */
  RESTART,
  PAUSE,
  /** A node is short of CPU, so that its turns take time and calls queue up. */
  STARVE,
  CLOCK_STEP,
  /** A node loses every other server, and keeps its clients. */
  ISOLATE,
  /**
   * A node loses the other nodes but keeps the store, so that it fights its successor for shards.
   */
  LOSE_PEERS,
  /** A node and one client lose the region's other nodes, so the client keeps its stale routes. */
  STRAND,
  /** A node loses its region's store alone. */
  LOSE_STORE,
  /** Traffic from one node to another stops. */
  CUT_NODES,
  SLOW_STORE,
  ABSENT_STORE,
  /** One region loses all the others. */
  CUT_OFF_REGION,
  /** Two regions lose each other, and the rest reach both. */
  CUT_REGIONS,
  CUT_ONE_WAY,
  FLAP,
  JOIN,
  /** A region leaves, and is deleted once the topology says that it has left. */
  LEAVE,
  /** A node hears nothing while its shards go to another node, which crashes, and come back. */
  MISS_ASSIGNMENTS,
  /** The directory starts cold, mostly without its latest claims. */
  DIRECTORY_GOES_BACK;

  boolean strikesOneNode() {
    return switch (this) {
      case CRASH,
          POWER_LOSS,
          RESTART,
          PAUSE,
          STARVE,
          CLOCK_STEP,
          ISOLATE,
          LOSE_PEERS,
          LOSE_STORE,
          CUT_NODES ->
          true;
      default -> false;
    };
  }
}
