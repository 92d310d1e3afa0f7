package dev.tern.transport;

import io.netty.channel.Channel;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The addresses that last asked a node how it is. A probe that waited among a crowd would seldom
 * get in, and its sender would restart the node or send the crowd to the others. Any thread may use
 * it.
 */
final class ProberAddresses {
  private static final int MOST = 256;

  private final SequencedSet<ConnectionLimiter.Client> latest = new LinkedHashSet<>();

  synchronized void add(Channel channel) {
    latest.addLast(ConnectionLimiter.Client.strangerAt(channel));
    if (latest.size() > MOST) {
      latest.removeFirst();
    }
  }

  synchronized boolean has(Channel channel) {
    return latest.contains(ConnectionLimiter.Client.strangerAt(channel));
  }
}
