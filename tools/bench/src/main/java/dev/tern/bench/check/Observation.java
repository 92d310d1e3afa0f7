package dev.tern.bench.check;

/**
 * One thing that a caller learned about one actor. Every write that is sent ends in one {@link
 * Outcome}.
 */
public sealed interface Observation {
  /** The round of a write that is no claim. */
  int NO_CLAIM = -1;

  /** The region of a write that an actor made, wherever that actor was. */
  int UNKNOWN_REGION = -1;

  /** The floor of an answer that is allowed to be stale. */
  long NO_FLOOR = -1;

  int actor();

  /**
   * A place in a region's submission order. Positions count from 1 and may be used again by a later
   * epoch.
   */
  record Place(long epoch, long position) {
    public static final Place NONE = new Place(0, 0);
  }

  /**
   * A write as it was sent.
   *
   * @param accepted whether it has had a tentative answer
   */
  record Write(long id, int round, int region, boolean accepted) {}

  /** How a write ended. */
  sealed interface Outcome extends Observation {
    Write write();
  }

  /**
   * The write was confirmed, and left the actor at this version and chain.
   *
   * @param floor the highest version that any caller had been told of before it was sent
   * @param place where its tentative answer put it
   */
  record Confirmed(
      int actor, Write write, long version, long chain, boolean won, long floor, Place place)
      implements Outcome {}

  /**
   * The write was confirmed, but its result is no longer to be had, so its place in the order is
   * unknown.
   */
  record Saved(int actor, Write write) implements Outcome {}

  /** The write was rejected or refused, so it must never be applied. */
  record Declined(int actor, Write write) implements Outcome {}

  /** Nobody will learn how the write ended. It may be applied once. */
  record Doubted(int actor, Write write) implements Outcome {}

  /** A write had a tentative answer, which is owed a verdict. */
  record Accepted(int actor) implements Observation {}

  /** A read of confirmed state. */
  record Read(int actor, long version, long chain, long floor) implements Observation {}

  /**
   * A tentative answer.
   *
   * @param id of the update that it answers, which is last in the view; 0 for a read
   * @param prefix the confirmed version beneath the view
   * @param place of the last tentative update in the view
   */
  record View(int actor, int region, long id, long prefix, long version, long chain, Place place)
      implements Observation {}

  /** The actor as it was found after the power cut. */
  record ReadBack(int actor, long version, long chain) implements Observation {}

  /** An answer that breaks a rule on its face. */
  record Wrong(int actor, int rule, String problem) implements Observation {}
}
