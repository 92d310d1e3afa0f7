const GAP_MS = 10;
/** All that one socket may have open. */
const AT_ONCE = 1024;

/** Keeps the receipts and watches that new sockets take up within what a node allows a player. */
export class Resumptions {
  private paidUpAtMs = 0;

  /** Counts one, unless it must wait. */
  take(): boolean {
    const nowMs = performance.now();
    if (this.paidUpAtMs - nowMs >= AT_ONCE * GAP_MS) return false;
    this.paidUpAtMs = Math.max(this.paidUpAtMs, nowMs) + GAP_MS;
    return true;
  }
}
