package dev.tern.bench.score;

/** What the service rules ask for one call. */
public enum CallRequirement {
  /** Rule 7: on time. */
  STEADY(TallyKind.STEADY, TallyKind.STEADY_MET),
  /** Rule 8, away from the fault: on time. */
  BYSTANDER(TallyKind.BYSTANDER, TallyKind.BYSTANDER_MET),
  /** Rule 8, touched by the fault: success within {@code refuse_ms}. */
  AFFECTED(TallyKind.AFFECTED, TallyKind.AFFECTED_MET),
  /** Rule 10: success within {@code refuse_ms}. */
  OVERLOAD(TallyKind.OVERLOAD, TallyKind.OVERLOAD_MET),
  /** Nothing: the call is excused, of a double login, or in an unchecked phase. */
  NONE(TallyKind.UNHELD, TallyKind.UNHELD_MET);

  final TallyKind held;
  final TallyKind met;

  CallRequirement(TallyKind held, TallyKind met) {
    this.held = held;
    this.met = met;
  }

  boolean asksPunctuality() {
    return this == STEADY || this == BYSTANDER;
  }
}
