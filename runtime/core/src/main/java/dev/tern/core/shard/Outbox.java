package dev.tern.core.shard;

import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The range of a shard's keys that holds what is still to be delivered: journaled batches,
 * verdicts, and the marks of handovers and of news for copies. Entries are written in the same
 * batch as the state they belong to, and deleted once acknowledged. The next owner wakes whoever
 * has any.
 */
public final class Outbox {
  private static final int SURVEY_PAGE_BYTES = 64 << 10;
  private static final int ENTRY_PAGE_BYTES = 2 << 20;

  /** An activation with entries in the outbox. */
  public record Sender(StoreKeys.Role role, ActorId actor) {}

  /** Takes up an entry that stands for others. */
  public interface Summary {
    Summary NONE = _ -> null;

    /** Returns the key to read on from, or null if the entry is no summary. */
    byte @Nullable [] take(byte[] entry);
  }

  private Outbox() {}

  /** Passes the values of one sender's entries to {@code each}, in key order, a page a turn. */
  public static void read(Shard shard, Sender sender, Consumer<byte[]> each, Runnable done) {
    read(shard, sender, Summary.NONE, each, done);
  }

  /** The same, for a sender whose first entry may stand for many that follow it. */
  public static void read(
      Shard shard, Sender sender, Summary summary, Consumer<byte[]> each, Runnable done) {
    byte[] mark = StoreKeys.outbox(sender.role(), sender.actor());
    read(shard, StoreKeys.after(mark), StoreKeys.beyond(mark), summary, each, done);
  }

  private static void read(
      Shard shard, byte[] from, byte[] to, Summary summary, Consumer<byte[]> each, Runnable done) {
    shard.scan(
        from,
        to,
        ENTRY_PAGE_BYTES,
        page -> {
          if (!page.entries().isEmpty()
              && summary.take(page.entries().getFirst().value()) instanceof byte[] next) {
            read(shard, next, to, Summary.NONE, each, done);
            return;
          }

          // The store finds the next page while this one is taken up.
          if (page.more()) {
            read(
                shard,
                StoreKeys.after(page.entries().getLast().key()),
                to,
                Summary.NONE,
                each,
                done);
          }
          page.entries().forEach(entry -> each.accept(entry.value()));
          if (!page.more()) {
            done.run();
          }
        });
  }

  static void survey(Shard shard, BiConsumer<ShardMeta.Stored, List<Sender>> done) {
    survey(shard, StoreKeys.META, ShardMeta.Stored.FRESH, new ArrayList<>(), done);
  }

  /**
   * Skips the rest of a sender's entries at each page's end, so a long journal does not delay the
   * shard.
   */
  private static void survey(
      Shard shard,
      byte[] from,
      ShardMeta.Stored known,
      List<Sender> senders,
      BiConsumer<ShardMeta.Stored, List<Sender>> done) {
    shard.scan(
        from,
        StoreKeys.OUTBOX_END,
        SURVEY_PAGE_BYTES,
        page -> {
          ShardMeta.Stored meta = known;
          for (Store.Entry entry : page.entries()) {
            if (Arrays.equals(entry.key(), StoreKeys.META)) {
              meta = ShardMeta.Stored.read(new Input(entry.value()));
              continue;
            }
            if (shard.flags().restore(entry.key()) || shard.meta().storedCopies().restore(entry)) {
              continue;
            }
            if (shard.witnesses().restore(entry) || shard.missedPushes().unsaved().restore(entry)) {
              continue;
            }
            if (shard.meta().changeLogs().restore(entry)) {
              continue;
            }
            Sender sender =
                new Sender(StoreKeys.roleOf(entry.key()), StoreKeys.actorOf(entry.key()));
            if (senders.isEmpty() || !senders.getLast().equals(sender)) {
              senders.add(sender);
            }
          }
          if (!page.more()) {
            done.accept(meta, senders);
          } else if (senders.isEmpty()) {
            survey(shard, StoreKeys.after(page.entries().getLast().key()), meta, senders, done);
          } else {
            Sender last = senders.getLast();
            survey(
                shard,
                StoreKeys.beyond(StoreKeys.outbox(last.role(), last.actor())),
                meta,
                senders,
                done);
          }
        });
  }
}
