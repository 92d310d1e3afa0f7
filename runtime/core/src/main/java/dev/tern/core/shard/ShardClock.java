package dev.tern.core.shard;

import dev.tern.core.port.Loop;

/**
 * Seconds for which a shard has had an owner, by which its outcomes expire. It never runs fast,
 * whatever wall clocks do. A new epoch starts from the time last saved, so what is done while the
 * clock is far ahead of that would seem younger there than it is.
 */
public final class ShardClock {
  /** A crash never sets a receipt's time back by more than this; see {@link #receiptTimeS}. */
  public static final int SLACK_S = 55;

  private final Loop loop;
  private long originMs;
  private long confirmedS;
  private long receiptCapS;
  private boolean handedOver;

  ShardClock(Loop loop) {
    this.loop = loop;
  }

  public long nowS() {
    return nowMs() / 1000;
  }

  public long nowMs() {
    return loop.millis() - originMs;
  }

  /** Says that this epoch began moments after the last host was asked to give the shard up. */
  public void noteHandover() {
    handedOver = true;
  }

  /** Whether the shard stood still for no more than a handover takes, before this epoch. */
  public boolean wasHandedOver() {
    return handedOver;
  }

  /** Whether a crash now could set the clock back by more than the slack. */
  public boolean pastSlack() {
    return nowS() - confirmedS > SLACK_S;
  }

  /**
   * The time for a receipt. If it lay far ahead of what a later epoch starts from, the receipt
   * would seem recent there long after its outcome had been forgotten.
   */
  public long receiptTimeS(long issuedAtS) {
    return Math.min(issuedAtS, receiptCapS);
  }

  void startAt(long storedS, long capS) {
    confirmed(storedS, capS);
    originMs = loop.millis() - 1000 * storedS;
  }

  void confirmed(long savedS, long capS) {
    receiptCapS = capS;
    confirmedS = savedS;
  }
}
