package dev.tern.store.raft.table;

import dev.tern.core.store.Store.Entry;
import dev.tern.core.store.Store.Page;
import java.util.ArrayList;
import java.util.List;

/** Gathers entries up to and including the one that reaches a size. */
final class PageBuilder {
  private final List<Entry> entries = new ArrayList<>();
  private long roomBytes;

  PageBuilder(int maxBytes) {
    roomBytes = Math.max(1, maxBytes);
  }

  void add(byte[] key, byte[] value) {
    entries.add(new Entry(key, value));
    roomBytes -= key.length + value.length;
  }

  boolean full() {
    return roomBytes <= 0;
  }

  Page build() {
    return new Page(entries, full());
  }
}
