package dev.tern.transport;

import dev.tern.transport.ConnectionLimiter.Client;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOutboundBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The bytes that one loop holds because clients are slow: requests half sent, and answers not read.
 * Nobody is limited while they fit. Once they do not, the client that holds most loses connections,
 * which is safe, because a connection may break at any time. Use it only on its loop.
 */
public final class SlowClientBuffers {
  private static final Logger LOG = LoggerFactory.getLogger(SlowClientBuffers.class);

  private final long mostBytes;
  private final Set<Share> shares = new LinkedHashSet<>();

  /** Never less than the truth: a share is counted as it grows, and recounted only when needed. */
  private long countedBytes;

  SlowClientBuffers(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  /**
   * Counts what waits to be written to a channel, until it closes.
   *
   * @param bufferedBytes whatever else is held for it
   */
  public Share join(Channel channel, LongSupplier bufferedBytes) {
    Share share = new Share(channel, bufferedBytes);
    shares.add(share);
    channel.closeFuture().addListener(_ -> share.leave());
    return share;
  }

  /** Goes well below the bound, so that this walk is rare. */
  private void shed() {
    Map<Client, Long> bytesOf = new HashMap<>();
    List<Share> holders = new ArrayList<>();
    for (Share share : shares) {
      share.count();
      if (share.bytes > 0) {
        holders.add(share);
        bytesOf.merge(share.client, share.bytes, Long::sum);
      }
    }
    Comparator<Share> greed =
        Comparator.<Share>comparingLong(it -> bytesOf.getOrDefault(it.client, 0L))
            .thenComparingLong(it -> it.bytes);
    List<Share> greediestFirst = holders.stream().sorted(greed.reversed()).toList();
    int dropped = 0;
    for (; dropped < greediestFirst.size() && countedBytes > mostBytes * 3 / 4; dropped++) {
      greediestFirst.get(dropped).drop();
    }
    if (dropped > 0) {
      LOG.warn(
          "Slow clients held too much memory, so {} connections were dropped, first of {}",
          dropped,
          greediestFirst.getFirst().client.name());
    }
  }

  /** One connection's part. */
  public final class Share {
    private final Channel channel;
    private LongSupplier bufferedBytes;
    private Client client;
    private long bytes;
    private boolean left;

    private Share(Channel channel, LongSupplier bufferedBytes) {
      this.channel = channel;
      this.bufferedBytes = bufferedBytes;
      this.client = Client.strangerAt(channel);
    }

    public void identify(Client known) {
      client = known;
    }

    /** For a connection that goes on in another protocol. */
    public void countInstead(LongSupplier otherBytes) {
      bufferedBytes = otherBytes;
    }

    /** Call it after reading or writing. It may close any client's connection, this one too. */
    public void grew() {
      count();
      if (countedBytes > mostBytes) {
        shed();
      }
    }

    private void count() {
      long now = left ? 0 : bufferedBytes.getAsLong() + unwrittenBytes();
      countedBytes += now - bytes;
      bytes = now;
    }

    private long unwrittenBytes() {
      return channel.unsafe().outboundBuffer() instanceof ChannelOutboundBuffer unwritten
          ? unwritten.totalPendingWriteBytes()
          : 0;
    }

    private void drop() {
      leave();
      Sockets.reset(channel);
    }

    private void leave() {
      left = true;
      count();
      shares.remove(this);
    }
  }
}
