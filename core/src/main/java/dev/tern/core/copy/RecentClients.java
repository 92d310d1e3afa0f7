package dev.tern.core.copy;

import dev.tern.core.ActorId;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.Outcomes;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.BitSet;

/**
 * Which clients may lately have had an account with which of a shard's copies, evicted ones too. A
 * call's first attempt can arrive after its retry, and only the account tells that it is a repeat.
 */
public final class RecentClients {
  private static final int BITS = 1 << 14;

  private final Shard shard;
  private final long openedAtS;
  private BitSet newer = new BitSet(0);
  private BitSet older = new BitSet(0);
  private long newerUntilS;
  private long olderUntilS;

  public RecentClients(Shard shard) {
    this.shard = shard;
    this.openedAtS = shard.clockS();
  }

  void add(ActorId actor, long client) {
    turnIfDue();
    newer.set(bitOf(actor, client));
    newerUntilS = shard.clockS();
  }

  /** What earlier epochs heard is not known, so at first it may be any. */
  boolean mayInclude(ActorId actor, long client) {
    turnIfDue();
    int bit = bitOf(actor, client);
    return newer.get(bit)
        || older.get(bit)
        || (shard.epoch() > 1 && shard.clockS() - openedAtS <= Outcomes.KEPT_S);
  }

  /** Each set is forgotten once its last client is as old as outcomes get. */
  private void turnIfDue() {
    long nowS = shard.clockS();
    if (nowS - olderUntilS > Outcomes.KEPT_S) {
      older = nowS - newerUntilS > Outcomes.KEPT_S ? new BitSet(0) : newer;
      olderUntilS = newerUntilS;
      newer = new BitSet(0);
    }
  }

  private static int bitOf(ActorId actor, long client) {
    return (int) HashCommon.murmurHash3(client + actor.hashCode()) & (BITS - 1);
  }
}
