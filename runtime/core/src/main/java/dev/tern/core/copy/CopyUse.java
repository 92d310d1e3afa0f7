package dev.tern.core.copy;

import dev.tern.core.shard.Shard;

/** When a caller last used a copy, on the shard's clock. */
final class CopyUse {
  /** A copy unused for this long stops following at the next push. */
  private static final long FOLLOWS_FOR_S = 3600;

  /** How long a copy with nothing queued goes on asking a sequencer that does not answer. */
  private static final long ASKS_FOR_S = 30;

  private final Shard shard;
  private long atS;
  private long savedAtS;

  CopyUse(Shard shard) {
    this.shard = shard;
  }

  static boolean mustBeSaved(long nowS, long savedAtS) {
    return nowS - savedAtS > FOLLOWS_FOR_S / 2;
  }

  boolean mustBeSaved() {
    return mustBeSaved(atS, savedAtS);
  }

  static boolean tooOldToFollow(Shard shard, long atS) {
    return shard.clockS() - atS > FOLLOWS_FOR_S;
  }

  boolean tooOldToFollow() {
    return tooOldToFollow(shard, atS);
  }

  boolean tooOldToAsk() {
    return shard.clockS() - atS > ASKS_FOR_S;
  }

  long atS() {
    return atS;
  }

  void note() {
    atS = shard.clockS();
  }

  void restore(long storedAtS) {
    atS = storedAtS;
    savedAtS = storedAtS;
  }

  long prepareSave() {
    savedAtS = atS;
    return atS;
  }
}
