package dev.tern.core.sequencer;

import dev.tern.core.link.ConfirmedKey;
import dev.tern.core.link.KeyNews;
import dev.tern.core.shard.Shard;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;

/**
 * The chosen keys that a sequencer has confirmed, for the copies that have yet to hear of them. It
 * holds those that some follower within reach has not acknowledged, and reads earlier ones from its
 * {@link StoredKeys}. An actor that has never had such a key costs no read. What is too much to
 * hold or to read is never left out in silence: the copy is told, and asks for it.
 */
final class RecentKeys {
  /** {@code region} submitted the update, or is 0 if that is no longer known. */
  record Key(long hash, long version, int region, long atS) {
    ConfirmedKey asOf(long nowS) {
      return new ConfirmedKey(hash, version, Math.max(0, nowS - atS));
    }
  }

  private final Shard shard;
  private final StoredKeys stored;
  private final Sequencer.Seat seat;
  private final Runnable whenRead;

  /** By version. */
  private final ArrayDeque<Key> keys = new ArrayDeque<>(0);

  /** The keys up to this version are only in the store. */
  private long storedThrough = CopyProgress.UNKNOWN;

  /** Up to this version, some keys are neither held nor going to be read. */
  private long omittedThrough;

  private boolean reading;

  RecentKeys(Shard shard, StoredKeys stored, Sequencer.Seat seat, Runnable whenRead) {
    this.shard = shard;
    this.stored = stored;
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
    while (keys.size() > shard.host().thresholds().keysAtOnce()) {
      omittedThrough = Math.max(omittedThrough, keys.removeFirst().version());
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
      stored.readThrough(storedThrough, this::take);
    }
    return version >= storedThrough;
  }

  /** Those of them that other regions submitted. */
  KeyNews after(long version, int region) {
    if (keys.isEmpty() && omittedThrough <= Math.max(0, version)) {
      return KeyNews.NONE;
    }
    long nowS = shard.clockS();
    return new KeyNews(
        keys.reversed().stream()
            .takeWhile(it -> it.version() > version)
            .filter(it -> it.region() != region)
            .map(it -> it.asOf(nowS))
            .toList()
            .reversed(),
        omittedThrough > version ? omittedThrough : 0);
  }

  private void take(StoredKeys.Found found) {
    if (omittedThrough <= storedThrough) {
      omittedThrough = found.next() == null ? 0 : storedThrough;
    }
    List<Key> all = found.keys();
    all.sort(Comparator.comparingLong(Key::version));
    all.addAll(keys);
    keys.clear();
    add(all);
    storedThrough = CopyProgress.UNKNOWN;
    reading = false;
    whenRead.run();
  }
}
