package dev.tern.core.cluster;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The {@link RemoteRoutes} that asked this host lately, and so are told of each change. */
final class ViewSubscribers {
  static final long WATCH_MS = 12_000;

  /** Beyond this the oldest are dropped; they still find changes by doubting. */
  private static final int MOST = 4096;

  private record Watch(Peer peer, long untilMs) {}

  private final Loop loop;
  private final SequencedMap<Long, Watch> oldestFirst = new LinkedHashMap<>();

  ViewSubscribers(Loop loop) {
    this.loop = loop;
  }

  void renew(long watcher, Peer peer) {
    oldestFirst.putLast(watcher, new Watch(peer, loop.millis() + WATCH_MS));
    expire();
  }

  void tell(Message message) {
    expire();
    oldestFirst.values().forEach(watch -> watch.peer().send(message));
  }

  private void expire() {
    while (!oldestFirst.isEmpty()
        && (oldestFirst.size() > MOST
            || oldestFirst.firstEntry().getValue().untilMs() < loop.millis())) {
      oldestFirst.pollFirstEntry();
    }
  }
}
