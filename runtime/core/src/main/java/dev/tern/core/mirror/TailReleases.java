package dev.tern.core.mirror;

import dev.tern.core.mirror.MirrorMessage.BatchId;
import dev.tern.core.mirror.MirrorMessage.Opened;
import dev.tern.core.port.Loop;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;

/** Tells those who hold a host's parts which they may drop, and which they must go on keeping. */
final class TailReleases {
  private static final int GATHER_MS = 100;

  /** Well within the time for which a tail is kept. */
  private static final int REMIND_EVERY_MS = 10_000;

  /** What one epoch has given to be held. */
  private static final class Lent {
    final long epoch;
    long lastCommit = -1;
    long storedCommit = -1;
    int unloadedCopies;

    Lent(long epoch) {
      this.epoch = epoch;
    }
  }

  private final Loop loop;
  private final IntPredicate owned;
  private final BiConsumer<List<BatchId>, List<ShownState>> tell;
  private final Int2ObjectLinkedOpenHashMap<Lent> lent = new Int2ObjectLinkedOpenHashMap<>(0);
  private final Int2ObjectLinkedOpenHashMap<BatchId> untold = new Int2ObjectLinkedOpenHashMap<>(0);
  private final List<ShownState> saved = new ArrayList<>(0);
  private boolean reminding;

  TailReleases(Loop loop, IntPredicate owned, BiConsumer<List<BatchId>, List<ShownState>> tell) {
    this.loop = loop;
    this.owned = owned;
    this.tell = tell;
  }

  void lend(BatchId batch) {
    Lent it = of(batch.shard(), batch.epoch());
    it.lastCommit = Math.max(it.lastCommit, batch.commit());
  }

  /** While an epoch has such copies, nothing of it is released: no commit has their updates. */
  void addUnloadedCopies(int shard, long epoch, int more) {
    of(shard, epoch).unloadedCopies += more;
  }

  void stored(int shard, long epoch, long commit) {
    if (lent.get(shard) instanceof Lent it && it.epoch == epoch && it.unloadedCopies <= 0) {
      it.storedCommit = commit;
      tellSoon(shard, it);
      if (commit >= it.lastCommit) {
        lent.remove(shard);
      }
    }
  }

  /** What a new epoch takes up from an earlier one is kept until its first release. */
  void reopened(Opened opened, boolean takesUpAny) {
    lent.remove(opened.shard());
    if (takesUpAny) {
      lend(new BatchId(opened.shard(), opened.epoch(), -1));
    }
  }

  void saved(ShownState state) {
    tellSoon();
    saved.add(state);
  }

  private Lent of(int shard, long epoch) {
    if (lent.get(shard) instanceof Lent it && it.epoch >= epoch) {
      return it.epoch == epoch ? it : new Lent(epoch);
    }
    Lent it = new Lent(epoch);
    lent.put(shard, it);
    remindLater();
    return it;
  }

  private void remindLater() {
    if (!reminding && !lent.isEmpty()) {
      reminding = true;
      loop.scheduleMs(REMIND_EVERY_MS, this::remind);
    }
  }

  private void remind() {
    reminding = false;
    lent.keySet().removeIf(owned.negate());
    lent.int2ObjectEntrySet().forEach(it -> tellSoon(it.getIntKey(), it.getValue()));
    remindLater();
  }

  private void tellSoon(int shard, Lent it) {
    tellSoon();
    untold.put(shard, new BatchId(shard, it.epoch, it.storedCommit));
  }

  private void tellSoon() {
    if (untold.isEmpty() && saved.isEmpty()) {
      loop.scheduleMs(GATHER_MS, this::tellNow);
    }
  }

  private void tellNow() {
    tell.accept(List.copyOf(untold.values()), List.copyOf(saved));
    untold.clear();
    saved.clear();
  }
}
