package dev.tern.server.http;

import dev.tern.api.Invalid;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.Trace;
import dev.tern.core.access.GuardedCaller;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.caller.OpenWatch;
import dev.tern.core.caller.UpdateStream;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one WebSocket's client has asked for, and whose token it holds. See clients/README.md. */
final class SocketSession {
  /** Calls, receipts and watches together. */
  private static final int MOST_OPEN = 1024;

  private static final int CALL_OVERHEAD_BYTES = 2048;

  private static final Response NO_ROOM =
      Response.overloaded("this socket or its node has too many requests open; let some end");

  private static final Response STOPPING =
      Response.unavailable("this node is stopping; connect to another");
  private static final Response FULL =
      Response.unavailable("this node has all the sockets that it can hold; connect to another");
  private static final Response RENEWING =
      Response.overloaded("this socket's last token is still being checked; wait for that answer");

  /** What a greeting tells, so that a client knows that it may number its keys and renew. */
  private static final int PROTOCOL = 2;

  private static final long LEAST_HEARTBEAT_MS = 1000;

  private record Watch(Request query, Runnable stop) {}

  private final SocketConnection socket;
  private final WebSocketUpgrader door;
  private final SocketToken token;
  private final SocketPulse pulse;
  private final Predicate<VerifiedToken> admits;
  private final SocketThrottle reads;

  private final UpdateStream stream;
  private final SocketRetries retries = new SocketRetries();
  private final Map<Long, Watch> watches = new HashMap<>(2);

  private long watchedBytes;
  private int openCalls;
  private @Nullable VerifiedToken pass;
  private @Nullable GuardedCaller guarded;

  /** The open calls that await their first answer. */
  private int unanswered;

  /** Once the node is stopping, what to do when there are none. */
  private @Nullable Runnable whenAnswered;

  private boolean refusing;

  /** Whether the client stops asking once it is told that a doubt is final. */
  private boolean takesFinalDoubts;

  /**
   * @param admits says, once, whether the node has room for the socket
   */
  SocketSession(
      SocketConnection socket,
      WebSocketUpgrader door,
      SocketToken token,
      SocketPulse pulse,
      Predicate<VerifiedToken> admits,
      SocketThrottle reads) {
    this.socket = socket;
    this.door = door;
    this.token = token;
    this.pulse = pulse;
    this.admits = admits;
    this.reads = reads;
    this.stream = door.gateway().caller().newStream();
  }

  boolean lapsed() {
    return pass != null && !pass.validAt(door.gateway().endpoint().wallMs());
  }

  /** The keys and arguments of the watches, and the places of the updates that lack a verdict. */
  long heldBytes() {
    return watchedBytes + stream.heldBytes();
  }

  void receive(String text, int bytes) {
    long id = 0;
    door.punctuality().expect();
    try {
      SocketMessage message = SocketMessage.parse(text);
      id = message.id();
      dispatch(message, bytes);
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

  /** Ends each watch, and tells the client why. */
  void endWatches(Answer why) {
    Map.copyOf(watches)
        .forEach((id, it) -> changed(id, it.query().method(), Change.ending(0, why)));
  }

  void refuseMore() {
    refusing = true;
  }

  /** Acts once every call has its first answer. */
  void finish(Runnable then) {
    whenAnswered = then;
    if (unanswered == 0) {
      then.run();
    }
  }

  private void dispatch(SocketMessage message, int bytes) {
    long id = message.id();
    String op = message.text("op");
    if (refusing && !op.equals("ping")) {
      send(id, STOPPING);
      return;
    }
    if (guarded == null) {
      greet(id, op, message);
      return;
    }
    GuardedCaller caller = guarded.holding(bytes);
    switch (op) {
      case "call" -> call(id, caller, message, bytes);
      case "follow" -> {
        reads.refundResumption(bytes);
        String receipt = message.text("receipt");
        ActorMethod method = door.actors().methodOf(caller.own(receipt));
        Reply reply = new Reply(id);
        open(reply, reply::first, method, bytes, listener -> caller.follow(receipt, listener));
      }
      case "watch" -> {
        if (message.fields().has("minVersion") || message.fields().has(SeenTokens.FIELD)) {
          throw BadRequest.malformed(
              "a watch resumes \"after\" a mark; leave minVersion and seen out");
        }
        if (message.fields().hasNonNull("after")) {
          reads.refundResumption(bytes);
        }
        Request query = request(message);
        watch(id, caller, query, message.after(query.method()), message.everyMs());
      }
      case "unwatch" -> unwatch(id);
      case "mint" -> send(id, door.actors().mintKey());
      case "ping" -> send(id, pong());
      case "renew" -> renew(id, message.text("token"));
      default ->
          throw BadRequest.malformed(
              "op cannot be \""
                  + op
                  + "\" now; use call, follow, watch, unwatch, mint, ping or renew");
    }
  }

  private void call(long id, GuardedCaller caller, SocketMessage message, int bytes) {
    Request asked = request(message);
    long least = door.actors().leastVersion(message.target(), asked);
    stream.reserve(asked);
    boolean fresh = message.flag("fresh");
    Request request = dated(asked, message);
    Reply reply = new Reply(id);
    Consumer<Response> first =
        request.method().kind() == ActorMethod.Kind.QUERY
            ? it -> reply.first(LoadShedder.toRead(it))
            : reply::first;
    reply.isRetry = retries.isRetry(id);
    reply.mayBeInDoubt = !fresh && request.method().kind() != ActorMethod.Kind.QUERY;
    if (reply.isRetry && refusalOfRetry(request) instanceof Response refusal) {
      first.accept(refusal);
    } else if (door.punctuality().admit(0, first) instanceof Consumer<Response> inTime) {
      open(
          reply,
          inTime,
          request.method(),
          bytes,
          to -> caller.call(request, stream, least, fresh, to));
    }
  }

  private @Nullable Response refusalOfRetry(Request request) {
    if (door.punctuality().turnsRetriesAway()) {
      return LoadShedder.BEHIND;
    }
    return door.gateway().caller().refusalOfRetry(request) instanceof Answer refusal
        ? AnswerJson.of(request.method(), refusal)
        : null;
  }

  private void greet(long id, String op, SocketMessage message) {
    if (!op.equals("hello")) {
      throw BadRequest.malformed("the first message must have the op \"hello\", and any token");
    }
    OptionalLong heartbeatId = message.number("heartbeat");
    OptionalLong heartbeatMs = message.number("heartbeatMs");
    if (heartbeatMs.isPresent() && heartbeatId.isEmpty()) {
      throw BadRequest.malformed("\"heartbeatMs\" needs a \"heartbeat\", the id to send it under");
    }
    takesFinalDoubts = message.flag("finalDoubts");
    if (message.textOrNull(SeenTokens.FIELD) instanceof String tokens) {
      Topology topology = door.gateway().routes().topology();
      stream.learn(topology, SeenTokens.parse(tokens, topology));
    }
    check(id, message.textOrNull("token"), it -> welcome(id, it, heartbeatId, heartbeatMs));
  }

  private void check(long id, @Nullable String presented, Consumer<VerifiedToken> then) {
    token.check(
        presented,
        good -> {
          try {
            then.accept(good);
          } catch (BadRequest e) {
            send(id, e.response());
          }
        },
        bad -> send(id, BadRequest.of(bad).response()));
  }

  /**
   * The region is named with its id, as a retry is safe only in the incarnation that was called.
   */
  private void welcome(
      long id, VerifiedToken first, OptionalLong heartbeatId, OptionalLong askedMs) {
    Routes routes = door.gateway().routes();
    Topology.Region region = routes.topology().region(routes.region());
    if (region == null || routes.topology().gone(routes.region())) {
      throw BadRequest.unavailable("this node is in no region just now; connect to another");
    }
    if (!door.punctuality().started()) {
      send(id, LoadShedder.STARTING);
      return;
    }
    long timeMs = door.actors().timeMs();
    if (!admits.test(first)) {
      send(id, FULL);
      socket.closeAsFull();
      return;
    }
    heartbeatId.ifPresent(socket::beatUnder);
    long heartbeatMs = Math.clamp(askedMs.orElse(0), LEAST_HEARTBEAT_MS, OpenSockets.LOOK_EVERY_MS);
    if (askedMs.isPresent()) {
      pulse.breakSilences(heartbeatMs, () -> openCount() > 0);
    }
    if (door.actors().hasPresence()) {
      pulse.beginMarking();
    }
    take(
        id,
        first,
        json -> {
          json.writeStringField("region", region.name());
          json.writeNumberField("regionId", routes.region());
          json.writeNumberField("timeMs", timeMs);
          json.writeNumberField("protocol", PROTOCOL);
          json.writeStringField("pool", HexFormat.of().toHexDigits(door.gateway().caller().pool()));
          if (askedMs.isPresent()) {
            json.writeNumberField("heartbeatMs", heartbeatMs);
          }
        });
  }

  private void renew(long id, String presented) {
    if (token.checking()) {
      send(id, RENEWING);
    } else {
      check(id, presented, it -> renewed(id, it));
    }
  }

  /** The open calls and receipts are in one subject's scope, so that must stay. */
  private void renewed(long id, VerifiedToken newer) {
    if (pass == null || !newer.identity().subject().equals(pass.identity().subject())) {
      throw BadRequest.malformed("this token names another subject; use a socket for each subject");
    }
    long timeMs = door.actors().timeMs();
    GuardedCaller caller = take(id, newer, json -> json.writeNumberField("timeMs", timeMs));
    Map.copyOf(watches)
        .forEach(
            (watch, it) -> {
              if (caller.objectionToWatch(it.query()) instanceof Answer objection) {
                changed(watch, it.query().method(), Change.ending(0, objection));
              }
            });
  }

  private GuardedCaller take(long id, VerifiedToken good, Response.Fields told) {
    pass = good;
    GuardedCaller caller = door.actors().callerFor(good, 0);
    guarded = caller;
    reads.identify(good.identity());
    send(
        id,
        Response.json(
            200,
            json -> {
              json.writeStringField("status", "ok");
              told.write(json);
              if (good.expiresAtMs() != Long.MAX_VALUE) {
                json.writeNumberField(
                    "expiresInMs", good.expiresAtMs() - door.gateway().endpoint().wallMs());
              }
            }));
    return caller;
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
        .request(
            Objects.requireNonNull(pass),
            message.target(),
            message.textOrNull("idempotencyKey"),
            message::arguments)
        .withTrace(Trace.parse(message.textOrNull("traceparent")));
  }

  /** A client takes its dates from the node, so one that is ahead is mended by trying again. */
  private Request dated(Request request, SocketMessage message) {
    boolean given = message.fields().hasNonNull(KeyDates.FIELD);
    String date = given ? message.fields().get(KeyDates.FIELD).asText() : null;
    return door.actors()
        .dated(Objects.requireNonNull(pass), request, date, BadRequest::unavailable);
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
    unanswered++;
    Topology topology = door.gateway().routes().topology();
    start.accept(
        answer -> {
          boolean isFirst = heldBytes[0] > 0;
          door.budget().requests().release(heldBytes[0]);
          heldBytes[0] = 0;
          boolean verdictFollows = answer instanceof Answer.Tentative it && it.receipt() != null;
          if (verdictFollows) {
            pulse.owe();
          } else {
            openCalls--;
          }
          if (isFirst) {
            reply.givenUp = reply.answered;
            first.accept(
                takesFinalDoubts || !answer.equals(UpdateReceipt.EXPIRED)
                    ? AnswerJson.placed(method, answer, topology)
                    : BadRequest.of(UpdateReceipt.EXPIRED).response());
            noteAnswered();
          } else if (!reply.givenUp) {
            socket.sendInTurn(reply.id, AnswerJson.of(method, answer).body());
          }
        });
  }

  private void noteAnswered() {
    if (--unanswered == 0 && whenAnswered != null) {
      whenAnswered.run();
    }
  }

  private void watch(
      long id, GuardedCaller caller, Request query, WatchCursor after, long everyMs) {
    unwatch(id);
    if (full()) {
      send(id, NO_ROOM);
    } else {
      ActorMethod method = query.method();
      watchedBytes += bytesOf(query);
      OpenWatch open = caller.watch(query, after, change -> changed(id, method, change));
      open.restBetweenValues(everyMs);
      watches.put(id, new Watch(query, open));
      pulse.owe();
      if (method.type().presenceOf(method.id()) != null) {
        pulse.add(id, open);
      }
    }
  }

  private static int bytesOf(Request query) {
    return query.key().length() + query.arguments().length;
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
    if (watches.remove(id) instanceof Watch(Request query, Runnable stop)) {
      watchedBytes -= bytesOf(query);
      pulse.remove(id);
      stop.run();
      socket.withdraw(id);
    }
  }

  private boolean full() {
    return openCount() >= MOST_OPEN;
  }

  private int openCount() {
    return openCalls + watches.size();
  }

  private void send(long id, Response response) {
    socket.send(id, response.body());
  }

  /** A call that was given up as late has had its last answer, whatever comes of it. */
  private final class Reply {
    final long id;
    boolean answered;
    boolean givenUp;

    boolean isRetry;

    /** Then only a repeat can tell its client what became of the call. */
    boolean mayBeInDoubt = true;

    final long cameAtMs = door.punctuality().mayHaveComeAtMs();

    Reply(long id) {
      this.id = id;
    }

    void first(Response response) {
      answered = true;
      door.gateway().counted(response);
      if (response.code() < 429) {
        retries.answered();
      }
      if (!response.isShed()) {
        send(id, response);
        return;
      }
      boolean mayRetry = mayBeInDoubt || retries.mayRetry(door.gateway().endpoint().millis());
      Response refusal = mayRetry ? response : response.asFinal();
      if (isRetry && !full()) {
        sendLate(refusal);
      } else {
        send(id, refusal);
      }
    }

    /** A client that keeps no budget tries again when it is refused, and not before. */
    private void sendLate(Response refusal) {
      Loop loop = door.gateway().endpoint();
      openCalls++;
      unanswered++;
      pulse.owe();
      loop.scheduleMs(
          Math.max(0, cameAtMs + SocketRetries.REFUSED_AFTER_MS - loop.millis()),
          () -> {
            openCalls--;
            send(id, refusal);
            noteAnswered();
          });
    }
  }
}
