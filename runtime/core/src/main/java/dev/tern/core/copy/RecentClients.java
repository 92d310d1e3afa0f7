package dev.tern.core.copy;

import dev.tern.core.ActorId;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.ClientOutcomes;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.BitSet;

/**
 * Which clients may lately have had an account with which of a shard's copies, evicted ones too. A
 * call's first attempt can arrive after its retry, and only the account tells that it is a repeat.
 * Likewise, how high the {@link StreamWatermarks} of those copies may be.
 */
public final class RecentClients {
  private static final int BITS = 1 << 14;
  private static final int STREAM_SLOTS = 128;

  /** No less than any mark that was lately raised for a stream with this slot. */
  private static final class Ceiling {
    long serial;
    long raisedAtS;
  }

  private final Shard shard;
  private final long openedAtS;
  private final Int2ObjectOpenHashMap<Ceiling> ceilings = new Int2ObjectOpenHashMap<>(0);
  private BitSet newer = new BitSet(0);
  private BitSet older = new BitSet(0);
  private long newerUntilS;
  private long olderUntilS;

  public RecentClients(Shard shard) {
    this.shard = shard;
    this.openedAtS = shard.clockS();
  }

  /** {@code heardAtS} is the time from which the client's account is kept. */
  void add(ActorId actor, long client, long heardAtS) {
    int bit = bitOf(actor, client);
    if (heardAtS > newerUntilS || !newer.get(bit)) {
      turnIfDue();
      newer.set(bit);
      newerUntilS = shard.clockS();
    }
  }

  boolean mayInclude(ActorId actor, long client) {
    turnIfDue();
    int bit = bitOf(actor, client);
    return newer.get(bit) || older.get(bit) || earlierEpochsMatter();
  }

  /** Call it for each update that raises a mark, with the time that the mark gets. */
  void accepted(StreamPosition position, long nowS) {
    if (position.mayOvertake()) {
      Ceiling ceiling = ceilings.computeIfAbsent(slotOf(position), _ -> new Ceiling());
      ceiling.serial = Math.max(position.serial(), current(ceiling, nowS) ? ceiling.serial : 0);
      ceiling.raisedAtS = Math.max(ceiling.raisedAtS, nowS);
    }
  }

  boolean mayHaveOvertaken(StreamPosition position) {
    return earlierEpochsMatter()
        || (ceilings.get(slotOf(position)) instanceof Ceiling it
            && current(it, shard.clockS())
            && position.serial() <= it.serial);
  }

  /** What they heard is not known, so at first it may be anything. */
  private boolean earlierEpochsMatter() {
    return shard.epoch() > 1 && shard.clockS() - openedAtS <= ClientOutcomes.KEPT_S;
  }

  private static boolean current(Ceiling ceiling, long nowS) {
    return nowS - ceiling.raisedAtS <= ClientOutcomes.KEPT_S;
  }

  private static int slotOf(StreamPosition position) {
    return (int) HashCommon.murmurHash3(position.stream()) & (STREAM_SLOTS - 1);
  }

  /** Each set is forgotten once its last client is as old as outcomes get. */
  private void turnIfDue() {
    long nowS = shard.clockS();
    if (nowS - olderUntilS > ClientOutcomes.KEPT_S) {
      older = nowS - newerUntilS > ClientOutcomes.KEPT_S ? new BitSet(0) : newer;
      olderUntilS = newerUntilS;
      newer = new BitSet(0);
    }
  }

  private static int bitOf(ActorId actor, long client) {
    return (int) HashCommon.murmurHash3(client + actor.hashCode()) & (BITS - 1);
  }
}
