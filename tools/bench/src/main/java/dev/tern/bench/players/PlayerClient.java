package dev.tern.bench.players;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import dev.tern.core.caller.AttemptObserver;
import dev.tern.core.port.Address;
import dev.tern.transport.Endpoint;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One player's calls and its watches, which it carries from one socket to the next as the
 * TypeScript client does. It gives a call up when its refusal is final, but keeps no budget of
 * retries itself. Use it only on its loop.
 */
public final class PlayerClient {
  /** For a call's first answer, across all its attempts. */
  public static final long TIMEOUT_MS = 10_000;

  /**
   * What all the players of one loop share.
   *
   * @param failures hears what was thrown over an answer, which must not pass for a broken socket
   */
  public record Surroundings(
      Endpoint loop,
      PlayerEntry entry,
      int region,
      AttemptObserver attempts,
      Consumer<RuntimeException> failures) {}

  private final Surroundings around;
  private final Endpoint loop;
  private final PlayerConnection connection;
  private final UpdateNumbers numbers;
  private final Long2ObjectLinkedOpenHashMap<OpenCall> calls =
      new Long2ObjectLinkedOpenHashMap<>(2);

  /** By key, the highest that each multi-instance actor has told. */
  private final Object2LongOpenHashMap<String> versions = new Object2LongOpenHashMap<>(2);

  private final List<OpenWatch> watches = new ArrayList<>(2);
  private long lastId;
  private long connectedAtMs;

  /** Starts to connect. */
  public PlayerClient(Surroundings around, String subject) {
    this.around = around;
    this.loop = around.loop();
    this.numbers = new UpdateNumbers(loop.random());
    this.connection = new PlayerConnection(around, subject, new Carrier());
    connection.dial();
  }

  /** The watcher gets each value, and last of all any other answer. */
  public void watch(Request query, Consumer<Answer> watcher) {
    watches.add(new OpenWatch(query, watcher));
    watches.getLast().attempt();
  }

  /** The listener gets the first answer, and after a tentative update's, its verdict. */
  public void call(Request request, Consumer<Answer> listener) {
    OpenCall call = new OpenCall(request, listener);
    calls.put(call.id, call);
    call.attempt();
  }

  public boolean connected() {
    return connection.regionId() != 0;
  }

  /** 0 while it has no socket. */
  public long connectedForMs() {
    return connected() ? loop.millis() - connectedAtMs : 0;
  }

  public boolean calling() {
    return !calls.isEmpty();
  }

  /** Gives up the calls whose time has run out. Call it often. */
  public void expire(long nowMs) {
    if (calling() && nowMs - calls.get(calls.firstLongKey()).openedMs >= TIMEOUT_MS) {
      calls.values().stream()
          .filter(it -> it.receipt == null && nowMs - it.openedMs >= TIMEOUT_MS)
          .toList()
          .forEach(OpenCall::giveUp);
    }
  }

  /** Ends the open calls as refused or in doubt. */
  public void close() {
    for (OpenCall call : calls.values()) {
      if (call.receipt != null && call.failures == 0) {
        call.trouble = connected() ? "its socket was open, and brought none" : "it had no socket";
      }
    }
    connection.close();
    List.copyOf(calls.values()).forEach(OpenCall::giveUp);
  }

  private final class Carrier implements PlayerConnection.Listener {
    @Override
    public void opened() {
      connectedAtMs = loop.millis();
      watches.forEach(OpenWatch::attempt);
      calls.values().forEach(OpenCall::attempt);
    }

    @Override
    public void received(long id, JsonNode reply) {
      try {
        if (calls.get(id) instanceof OpenCall call) {
          call.receive(reply);
        } else {
          watches.stream().filter(it -> it.id == id).forEach(it -> it.receive(reply));
        }
      } catch (RuntimeException e) {
        around.failures().accept(e);
      }
    }

    @Override
    public void dropped() {
      calls.values().forEach(it -> it.land(null));
    }
  }

  private final class OpenWatch {
    final long id = ++lastId;
    private final Request query;
    private final Consumer<Answer> watcher;
    private @Nullable String mark;
    private int failures;

    OpenWatch(Request query, Consumer<Answer> watcher) {
      this.query = query;
      this.watcher = watcher;
    }

    void attempt() {
      if (connected()) {
        String rest = mark == null ? "}" : ",\"after\":\"" + mark + "\"}";
        connection.send(PlayerFrames.opening(id, "watch", query) + rest);
      }
    }

    void receive(JsonNode reply) {
      Answer answer = PlayerFrames.answerIn(reply, query.method());
      if (answer instanceof Answer.Refused) {
        loop.scheduleMs(PlayerConnection.backoffMs(loop, ++failures), this::attempt);
      } else {
        mark = reply.path("mark").textValue();
        watcher.accept(answer);
      }
    }
  }

  private final class OpenCall {
    final long id = ++lastId;
    final long openedMs = loop.millis();
    private final Request request;
    private final Consumer<Answer> listener;
    private @Nullable NumberedKey key;
    private @Nullable String receipt;

    /** The key and its date, which stay once an attempt may have been applied. */
    private String naming = "";

    private @Nullable Address inFlightTo;
    private long sentNanos;
    private boolean doubtful;
    private int failures;
    private int attempts;
    private String trouble = "no node could be reached";

    OpenCall(Request request, Consumer<Answer> listener) {
      this.request = request;
      this.listener = listener;
    }

    void attempt() {
      if (!connected()) {
        return;
      }
      attempts++;
      if (receipt != null) {
        connection.send("{\"id\":" + id + ",\"op\":\"follow\",\"receipt\":\"" + receipt + "\"}");
      } else {
        inFlightTo = connection.node();
        sentNanos = loop.nanos();
        connection.send(PlayerFrames.opening(id, "call", request) + rest());
      }
    }

    private String rest() {
      if (request.method().kind() == ActorMethod.Kind.QUERY) {
        return ",\"minVersion\":" + versions.getLong(request.key()) + "}";
      }
      if (!doubtful) {
        naming = ",\"idempotencyKey\":\"" + newKey() + "\",\"keyDate\":" + connection.timeMs();
      }
      return naming + (doubtful || key == null ? "}" : ",\"fresh\":true}");
    }

    private String newKey() {
      if (request.method().kind() != ActorMethod.Kind.UPDATE) {
        return new UUID(loop.random().nextLong(), loop.random().nextLong()).toString();
      }
      int region = connection.regionId();
      key = key == null ? numbers.next(request, region) : key;
      Pooling.Page page = key.page();
      if (request.method().mayBeTentative() && (page == null || page.pool() != connection.pool())) {
        page = new Pooling.Page(connection.pool(), connection.timeMs() / 1000);
      }
      key = new NumberedKey(region, key.stream(), key.number(), key.floor(), page);
      return key.text();
    }

    void receive(JsonNode reply) {
      Answer answer = PlayerFrames.answerIn(reply, request.method());
      land(answer);
      if (request.method().type().instances() == Instances.MULTI) {
        versions.mergeLong(request.key(), reply.path("version").asLong(), Math::max);
      }
      if (answer instanceof Answer.Refused || answer instanceof Answer.InDoubt) {
        doubtful |= answer instanceof Answer.InDoubt;
        trouble = reply.path("reason").asText();
        int before = attempts;
        if (reply.path("final").asBoolean()) {
          end(doubtful ? new Answer.InDoubt(trouble) : answer);
        } else {
          loop.scheduleMs(PlayerConnection.backoffMs(loop, ++failures), () -> retry(before));
        }
      } else if (!reply.has("receipt")) {
        end(
            doubtful && answer instanceof Answer.Invalid it
                ? new Answer.InDoubt(it.reason())
                : answer);
      } else if (receipt == null) {
        receipt = reply.path("receipt").asText();
        doubtful = true;
        listener.accept(answer);
      }
    }

    /** A new socket may have brought another attempt meanwhile. */
    private void retry(int attemptsBefore) {
      if (attempts == attemptsBefore && calls.containsKey(id)) {
        attempt();
      }
    }

    /** Ends the attempt in flight, if there is one. With no answer, it may have been applied. */
    void land(@Nullable Answer answer) {
      if (inFlightTo != null) {
        around.attempts().ended(request, inFlightTo, loop.nanos() - sentNanos, answer);
        inFlightTo = null;
        doubtful |= answer == null;
      }
    }

    void giveUp() {
      land(null);
      end(
          doubtful
              ? new Answer.InDoubt(trouble)
              : new Answer.Refused(Answer.Cause.TIMED_OUT, trouble));
    }

    private void end(Answer answer) {
      calls.remove(id);
      if (key != null) {
        numbers.end(request, key, answer instanceof Answer.InDoubt);
      }
      listener.accept(answer);
    }
  }
}
