import { stopwatch } from "./connection.js";

/** A pause of a node, or a burst, is over within this time. */
const GRACE_MS = 2000;
/** An overload has ended once nothing has been refused for this long. */
const CALM_MS = 10_000;
/** Or for this long, if a call has been answered since. A refused retry is heard of sooner. */
const SERVED_CALM_MS = 3000;
const ANSWERS_A_RETRY = 10;
const MOST_CREDIT = 10 * ANSWERS_A_RETRY;

/**
 * Bounds the retries of calls that were refused as overloaded. They are free at first. If the
 * overload lasts, there is one for every ten calls that are answered.
 */
export class RetryBudget {
  private credit = 0;
  private calmMs = CALM_MS;
  private overloadedForMs = () => 0;
  private refusedAgoMs = () => Infinity;

  answered(): void {
    this.credit = Math.min(MOST_CREDIT, this.credit + 1);
    this.calmMs = SERVED_CALM_MS;
  }

  /** Counts a refusal, and says whether its call may be tried again. */
  take(): boolean {
    if (this.refusedAgoMs() > this.calmMs) this.overloadedForMs = stopwatch();
    this.calmMs = CALM_MS;
    this.refusedAgoMs = stopwatch();
    if (this.overloadedForMs() < GRACE_MS) return true;
    if (this.credit < ANSWERS_A_RETRY) return false;
    this.credit -= ANSWERS_A_RETRY;
    return true;
  }
}
