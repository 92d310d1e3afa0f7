package dev.tern.core.sequencer;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.CallId;
import dev.tern.core.activation.Activation;
import dev.tern.core.link.ConfirmedKey;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The chosen keys that a sequencer has confirmed, for the copies that have yet to hear of them. It
 * holds those that some follower within reach has not acknowledged, and reads earlier ones from the
 * {@link KeyVerdicts} in the store. An actor that has never had such a key costs no read.
 */
final class RecentKeys {
  /** A copy that lacks more is sent only the latest. */
  private static final int MOST_KEYS = 1 << 16;

  /** A push waits for the reading, so that has a bound too. */
  private static final int MOST_PAGES = 8;

  private static final int PAGE_BYTES = 1 << 20;

  /** {@code region} submitted the update, or is 0 if that is no longer known. */
  record Key(long hash, long version, int region, long atS) {}

  private final Shard shard;
  private final Activation activation;
  private final Sequencer.Seat seat;
  private final Runnable whenRead;

  /** By version. */
  private final ArrayDeque<Key> keys = new ArrayDeque<>(0);

  /** The keys up to this version are only in the store. */
  private long storedThrough = CopyProgress.UNKNOWN;

  private boolean reading;

  RecentKeys(Shard shard, Activation activation, Sequencer.Seat seat, Runnable whenRead) {
    this.shard = shard;
    this.activation = activation;
    this.seat = seat;
    this.whenRead = whenRead;
  }

  /** Call this once the actor's header has been read. */
  void loaded() {
    storedThrough = seat.hasHadKeys() ? seat.savedVersion() : CopyProgress.UNKNOWN;
  }

  boolean isEmpty() {
    return keys.isEmpty();
  }

  /** Takes the keys of a save. */
  void add(List<Key> saved) {
    keys.addAll(saved);
    while (keys.size() > MOST_KEYS) {
      keys.removeFirst();
    }
  }

  /** Drops the keys up to a version, which the store has. */
  void forgetThrough(long version) {
    while (!reading && keys.peekFirst() instanceof Key oldest && oldest.version() <= version) {
      storedThrough = Math.max(storedThrough, keys.removeFirst().version());
    }
  }

  /** Whether the keys after a version are at hand. If not, they are being read. */
  boolean knownAfter(long version) {
    if (version < storedThrough && !reading) {
      reading = true;
      byte[] prefix = StoreKeys.outcomes(activation.id(), seat.location().era());
      Runnable then = activation.pinned(whenRead);
      // A handover may have brought them in the open batch.
      shard.afterCommit(() -> read(prefix, prefix, MOST_PAGES, new ArrayList<>(), then));
    }
    return version >= storedThrough;
  }

  /** Those of them that other regions submitted. */
  List<ConfirmedKey> after(long version, int region) {
    if (keys.isEmpty()) {
      return List.of();
    }
    long nowS = shard.clockS();
    return keys.reversed().stream()
        .takeWhile(it -> it.version() > version)
        .filter(it -> it.region() != region)
        .map(it -> new ConfirmedKey(it.hash(), it.version(), Math.max(0, nowS - it.atS())))
        .toList()
        .reversed();
  }

  private void read(byte[] prefix, byte[] from, int pagesLeft, List<Key> found, Runnable then) {
    shard.scanInTurn(
        from,
        StoreKeys.beyond(prefix),
        PAGE_BYTES,
        page -> {
          page.entries().forEach(row -> addTo(found, row, prefix.length));
          if (page.more() && pagesLeft > 1) {
            byte[] next = StoreKeys.after(page.entries().getLast().key());
            read(prefix, next, pagesLeft - 1, found, then);
            return;
          }
          found.sort(Comparator.comparingLong(Key::version));
          found.addAll(keys);
          keys.clear();
          add(found);
          storedThrough = CopyProgress.UNKNOWN;
          reading = false;
          then.run();
        });
  }

  private void addTo(List<Key> found, Store.Entry row, int idAt) {
    CallId id =
        KeyVerdicts.storedAs(CallId.read(new Input(row.key(), idAt, row.key().length - idAt)));
    if (!id.chosen()) {
      return;
    }
    StoredOutcome outcome = StoredOutcome.read(row.value());
    if (outcome.answer() instanceof Answer.Confirmed it && it.version() <= storedThrough) {
      found.add(new Key(ConfirmedKey.hashOf(id), it.version(), 0, outcome.keptAtS()));
    }
  }
}
