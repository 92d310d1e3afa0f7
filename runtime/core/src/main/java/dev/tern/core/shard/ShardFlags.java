package dev.tern.core.shard;

import dev.tern.core.state.StoredState;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Set;

/** Facts about a shard that the scan which opens it finds, as of its open batch. */
public final class ShardFlags {
  /** Each is an empty value, under a key between {@link StoreKeys#META} and the outbox. */
  public enum Flag {
    /** It holds the region's bans. */
    QUARANTINE('q'),

    /** It holds pages of the keys that other regions have had confirmed. */
    CONFIRMED_KEYS('k'),
    /** It holds pieces of a {@link StagedValue}. */
    STAGING('s'),

    /** It holds records of erasures, which every region is to have. */
    ERASURES('g'),

    /** Though it is sealed, it has not begun to bequeath its copies' receipts. */
    COPIES_STAY('c');

    private final char letter;

    Flag(char letter) {
      this.letter = letter;
    }

    public byte[] key() {
      return new byte[] {StoreKeys.META[0], (byte) letter};
    }
  }

  private final Shard shard;
  private final Set<Flag> raised = EnumSet.noneOf(Flag.class);

  ShardFlags(Shard shard) {
    this.shard = shard;
  }

  public boolean has(Flag flag) {
    return raised.contains(flag);
  }

  public void raise(Flag flag) {
    if (raised.add(flag)) {
      shard.put(flag.key(), StoredState.NO_BYTES);
    }
  }

  public void lower(Flag flag) {
    if (raised.remove(flag)) {
      shard.delete(flag.key());
    }
  }

  /** Takes up a stored key, and returns whether it is a flag's. */
  boolean restore(byte[] key) {
    for (Flag flag : Flag.values()) {
      if (Arrays.equals(key, flag.key())) {
        raised.add(flag);
        return true;
      }
    }
    return false;
  }
}
