package dev.tern.core.standby;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Holds other regions' messages that have left before their causes were stored, and lets none be
 * read until its sender's standby or its sender says that they are. It may forget any of them,
 * since the sender's word is the whole message again. See journal/early-messages.md.
 */
public final class EarlyInbox implements Network.Receiver {
  /** Longer than a sender's gate holds a message. */
  private static final int KEPT_MS = 8000;

  private static final int MOST_BYTES = 2 << 20;
  private static final int OVERHEAD_BYTES = 256;

  private sealed interface State {}

  /** The standby's word has overtaken it. */
  private record Announced() implements State {}

  private record Held(Peer from, EarlyMessage.Sent message) implements State {}

  /** Its second coming is to be passed over. */
  private record Delivered() implements State {}

  private static final class Entry {
    final long sinceMs;
    final IntSet stored = new IntOpenHashSet(2);
    State state = new Announced();
    int bytes = OVERHEAD_BYTES;

    Entry(long sinceMs) {
      this.sinceMs = sinceMs;
    }
  }

  private final Loop loop;
  private final Network.Receiver shards;
  private final Long2ObjectLinkedOpenHashMap<Entry> entries = new Long2ObjectLinkedOpenHashMap<>();
  private long bytes;

  /** {@code shards} is given each message as if it had only then come from its sender. */
  public EarlyInbox(Loop loop, Network.Receiver shards) {
    this.loop = loop;
    this.shards = shards;
  }

  @Override
  public void receive(Peer from, Input sent) {
    EarlyMessage message = EarlyMessage.read(sent);
    forgetOld();
    switch (message) {
      case EarlyMessage.Sent it when it.groups().isEmpty() -> {
        if (!(forget(it.ticket()) instanceof Delivered)) {
          shards.receive(from, new Input(it.envelope()));
        }
      }
      case EarlyMessage.Sent it -> {
        Entry entry = entryOf(it.ticket());
        if (entry.state instanceof Announced) {
          become(entry, new Held(from, it), it.envelope().length);
          deliverIfStored(entry);
        }
      }
      case EarlyMessage.Stored it -> {
        Entry entry = entryOf(it.ticket());
        entry.stored.add(it.group());
        deliverIfStored(entry);
      }
    }
  }

  private void deliverIfStored(Entry entry) {
    if (entry.state instanceof Held(Peer from, EarlyMessage.Sent message)
        && entry.stored.containsAll(message.groups())) {
      become(entry, new Delivered(), 0);
      shards.receive(from, new Input(message.envelope()));
    }
  }

  private Entry entryOf(long ticket) {
    Entry entry = entries.get(ticket);
    if (entry == null) {
      entry = new Entry(loop.millis());
      entries.put(ticket, entry);
      bytes += entry.bytes;
    }
    return entry;
  }

  private void become(Entry entry, State next, int messageBytes) {
    bytes += OVERHEAD_BYTES + messageBytes - entry.bytes;
    entry.bytes = OVERHEAD_BYTES + messageBytes;
    entry.state = next;
  }

  private void forgetOld() {
    while (!entries.isEmpty()
        && (bytes > MOST_BYTES
            || loop.millis() - entries.get(entries.firstLongKey()).sinceMs > KEPT_MS)) {
      forget(entries.firstLongKey());
    }
  }

  private @Nullable State forget(long ticket) {
    if (!(entries.remove(ticket) instanceof Entry entry)) {
      return null;
    }
    bytes -= entry.bytes;
    return entry.state;
  }
}
