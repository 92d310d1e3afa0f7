package dev.tern.bench.score;

/** What the service rules ask for one call. */
public enum Duty {
  /** Rule 7: on time. */
  STEADY(Counter.STEADY, Counter.STEADY_MET),
  /** Rule 8, away from the fault: on time. */
  BYSTANDER(Counter.BYSTANDER, Counter.BYSTANDER_MET),
  /** Rule 8, touched by the fault: success within {@code refuse_ms}. */
  AFFECTED(Counter.AFFECTED, Counter.AFFECTED_MET),
  /** Rule 10: success within {@code refuse_ms}. */
  OVERLOAD(Counter.OVERLOAD, Counter.OVERLOAD_MET),
  /** Nothing: the call is excused, of a double login, or in an unchecked phase. */
  NONE(Counter.UNHELD, Counter.UNHELD_MET);

  final Counter held;
  final Counter met;

  Duty(Counter held, Counter met) {
    this.held = held;
    this.met = met;
  }

  boolean asksPunctuality() {
    return this == STEADY || this == BYSTANDER;
  }
}
