package dev.tern.server.http;

import dev.tern.core.caller.OpenWatch;
import dev.tern.core.port.Loop;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import java.util.HashMap;
import java.util.Map;

/**
 * Tells a socket's watches of presence when its client last showed life. An open connection does
 * not show that, since a proxy or the kernel of a suspended game keeps it so. The pings are those
 * of RFC 6455, which a browser answers even for a page whose timers it has stopped.
 *
 * <p>A sign is dated no later than it can have been sent, or a node that was paused would take all
 * that it then reads for new.
 *
 * <p>A ping waits behind all that a slow client has yet to read. So <i>markers</i>, pings with a
 * payload, are strewn among the messages. Their pongs count as any message from the client does.
 */
final class SocketPulse {
  private static final long PING_EVERY_MS = 4000;

  /** A silent socket's watches take up their actors' room, so it is closed in the end. */
  private static final long LONGEST_SILENCE_MS = 60_000;

  private static final int MARK_EVERY_BYTES = 16 << 10;
  private static final int MARK_EVERY_MESSAGES = 16;

  private final Channel channel;
  private final Loop loop;
  private final Map<Long, OpenWatch> watches = new HashMap<>(0);

  /** A client that never has is taken to be alive for as long as its connection is. */
  private boolean answersPings;

  private boolean hasPinged;
  private boolean owesPong;
  private boolean sentSinceBeat;
  private boolean beating;
  private long pingedAtMs;
  private long beatAtMs;
  private long aliveAtMs;
  private long unmarkedBytes;
  private int unmarkedMessages;

  SocketPulse(Channel channel, Loop loop) {
    this.channel = channel;
    this.loop = loop;
    this.aliveAtMs = loop.millis();
    this.beatAtMs = aliveAtMs;
  }

  /** Do so before the greeting is answered, and the pong comes before the first watch. */
  void ping() {
    hasPinged = true;
    owesPong = true;
    pingedAtMs = loop.millis();
    channel.writeAndFlush(new PingWebSocketFrame(), channel.voidPromise());
  }

  void add(long id, OpenWatch watch) {
    watches.put(id, watch);
    aliveAtMs = loop.millis();
    if (answersPings) {
      watch.wasAliveAt(aliveAtMs);
    }
    if (!beating) {
      beatLater();
    }
  }

  void remove(long id) {
    watches.remove(id);
  }

  /**
   * Writes a marker if one is due, for the caller to flush. What is written before a watch of
   * presence can hold up its pings too.
   */
  void wroteMessage(int bytes, Runnable whenMarked) {
    if (!hasPinged && watches.isEmpty()) {
      return;
    }
    unmarkedBytes += bytes;
    unmarkedMessages++;
    if (unmarkedBytes >= MARK_EVERY_BYTES || unmarkedMessages >= MARK_EVERY_MESSAGES) {
      unmarkedBytes = 0;
      unmarkedMessages = 0;
      whenMarked.run();
      channel.write(
          new PingWebSocketFrame(Unpooled.wrappedBuffer(new byte[] {'m'})), channel.voidPromise());
    }
  }

  void heardMessage() {
    sentSinceBeat = true;
  }

  void heardPong() {
    if (owesPong) {
      owesPong = false;
      answersPings = true;
      showLife(pingedAtMs);
      if (beatAtMs > pingedAtMs) {
        ping();
      }
    }
  }

  private void beat() {
    beating = false;
    if (watches.isEmpty()) {
      return;
    }
    long lastBeatAtMs = beatAtMs;
    boolean hasSent = sentSinceBeat;
    beatLater();
    if (!owesPong) {
      ping();
    } else if (answersPings && hasSent) {
      // The ping may wait behind large values.
      showLife(lastBeatAtMs);
    } else if (answersPings && lastBeatAtMs - aliveAtMs > LONGEST_SILENCE_MS) {
      channel.close();
    }
  }

  private void beatLater() {
    beating = true;
    sentSinceBeat = false;
    beatAtMs = loop.millis();
    loop.scheduleMs(PING_EVERY_MS, this::beat);
  }

  private void showLife(long atMs) {
    aliveAtMs = Math.max(aliveAtMs, atMs);
    watches.values().forEach(it -> it.wasAliveAt(aliveAtMs));
  }
}
