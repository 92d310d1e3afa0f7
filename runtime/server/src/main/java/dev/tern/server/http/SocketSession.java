package dev.tern.server.http;

import dev.tern.api.Invalid;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.Trace;
import dev.tern.core.access.GuardedCaller;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.caller.UpdateStream;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one WebSocket's client has asked for, and whose token it holds. See docs/watching.md. */
final class SocketSession {
  /** Calls, receipts and watches together. */
  private static final int MOST_OPEN = 1024;

  private static final int CALL_OVERHEAD_BYTES = 2048;

  private static final Response NO_ROOM =
      Response.overloaded("this socket or its node has too many requests open; let some end");

  private record Watch(Runnable stop, int bytes) {}

  private final SocketConnection socket;
  private final WebSocketUpgrader door;
  private final Consumer<VerifiedToken> admitted;

  private final UpdateStream stream;
  private final Map<Long, Watch> watches = new HashMap<>(2);

  private long watchedBytes;
  private int openCalls;
  private @Nullable VerifiedToken pass;

  SocketSession(SocketConnection socket, WebSocketUpgrader door, Consumer<VerifiedToken> admitted) {
    this.socket = socket;
    this.door = door;
    this.admitted = admitted;
    this.stream = door.gateway().caller().newStream();
  }

  boolean lapsed() {
    return pass != null && !pass.validAt(door.gateway().endpoint().wallMs());
  }

  /** The keys and arguments of the watches, and the places of the updates that lack a verdict. */
  long heldBytes() {
    return watchedBytes + stream.heldBytes();
  }

  void receive(byte[] text) {
    long id = 0;
    door.punctuality().expect();
    try {
      SocketMessage message = SocketMessage.parse(text);
      id = message.id();
      dispatch(message, text.length);
    } catch (Invalid e) {
      send(id, BadRequest.of(e.answer()).response());
    } catch (BadRequest e) {
      send(id, e.response());
    }
  }

  /** Stops the watches. Calls run on, and their answers are dropped. */
  void end() {
    List.copyOf(watches.keySet()).forEach(this::unwatch);
  }

  private void dispatch(SocketMessage message, int bytes) {
    long id = message.id();
    String op = message.text("op");
    if (pass == null) {
      send(id, greet(op, message.textOrNull("token")));
      return;
    }
    GuardedCaller caller = door.actors().callerFor(pass, bytes);
    switch (op) {
      case "call" -> {
        Request asked = request(message);
        long least = ActorRoutes.leastVersion(message.target(), asked.method());
        stream.reserve(asked);
        Request request = dated(asked, message);
        Reply reply = new Reply(id);
        if (door.punctuality().admit(0, reply::first) instanceof Consumer<Response> inTime) {
          open(
              reply,
              inTime,
              request.method(),
              bytes,
              to -> caller.call(request, stream, least, to));
        }
      }
      case "follow" -> {
        String receipt = message.text("receipt");
        ActorMethod method = door.actors().methodOf(caller.own(receipt));
        Reply reply = new Reply(id);
        open(reply, reply::first, method, bytes, listener -> caller.follow(receipt, listener));
      }
      case "watch" -> {
        if (message.fields().has("minVersion")) {
          throw BadRequest.malformed("a watch resumes \"after\" a mark; leave minVersion out");
        }
        watch(id, caller, request(message), message.after());
      }
      case "unwatch" -> unwatch(id);
      case "mint" -> send(id, door.actors().mintKey());
      case "ping" -> send(id, pong());
      default ->
          throw BadRequest.malformed(
              "op cannot be \"" + op + "\" now; use call, follow, watch, unwatch, mint or ping");
    }
  }

  /**
   * The region is named with its id, as a retry is safe only in the incarnation that was called.
   */
  private Response greet(String op, @Nullable String token) {
    if (!op.equals("hello")) {
      throw BadRequest.malformed("the first message must have the op \"hello\", and any token");
    }
    Routes routes = door.gateway().routes();
    Topology.Region region = routes.topology().region(routes.region());
    if (region == null || routes.topology().gone(routes.region())) {
      return Response.unavailable("this node is in no region just now; connect to another");
    }
    if (!door.punctuality().started()) {
      return LoadShedder.STARTING;
    }
    long timeMs = door.actors().timeMs();
    pass = door.doorman().admit(token);
    admitted.accept(pass);
    return Response.json(
        200,
        json -> {
          json.writeStringField("status", "ok");
          json.writeStringField("region", region.name());
          json.writeNumberField("regionId", routes.region());
          json.writeNumberField("timeMs", timeMs);
        });
  }

  private Response pong() {
    long timeMs = door.actors().timeMs();
    return Response.json(
        200,
        json -> {
          json.writeStringField("status", "ok");
          json.writeNumberField("timeMs", timeMs);
        });
  }

  private Request request(SocketMessage message) {
    return door.actors()
        .request(message.target(), message.textOrNull("idempotencyKey"), message::arguments)
        .withTrace(Trace.parse(message.textOrNull("traceparent")));
  }

  /** A client takes its dates from the node, so one that is ahead is mended by trying again. */
  private Request dated(Request request, SocketMessage message) {
    boolean given = message.fields().hasNonNull(KeyDates.FIELD);
    String date = given ? message.fields().get(KeyDates.FIELD).asText() : null;
    return door.actors().dated(request, date, BadRequest::unavailable);
  }

  /**
   * The node's budget is held until the first answer; a verdict may take as long as a partition.
   */
  private void open(
      Reply reply,
      Consumer<Response> first,
      ActorMethod method,
      int bytes,
      Consumer<Consumer<Answer>> start) {
    int[] heldBytes = {CALL_OVERHEAD_BYTES + bytes};
    if (full() || !door.budget().requests().tryAcquire(heldBytes[0])) {
      first.accept(NO_ROOM);
      return;
    }
    openCalls++;
    start.accept(
        answer -> {
          boolean isFirst = heldBytes[0] > 0;
          door.budget().requests().release(heldBytes[0]);
          heldBytes[0] = 0;
          boolean verdictFollows = answer instanceof Answer.Tentative it && it.receipt() != null;
          openCalls -= verdictFollows ? 0 : 1;
          if (isFirst) {
            reply.givenUp = reply.answered;
            first.accept(AnswerJson.of(method, answer));
          } else if (!reply.givenUp) {
            send(reply.id, AnswerJson.of(method, answer));
          }
        });
  }

  private void watch(long id, GuardedCaller caller, Request query, WatchCursor after) {
    unwatch(id);
    if (full()) {
      send(id, NO_ROOM);
    } else {
      ActorMethod method = query.method();
      int bytes = query.key().length() + query.arguments().length;
      watchedBytes += bytes;
      watches.put(
          id, new Watch(caller.watch(query, after, change -> changed(id, method, change)), bytes));
    }
  }

  private void changed(long id, ActorMethod method, Change change) {
    if (change.answer() instanceof Answer.Confirmed
        || change.answer() instanceof Answer.Tentative) {
      socket.offer(id, door.fanout().encode(method, change));
    } else {
      unwatch(id);
      send(id, AnswerJson.of(method, change.answer()));
    }
  }

  private void unwatch(long id) {
    if (watches.remove(id) instanceof Watch(Runnable stop, int bytes)) {
      watchedBytes -= bytes;
      stop.run();
      socket.withdraw(id);
    }
  }

  private boolean full() {
    return openCalls + watches.size() >= MOST_OPEN;
  }

  private void send(long id, Response response) {
    socket.send(id, response.body());
  }

  /** A call that was given up as late has had its last answer, whatever comes of it. */
  private final class Reply {
    final long id;
    boolean answered;
    boolean givenUp;

    Reply(long id) {
      this.id = id;
    }

    void first(Response response) {
      answered = true;
      send(id, response);
    }
  }
}
