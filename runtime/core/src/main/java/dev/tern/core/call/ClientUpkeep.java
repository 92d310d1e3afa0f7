package dev.tern.core.call;

/**
 * What a client asks by itself. A node counts each kind apart from its player's calls, and the
 * client keeps well within that bound.
 */
public enum ClientUpkeep {
  /** Questions about receipts, and watches that are resumed on a new socket. */
  QUESTIONS(150, 10),

  /** A Java client's messages that begin a watch, keep it, ask for more of its values or end it. */
  RENEWALS(1000, 5);

  private final int aSecond;
  private final int burstS;

  ClientUpkeep(int aSecond, int burstS) {
    this.aSecond = aSecond;
    this.burstS = burstS;
  }

  /** How many any node allows a subject. */
  public int aSecond() {
    return aSecond;
  }

  /** A subject that has been quiet may use so many seconds' worth at once. */
  public int burstS() {
    return burstS;
  }
}
