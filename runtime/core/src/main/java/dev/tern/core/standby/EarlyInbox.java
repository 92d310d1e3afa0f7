package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.core.Check;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Holds other regions' messages that have left before their causes were stored, and lets none be
 * read until its sender's standby or its sender says that they are.
 *
 * <p>A message is in one place at a time, so none is read twice whatever is forgotten: one that
 * finds no room goes back to its sender. See journal/early-messages.md.
 */
public final class EarlyInbox implements Network.Receiver {
  private static final int KEPT_MS = StandbyGate.LONGEST_WAIT_MS + 2000;

  private static final int MOST_BYTES = 2 << 20;
  private static final int OVERHEAD_BYTES = 256;

  private record Held(Peer from, EarlyMessage.Sent message) {}

  private static final class Entry {
    final long sinceMs;
    final IntSet stored = new IntOpenHashSet(2);

    /** Null while only the standby's word has come. */
    @Nullable Held held;

    Entry(long sinceMs) {
      this.sinceMs = sinceMs;
    }

    int bytes() {
      return OVERHEAD_BYTES + (held == null ? 0 : held.message().envelope().length);
    }
  }

  private final Loop loop;
  private final Network.Receiver shards;
  private final BiConsumer<Peer, EarlyMessage.Unread> returned;
  private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();
  private long bytes;

  /**
   * @param shards is given each message as if it had only then come from its sender
   * @param returned is given this host's own messages that another's inbox had no room for
   */
  public EarlyInbox(
      Loop loop, Network.Receiver shards, BiConsumer<Peer, EarlyMessage.Unread> returned) {
    this.loop = loop;
    this.shards = shards;
    this.returned = returned;
  }

  @Override
  public void receive(Peer from, Input sent) {
    makeRoom();
    switch (EarlyMessage.read(sent)) {
      case EarlyMessage.Sent it -> {
        Entry entry = entryOf(it.ticket());
        bytes -= entry.bytes();
        entry.held = new Held(from, it);
        bytes += entry.bytes();
        deliverIfStored(entry);
      }
      case EarlyMessage.Stored it -> {
        Entry entry = entryOf(it.ticket());
        entry.stored.add(it.group());
        deliverIfStored(entry);
      }
      case EarlyMessage.Released it -> deliver(it.ticket());
      case EarlyMessage.Unread it -> returned.accept(from, it);
    }
  }

  private void deliverIfStored(Entry entry) {
    if (entry.held instanceof Held(_, EarlyMessage.Sent message)
        && entry.stored.containsAll(message.groups())) {
      deliver(message.ticket());
    }
  }

  private void deliver(long ticket) {
    if (take(ticket) instanceof Held(Peer from, EarlyMessage.Sent message)) {
      shards.receive(from, new Input(message.envelope()));
    }
  }

  private Entry entryOf(long ticket) {
    Entry entry = entries.get(ticket);
    if (entry == null) {
      entry = new Entry(loop.millis());
      entries.put(ticket, entry);
      bytes += entry.bytes();
    }
    return entry;
  }

  private void makeRoom() {
    while (!entries.isEmpty() && (bytes > MOST_BYTES || oldestIsOverdue())) {
      boolean awaited = !oldestIsOverdue();
      if (take(entries.firstLongKey()) instanceof Held(Peer from, EarlyMessage.Sent it)
          && awaited) {
        from.send(new EarlyMessage.Unread(it.ticket(), it.envelope()));
      }
    }
    Check.that(!entries.isEmpty() || bytes == 0, "an empty inbox counts bytes");
  }

  private boolean oldestIsOverdue() {
    return loop.millis() - entries.get(entries.firstLongKey()).sinceMs > KEPT_MS;
  }

  private @Nullable Held take(long ticket) {
    if (!(entries.remove(ticket) instanceof Entry entry)) {
      return null;
    }
    bytes -= entry.bytes();
    return entry.held;
  }
}
