package dev.tern.core.shard;

import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A scan for a page that is to go to another region. A store may give short pages, and each would
 * cost a trip, so they are joined.
 */
public final class JoinedScan {
  /** By then the reads have taken about as long as a trip. */
  private static final int MOST_READS = 16;

  private final Shard shard;
  private final byte[] to;
  private final Consumer<Store.Page> then;
  private final List<Store.Entry> found = new ArrayList<>();
  private int leftBytes;
  private int reads;

  private JoinedScan(Shard shard, byte[] to, int maxBytes, Consumer<Store.Page> then) {
    this.shard = shard;
    this.to = to;
    this.leftBytes = maxBytes;
    this.then = then;
  }

  /** As {@link Shard#scan}, except that the page need not show the store at one moment. */
  public static void run(
      Shard shard, byte[] from, byte[] to, int maxBytes, Consumer<Store.Page> then) {
    new JoinedScan(shard, to, maxBytes, then).read(from);
  }

  private void read(byte[] from) {
    reads++;
    shard.scan(from, to, leftBytes, this::take);
  }

  private void take(Store.Page page) {
    for (Store.Entry entry : page.entries()) {
      found.add(entry);
      leftBytes -= entry.key().length + entry.value().length;
    }
    if (page.more() && leftBytes > 0 && reads < MOST_READS) {
      read(StoreKeys.after(found.getLast().key()));
    } else {
      then.accept(new Store.Page(found, page.more()));
    }
  }
}
