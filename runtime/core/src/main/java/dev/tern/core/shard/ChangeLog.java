package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Names the actors of one type that have changed in one shard, while somebody follows that type.
 * Entries are numbered, and lie in pages. An entry is in the batch of its change, and has no state,
 * so one entry stands for all of its actor's changes until the log is next read.
 */
public final class ChangeLog {
  public static final int PAGE_ENTRIES = 32;
  public static final int KEPT_PAGES = 512;

  /** A log that nobody has read for this long is dropped. */
  public static final long KEPT_S = 24 * 3600;

  private static final long RENEW_EVERY_S = 3600;
  private static final int MOST_UNREAD_BYTES = 32 << 10;
  private static final int SET_ENTRY_BYTES = 56;
  private static final int READ_BYTES = 8 << 10;

  /** An actor that has changed, and the size that its state then had. */
  public record Noted(long position, ActorId actor, int stateBytes) {}

  private final Shard shard;
  private final int type;

  /** Some of the actors with an entry that no reader has been led to yet. */
  private final Set<ActorId> unread = new ObjectOpenHashSet<>(0);

  private int unreadBytes;

  /** Positions never repeat. The first that is kept begins a page, and so does each epoch's. */
  private long first;

  private long next;

  /** By the shard's clock, or 0 while nobody follows. */
  private long untilS;

  ChangeLog(Shard shard, int type) {
    this.shard = shard;
    this.type = type;
  }

  /**
   * Starts the log or keeps it going, and returns its end. Every later change gets an entry from
   * there on. A reader must wait for the open batch before it looks at any state.
   */
  public long follow() {
    forgetUnread();
    long nowS = shard.clockS();
    if (untilS == 0) {
      next = pageEnd() + PAGE_ENTRIES;
      first = next;
    }
    if (untilS < nowS + KEPT_S) {
      untilS = nowS + KEPT_S + RENEW_EVERY_S;
      save();
    }
    return next;
  }

  /** Whether every change since a position was given out still has its entry. */
  public boolean reachesBackTo(long position) {
    return untilS != 0 && first <= position && position <= next;
  }

  /** Tells some confirmed entries of {@code [from, end)}, and the position that follows them. */
  public void read(long from, long end, BiConsumer<List<Noted>, Long> then) {
    shard.scanInTurn(
        pageKey(from),
        StoreKeys.after(pageKey(end - 1)),
        READ_BYTES,
        pages -> {
          List<Noted> found = new ArrayList<>();
          long start = from;
          for (Store.Entry page : pages.entries()) {
            start = StoreKeys.startOfChanges(page.key());
            Input in = new Input(page.value());
            for (long position = start; in.remaining() > 0; position++) {
              found.add(new Noted(position, ActorId.read(in), in.readVarInt()));
            }
          }
          found.removeIf(it -> it.position() < from || it.position() >= end);
          then.accept(found, pages.more() ? Math.min(end, start + PAGE_ENTRIES) : end);
        });
  }

  void note(ActorId actor, int stateBytes) {
    if (untilS == 0 || !unread.add(actor)) {
      return;
    }
    unreadBytes += SET_ENTRY_BYTES + actor.keyBytes();
    if (unreadBytes > MOST_UNREAD_BYTES) {
      forgetUnread();
    }
    Output entry = new Output(actor.bytes().length + 8);
    actor.write(entry);
    entry.writeVarLong(stateBytes);
    boolean newPage = next % PAGE_ENTRIES == 0;
    shard.write(
        newPage ? Commit.Operation.PUT : Commit.Operation.APPEND,
        pageKey(next++),
        entry.array(),
        entry.size());
    if (newPage) {
      trim();
    }
  }

  void restore(Input in) {
    first = in.readVarLong();
    next = in.readVarLong();
    untilS = in.readVarLong();
  }

  private void trim() {
    untilS = shard.clockS() > untilS ? 0 : untilS;
    long keptFrom = pageEnd() - (untilS == 0 ? 0 : KEPT_PAGES * PAGE_ENTRIES);
    for (; first < keptFrom; first += PAGE_ENTRIES) {
      shard.delete(pageKey(first));
    }
    save();
  }

  private void save() {
    shard.put(
        StoreKeys.changeLog(type),
        new Output().writeVarLong(first).writeVarLong(pageEnd()).writeVarLong(untilS).toBytes());
  }

  private void forgetUnread() {
    unread.clear();
    unreadBytes = 0;
  }

  private long pageEnd() {
    return Math.ceilDiv(next, PAGE_ENTRIES) * PAGE_ENTRIES;
  }

  private byte[] pageKey(long position) {
    return StoreKeys.changes(type, position - position % PAGE_ENTRIES);
  }
}
