package dev.tern.core.shard;

import dev.tern.core.budget.ByteBudget;

/**
 * Knows of every key that a shard has stored, and mistakes few others for one.
 *
 * <p>A copy serves while the store is away, and then a mistake is a refusal. So the keys of copies
 * are kept as whole hashes until the host's filters have used half their budget. Later ones go into
 * a Bloom filter. Once the budget is spent nothing grows, and mistakes become ever more common.
 */
final class KeyFilter {
  private final ByteBudget budget;
  private final HostStats stats;

  /** 11 to 21 bytes a key. */
  private final KeyHashes ofCopies = new KeyHashes();

  private final BloomFilter ofMoreCopies;

  /** A mistake costs only a read here. About 1 in 300 for each stage, for 1.5 to 3 bytes a key. */
  private final BloomFilter ofOwners;

  /** What a filter holds that will be discarded once this one is complete. */
  private long replacedBytes;

  private boolean discarded;

  /** {@code firstKeys} fit a Bloom filter whatever is left of the budget. */
  KeyFilter(ByteBudget budget, HostStats stats, int firstKeys) {
    this.budget = budget;
    this.stats = stats;
    this.ofMoreCopies = BloomFilter.ofFewMistakes(firstKeys);
    this.ofOwners = new BloomFilter(firstKeys, 12, 6);
  }

  /** Lets the filter take as much beyond the budget as the one that it will replace gives back. */
  void replacing(long bytes) {
    replacedBytes = bytes;
  }

  /**
   * Makes the first stage fit the keys of an earlier filter. At a steady rate one stage then holds
   * them all, and each stage that is spared is a share of mistakes spared.
   */
  void sizeLike(KeyFilter earlier) {
    ofOwners.sizeLike(earlier.ofOwners);
  }

  void add(byte[] key) {
    long hash = BloomFilter.hash(key);
    boolean ofCopy = StoreKeys.regional(key);
    if (discarded || mayContain(ofCopy, hash)) {
      return;
    }
    long usedBytes = budget.usedBytes() - replacedBytes;
    long beforeBytes = sizeBytes();
    BloomFilter bloom = ofCopy ? ofMoreCopies : ofOwners;
    if (ofCopy && (!ofCopies.full() || usedBytes < budget.limitBytes() / 2)) {
      ofCopies.add(hash);
    } else if (!bloom.full() || usedBytes < budget.limitBytes()) {
      stats.add(HostStats.Event.KEY_FILTER_GROWN, bloom.add(hash) ? 1 : 0);
    } else {
      stats.add(HostStats.Event.KEY_FILTER_OVERFILLED);
      bloom.overfill(hash);
    }
    budget.take(sizeBytes() - beforeBytes);
  }

  boolean mayContain(byte[] key) {
    return discarded || mayContain(StoreKeys.regional(key), BloomFilter.hash(key));
  }

  boolean isEmpty() {
    return ofCopies.isEmpty() && ofMoreCopies.isEmpty() && ofOwners.isEmpty();
  }

  long sizeBytes() {
    return ofCopies.sizeBytes() + ofMoreCopies.sizeBytes() + ofOwners.sizeBytes();
  }

  /** Gives its bytes back to the budget, once. */
  void discard() {
    if (!discarded) {
      discarded = true;
      budget.take(-sizeBytes());
    }
  }

  private boolean mayContain(boolean ofCopy, long hash) {
    return ofCopy
        ? ofCopies.contains(hash) || ofMoreCopies.mayContain(hash)
        : ofOwners.mayContain(hash);
  }
}
