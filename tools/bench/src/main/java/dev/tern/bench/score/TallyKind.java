package dev.tern.bench.score;

/**
 * What is counted for each region, op and second. A call counts in the second it was scheduled for.
 */
public enum TallyKind {
  OFFERED,
  /** Left the generator more than {@link TallyRecorder#TOLERATED_LAG_MS} after its time. */
  SENT_LATE,
  SUCCEEDED,
  /** Calls made by the actors of calls that succeeded. */
  NESTED,
  ON_TIME,
  STEADY,
  STEADY_MET,
  BYSTANDER,
  BYSTANDER_MET,
  AFFECTED,
  AFFECTED_MET,
  OVERLOAD,
  OVERLOAD_MET,
  UNHELD,
  UNHELD_MET,
  TENTATIVE,
  REJECTED,
  /** Tentative answers to calls that rule 7 holds. */
  STEADY_TENTATIVE,
  STEADY_REJECTED,
  /** Confirmations that had their whole time limit outside every fault. */
  CONFIRMS,
  CONFIRMS_MET,
  PROBES,
  PROBES_MET,
  /** Attempts at single-instance calls that were answered or refused in time. */
  PROMPT_ATTEMPTS
}
