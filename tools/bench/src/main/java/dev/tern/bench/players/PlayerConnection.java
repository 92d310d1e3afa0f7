package dev.tern.bench.players;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.transport.Endpoint;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;

/**
 * One socket at a time to a node of one region, kept as the TypeScript client's connection.ts keeps
 * it: greeted, pinged, its token renewed, and replaced when it fails. Use it only on its loop.
 */
final class PlayerConnection {
  /** A player always watches, so the node always owes him its heartbeats. */
  private static final String HELLO = "\"hello\",\"heartbeat\":0,\"heartbeatMs\":3500";

  private static final long PING_AFTER_MS = 4000;
  private static final long GIVE_UP_AFTER_MS = 5000;
  private static final long LONGEST_PAUSE_MS = 5000;

  /** Signing would hold up the calls of all the loop's other players. */
  private static final Executor SIGNING =
      Executors.newFixedThreadPool(2, Thread.ofPlatform().name("login-", 0).daemon().factory());

  /** What a connection tells its client. */
  interface Listener {
    void opened();

    void received(long id, JsonNode reply);

    void dropped();
  }

  private final Endpoint loop;
  private final PlayerEntry entry;
  private final int region;
  private final String subject;
  private final Listener listener;
  private @Nullable PlayerChannel channel;
  private Loop.@Nullable Timer look;
  private String token = "";
  private long renewAtMs = Long.MIN_VALUE;
  private int regionId;
  private long pool;
  private int turn;
  private int failures;
  private long quietSinceMs;
  private long regionAheadMs;
  private boolean closed;

  PlayerConnection(PlayerClient.Surroundings around, String subject, Listener listener) {
    this.loop = around.loop();
    this.entry = around.entry();
    this.region = around.region();
    this.subject = subject;
    this.listener = listener;
    // As a load balancer would spread them.
    this.turn = loop.random().nextInt(1 << 20);
  }

  /** A random pause that doubles with each failure. */
  static long backoffMs(Loop loop, int failures) {
    return loop.random().nextLong(Math.min(LONGEST_PAUSE_MS, 50L << Math.min(failures, 10)));
  }

  long pool() {
    return pool;
  }

  /** The id that the node gave for its region, or 0 while none has taken the token. */
  int regionId() {
    return regionId;
  }

  Address node() {
    return Objects.requireNonNull(channel).port().node();
  }

  long timeMs() {
    return loop.millis() + regionAheadMs;
  }

  void dial() {
    List<PlayerEntry.WebPort> nodes = entry.nodes().apply(region);
    if (closed) {
      return;
    }
    if (nodes.isEmpty()) {
      loop.scheduleMs(backoffMs(loop, failures++), this::dial);
    } else if (loop.millis() >= renewAtMs) {
      fetchToken(this::dial);
    } else {
      channel =
          new PlayerChannel(nodes.get(turn++ % nodes.size()), () -> present(HELLO), this::receive);
      channel.dial(loop, entry.tls(), this::ended);
      quietSinceMs = loop.millis();
      lookIn(PING_AFTER_MS);
    }
  }

  void send(String frame) {
    if (channel != null) {
      channel.send(frame);
    }
  }

  void close() {
    closed = true;
    if (channel != null) {
      channel.close();
    }
  }

  private void fetchToken(Runnable then) {
    renewAtMs = Long.MAX_VALUE;
    SIGNING.execute(
        () -> {
          String signed = entry.tokens().apply(subject);
          loop.execute(
              () -> {
                token = signed;
                then.run();
              });
        });
  }

  private void present(String op) {
    send("{\"id\":0,\"op\":" + op + ",\"token\":\"" + token + "\"}");
  }

  private void receive(JsonNode reply) {
    quietSinceMs = loop.millis();
    long id = reply.path("id").asLong();
    if (id != 0) {
      failures = 0;
      listener.received(id, reply);
    } else if (reply.has("timeMs")) {
      regionAheadMs = reply.path("timeMs").asLong() - quietSinceMs;
      if (reply.has("expiresInMs")) {
        double share = loop.random().nextDouble(0.7, 0.9);
        renewAtMs = quietSinceMs + (long) (share * reply.path("expiresInMs").asDouble());
      }
      if (reply.has("regionId")) {
        regionId = reply.path("regionId").asInt();
        pool = HexFormat.fromHexDigitsToLong(reply.path("pool").asText());
        listener.opened();
      }
    } else if (regionId == 0 && channel != null) {
      renewAtMs = reply.path("status").asText().equals("invalid") ? Long.MIN_VALUE : renewAtMs;
      channel.close();
    }
  }

  private void look() {
    long nowMs = loop.millis();
    if (regionId != 0 && nowMs >= renewAtMs) {
      fetchToken(
          () -> {
            if (regionId != 0) {
              present("\"renew\"");
            }
          });
    }
    long silentMs = nowMs - quietSinceMs;
    if (silentMs < PING_AFTER_MS) {
      lookIn(PING_AFTER_MS - silentMs);
    } else if (silentMs < GIVE_UP_AFTER_MS) {
      lookIn(GIVE_UP_AFTER_MS - silentMs);
      if (regionId != 0) {
        send("{\"id\":0,\"op\":\"ping\"}");
      }
    } else {
      Objects.requireNonNull(channel).close();
    }
  }

  private void lookIn(long delayMs) {
    stopLooking();
    look = loop.scheduleMs(delayMs, this::look);
  }

  private void stopLooking() {
    if (look != null) {
      look.cancel();
    }
  }

  private void ended() {
    stopLooking();
    channel = null;
    regionId = 0;
    listener.dropped();
    loop.scheduleMs(backoffMs(loop, failures++), this::dial);
  }
}
