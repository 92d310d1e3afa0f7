package dev.tern.bench.score;

/** The way of one client call and the calls nested in it, as far as the service rules care. */
public final class CallPath {
  private final FaultState situation;
  final int origin;
  final boolean doubleLogin;

  /** The caller's region and every anchor. */
  int regions;

  boolean excused;
  private boolean cold;
  private double allowanceMs;

  public CallPath(FaultState situation, int origin, boolean doubleLogin) {
    this.situation = situation;
    this.origin = origin;
    this.doubleLogin = doubleLogin;
    this.regions = 1 << origin;
  }

  /**
   * Adds a call to a single-instance actor.
   *
   * @param soFarMs the allowance for reaching the actor that makes it; 0 for the client's own call
   * @return the allowance for reaching this one
   */
  public double toSingle(int from, int anchor, boolean coldCall, double soFarMs) {
    regions |= 1 << anchor;
    excused |= situation.excusesSingle(from, anchor);
    cold |= coldCall;
    double totalMs = soFarMs + situation.allowanceMs(from, anchor);
    allowanceMs = Math.max(allowanceMs, totalMs);
    return totalMs;
  }

  /** Adds a call to a multi-instance actor, which the region's own copy answers. */
  public void toMulti(int from, int home, boolean coldCall) {
    excused |= coldCall && situation.excusesFirstUse(from, home);
    cold |= coldCall;
  }

  public CallRequirement duty() {
    return situation.dutyOf(this);
  }

  /** The time within which the call is on time. */
  public double limitMs(double deadlineMs, double coldDeadlineMs) {
    return (cold ? coldDeadlineMs : deadlineMs) + allowanceMs;
  }
}
