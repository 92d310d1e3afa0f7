package dev.tern.core.shard;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * The terms of expiry that a shard's hosts have had. A longer term, or none, applies to all actors
 * at once, and a shorter one to each from its next update. So an actor has the longest that there
 * has been since its last, though it slept through that build.
 *
 * @param changes how often the terms have changed, or 0 if they are not known yet
 */
public record ExpiryTerms(int changes, List<TermOfType> terms) {
  public static final long FOR_EVER = Long.MAX_VALUE;

  static final ExpiryTerms UNKNOWN = new ExpiryTerms(0, List.of());

  /** Of a backup's row, which goes with each restored actor. No store has it. */
  private static final byte[] KEY = StoreKeys.after(StoreKeys.memoryOfRegion(0));

  private static final int IN_FORCE = Integer.MAX_VALUE;

  /**
   * A term that applies to the actors whose last update came after no more than so many changes.
   */
  public record TermOfType(int type, long lengthMs, int lastChange) {}

  /** The longest term that a type has had since there had been so many changes. */
  public long longestSinceMs(int type, int change) {
    return terms.stream()
        .filter(it -> it.type == type && it.lastChange >= change)
        .mapToLong(TermOfType::lengthMs)
        .max()
        .orElse(FOR_EVER);
  }

  /** These terms, once a host has the shard whose build has these types. */
  ExpiryTerms under(Collection<ActorType<?>> types) {
    List<TermOfType> next = new ArrayList<>(terms);
    for (ActorType<?> type : types) {
      long beforeMs = longestSinceMs(type.id(), IN_FORCE);
      long lengthMs = type.expiryMs() == 0 ? FOR_EVER : type.expiryMs();
      if (lengthMs == beforeMs) {
        continue;
      }
      next.removeIf(it -> it.type == type.id() && it.lengthMs <= Math.max(lengthMs, beforeMs));
      if (beforeMs > lengthMs && changes > 0) {
        next.add(new TermOfType(type.id(), beforeMs, changes));
      }
      if (lengthMs != FOR_EVER) {
        next.add(new TermOfType(type.id(), lengthMs, IN_FORCE));
      }
    }
    return changes > 0 && next.equals(terms)
        ? this
        : new ExpiryTerms(changes + 1, List.copyOf(next));
  }

  /** What a backup holds of them. */
  public List<Store.Entry> rows() {
    return changes == 0 ? List.of() : List.of(new Store.Entry(KEY, toBytes()));
  }

  /** Those of a shard whose store holds these entries. */
  public static ExpiryTerms storedIn(List<Store.Entry> entries) {
    return ShardMeta.storedIn(entries).expiryTerms();
  }

  /** Those that a backup's {@link #rows} hold. */
  public static Optional<ExpiryTerms> among(List<Store.Entry> rows) {
    return rows.stream()
        .filter(ExpiryTerms::areIn)
        .findAny()
        .map(it -> read(new Input(it.value())));
  }

  static boolean areIn(Store.Entry row) {
    return Arrays.equals(row.key(), KEY);
  }

  static ExpiryTerms read(Input in) {
    return new ExpiryTerms(
        in.readVarInt(),
        in.readList(_ -> new TermOfType(in.readInt(), in.readLong(), in.readInt())));
  }

  byte[] toBytes() {
    return new Output()
        .writeVarLong(changes)
        .writeList(
            terms,
            (it, out) -> out.writeInt(it.type).writeLong(it.lengthMs).writeInt(it.lastChange))
        .toBytes();
  }
}
