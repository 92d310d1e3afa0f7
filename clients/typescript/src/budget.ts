import { stopwatch } from "./connection.js";

/** A pause of a node, or a burst, is over within this time. */
const GRACE_MS = 2000;
/** An overload has ended once nothing has been refused for this long. */
const CALM_MS = 10_000;
const ANSWERS_A_RETRY = 10;
const MOST_CREDIT = 10 * ANSWERS_A_RETRY;

/**
 * Bounds the retries of calls that were refused as overloaded. They are free at first. If the
 * overload lasts, there is one for every ten calls that are answered.
 */
export class RetryBudget {
  private credit = 0;
  private overloadedForMs = () => 0;
  private refusedAgoMs = () => Infinity;

  answered(): void {
    this.credit = Math.min(MOST_CREDIT, this.credit + 1);
  }

  /** Counts a refusal, and says whether its call may be tried again. */
  take(): boolean {
    if (this.refusedAgoMs() > CALM_MS) this.overloadedForMs = stopwatch();
    this.refusedAgoMs = stopwatch();
    if (this.overloadedForMs() < GRACE_MS) return true;
    if (this.credit < ANSWERS_A_RETRY) return false;
    this.credit -= ANSWERS_A_RETRY;
    return true;
  }
}
