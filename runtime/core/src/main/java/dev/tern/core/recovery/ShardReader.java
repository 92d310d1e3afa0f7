package dev.tern.core.recovery;

import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One reading of one shard under one epoch, a page at a time, at the reader's pace. */
abstract sealed class ShardReader permits HomeReader, RestoreParticipant, TradeReader {
  private static final int PAGE_BYTES = 256 << 10;

  protected final Shard shard;
  final long id;

  /** The prefixes of the keys that are still to be scanned. */
  private final ArrayDeque<byte[]> ranges;

  private byte[] from;
  private int nextPage;
  private boolean turning;

  ShardReader(Shard shard, List<byte[]> prefixes) {
    this.shard = shard;
    this.id = shard.nextTicket();
    this.ranges = new ArrayDeque<>(prefixes);
    this.from = prefixes.getFirst();
  }

  /** Answers with a page, unless the network has repeated the request for it. */
  final void turn(int page, Consumer<RecoveryResponse> answer) {
    if (page == nextPage && !turning) {
      turning = true;
      nextPage++;
      read(
          finding -> {
            turning = false;
            answer.accept(finding);
          });
    }
  }

  final boolean is(Shard open, long session) {
    return shard == open && id == session;
  }

  final int pagesAsked() {
    return nextPage;
  }

  protected abstract void read(Consumer<RecoveryResponse> answer);

  protected final boolean scanned() {
    return ranges.isEmpty();
  }

  /** Scans on until it has about a page of entries, or has come to the end. */
  protected final void scan(Consumer<List<Store.Entry>> then) {
    scan(new ArrayList<>(), PAGE_BYTES, then);
  }

  private void scan(List<Store.Entry> found, int roomBytes, Consumer<List<Store.Entry>> then) {
    if (scanned() || roomBytes <= 0) {
      then.accept(found);
      return;
    }
    shard.scan(
        from,
        StoreKeys.beyond(ranges.element()),
        roomBytes,
        page -> {
          found.addAll(page.entries());
          if (page.more()) {
            from = StoreKeys.after(page.entries().getLast().key());
            then.accept(found);
          } else {
            ranges.remove();
            from = scanned() ? from : ranges.element();
            scan(
                found,
                roomBytes - page.entries().stream().mapToInt(Store.Entry::sizeBytes).sum(),
                then);
          }
        });
  }
}
