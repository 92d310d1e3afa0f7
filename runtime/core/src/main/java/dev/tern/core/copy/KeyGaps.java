package dev.tern.core.copy;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.link.ShardMessage.AskKeys;
import dev.tern.core.link.ShardMessage.EarlierKeys;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardFlags;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The versions whose states a shard's copies have taken without all their keys. A gap is saved no
 * later than its state. The keys are then fetched from the sequencer, a part at a time.
 */
final class KeyGaps {
  private static final int ASKS_EVERY_MS = 1000;

  private static final class Gap {
    final int era;
    final long afterVersion;
    final long throughVersion;
    final byte[] row;
    final long foundAtMs;

    /** The part that is being asked for. */
    byte[] from = StoredState.NO_BYTES;

    long ticket;

    Gap(int era, long afterVersion, long throughVersion, byte[] row, long foundAtMs) {
      this.era = era;
      this.afterVersion = afterVersion;
      this.throughVersion = throughVersion;
      this.row = row;
      this.foundAtMs = foundAtMs;
    }
  }

  private final Shard shard;
  private final Map<ActorId, Gap> gaps = new LinkedHashMap<>(0);
  private boolean asking;

  KeyGaps(Shard shard) {
    this.shard = shard;
  }

  boolean isEmpty() {
    return gaps.isEmpty();
  }

  /** Whether the prefix of this version may have a key that the shard has not been told. */
  boolean anyIn(ActorId actor, int era, long version) {
    return !gaps.isEmpty()
        && gaps.get(actor) instanceof Gap gap
        && gap.era == era
        && version > gap.afterVersion;
  }

  /** An actor has one gap, which spans all that it lacks in its latest era. */
  void add(ActorId actor, int era, long afterVersion, long throughVersion) {
    long after = afterVersion;
    long through = throughVersion;
    if (gaps.get(actor) instanceof Gap old) {
      if (old.era > era
          || (old.era == era && old.afterVersion <= after && old.throughVersion >= through)) {
        return;
      }
      after = old.era == era ? Math.min(after, old.afterVersion) : after;
      through = old.era == era ? Math.max(through, old.throughVersion) : through;
      close(actor);
    }
    byte[] row = StoreKeys.keyGap(shard.nextTicket());
    Output out = new Output();
    actor.write(out);
    shard.flags().raise(ShardFlags.Flag.CONFIRMED_KEYS);
    shard.put(row, out.writeVarLong(era).writeVarLong(after).writeVarLong(through).toBytes());
    shard.host().stats().add(HostStats.Event.KEY_GAP);
    Gap gap = new Gap(era, after, through, row, shard.host().loop().millis());
    gaps.put(actor, gap);
    askForNext(actor, gap);
    askLater();
  }

  /** It is written anew, since this epoch may have found a gap of the same actor already. */
  void restore(Store.Entry entry) {
    Input in = new Input(entry.value());
    add(ActorId.read(in), in.readVarInt(), in.readVarLong(), in.readVarLong());
    shard.delete(entry.key());
  }

  /** Call this once the answer's keys are in the open batch. */
  void filled(EarlierKeys answer) {
    if (gaps.get(answer.actor()) instanceof Gap gap && gap.ticket == answer.ticket()) {
      if (answer.next() instanceof byte[] next) {
        gap.from = next;
        askForNext(answer.actor(), gap);
      } else {
        close(answer.actor());
      }
    }
  }

  /** Gives up the gaps that were found before a time, since their keys would have expired too. */
  void expireBefore(long sinceMs) {
    List.copyOf(gaps.keySet()).stream()
        .filter(actor -> gaps.get(actor) instanceof Gap gap && gap.foundAtMs < sinceMs)
        .forEach(this::close);
  }

  private void close(ActorId actor) {
    shard.delete(gaps.remove(actor).row);
  }

  private void askForNext(ActorId actor, Gap gap) {
    gap.ticket = shard.nextTicket();
    ask(actor, gap);
  }

  private void ask(ActorId actor, Gap gap) {
    SequencerReadClient.sendToAll(
        shard,
        new AskKeys(
            actor, gap.era, gap.ticket, gap.afterVersion, gap.throughVersion, gap.from, null));
  }

  private void askLater() {
    if (!asking && !gaps.isEmpty()) {
      asking = true;
      shard.schedule(ASKS_EVERY_MS, this::askAgain);
    }
  }

  private void askAgain() {
    asking = false;
    gaps.forEach(this::ask);
    askLater();
  }
}
