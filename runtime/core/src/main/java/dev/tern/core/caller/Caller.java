package dev.tern.core.caller;

import dev.tern.api.Instances;
import dev.tern.api.Tern;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.StreamPosition;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.caller.SendOrder.Place;
import dev.tern.core.caller.WatchedUpdates.Interest;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes calls from one loop, and may be used only on it. Listeners always run in a later turn. It
 * does not listen to the network itself: its owner hands it what comes, through {@link #receive}.
 */
public final class Caller implements Tern {
  private static final Answer TOO_MANY =
      new Answer.Refused(
          Answer.Cause.OVERLOADED, "this caller has too many calls open; let some end first");
  private static final int MOST_WATCHES = 1 << 18;
  private static final Answer TOO_MANY_WATCHES =
      new Answer.Refused(Answer.Cause.OVERLOADED, "this caller has too many watches; close some");
  private static final Answer CLOSED =
      new Answer.Refused(Answer.Cause.NOT_OWNER, "this caller is closed; use another");

  private final Loop loop;
  private final Routes routes;
  private final CallerSettings settings;
  private final RequestTracker courier;
  private final NumberedUpdates numbered;
  private final PooledUpdates pooled;
  private final WatchedUpdates watched;
  private final ClientWatches watches;
  private final UpdateStream ownStream;

  private boolean closed;

  public Caller(Loop loop, Network network, Routes routes, CallerSettings settings) {
    this(loop, network, routes, settings, false);
  }

  /** A node's caller for HTTP and sockets. */
  public static Caller forGateway(Loop loop, Network network, Routes routes) {
    Caller caller = new Caller(loop, network, routes, CallerSettings.withinHost());
    caller.boundOverloadedActors();
    return caller;
  }

  /** A host's caller for letters, tasks and trades; see {@link CallMessage#isOfActor}. */
  public static Caller forActors(Loop loop, Network network, Routes routes) {
    return new Caller(loop, network, routes, CallerSettings.withinHost(), true);
  }

  private Caller(
      Loop loop, Network network, Routes routes, CallerSettings settings, boolean forActors) {
    this.loop = loop;
    this.routes = routes;
    this.settings = settings;
    this.courier = new RequestTracker(loop, network, routes, settings, forActors);
    this.watched = new WatchedUpdates(loop, routes, courier, settings.deadlineMs());
    this.numbered = numbering(loop.random().nextLong(), 0);
    this.pooled =
        new PooledUpdates(
            loop,
            routes,
            numbering(~numbered.client(), Pooling.BELOW_NUMBERS),
            watched,
            this::repeatUnpooled);
    this.ownStream = new UpdateStream(loop, numbered.client(), false);
    this.watches =
        new ClientWatches(
            loop, network, routes, courier.renewals, (query, then) -> query(query, 0, then));
    // In a turn of its own, because a doubt voiced in the middle of a call may change the routes.
    routes.onChange(() -> loop.execute(this::routesChanged));
    network.onDisconnect(
        address -> {
          courier.disconnected(address);
          numbered.disconnected(address);
          pooled.numbers.disconnected(address);
          watched.disconnected(address);
          watches.disconnected(address);
        });
  }

  private NumberedUpdates numbering(long client, long below) {
    return new NumberedUpdates(
        loop, routes, courier, watched, settings.maxTentative(), client, below);
  }

  /** What a key must name, for this caller to {@linkplain Pooling pool} its update. */
  public long pool() {
    return pooled.numbers.client();
  }

  /** Pools from so many players of one actor on. The simulator has far fewer than a gateway. */
  public void poolFrom(int players) {
    pooled.crowds.beginAt(players);
  }

  /** Updates of multi-instance actors that are made this way keep their order. */
  @Override
  public void call(Request request, Consumer<Answer> listener) {
    call(request, ownStream, listener);
  }

  /** A stream for one of the sockets whose calls this caller passes on. */
  public UpdateStream newStream() {
    return new UpdateStream(loop, loop.random().nextLong(), true);
  }

  /** As {@link #call(Request, Consumer)}, in the order of another stream than the caller's own. */
  public void call(Request request, UpdateStream stream, Consumer<Answer> listener) {
    call(request, stream, 0, listener);
  }

  /** The same, for a stream whose owner was told this version of the actor by another way. */
  public void call(
      Request request, UpdateStream stream, long leastVersion, Consumer<Answer> listener) {
    if (request.method().kind() != ActorMethod.Kind.QUERY) {
      update(request, stream, listener);
    } else if (request.method().type().instances() == Instances.MULTI) {
      SeenVersions.Seen seen = stream.seen.of(request, routes.topology());
      query(request, Math.max(leastVersion, seen.version()), seen.observing(request, listener));
    } else {
      query(request, 0, listener);
    }
  }

  /**
   * Makes a query whose caller has been told this version of the actor; see {@link MonotonicQuery}.
   */
  public void query(Request query, long leastVersion, Consumer<Answer> listener) {
    ActorId actor = actorOf(query);
    if (admits(actor, query, listener)) {
      courier.open(new MonotonicQuery(actor, query, leastVersion, listener));
    }
  }

  private void update(Request request, UpdateStream stream, Consumer<Answer> listener) {
    if (NumberedKey.of(request) instanceof NumberedKey key) {
      call(request, key, false, stream, listener);
    } else if (TaskKey.of(request) instanceof TaskKey key) {
      PendingCall repeat =
          key.repeat(actorOf(request), request, observing(request, stream, listener));
      if (admits(repeat.actor, Objects.requireNonNull(repeat.request), listener)) {
        courier.open(repeat);
      }
    } else if (request.idempotencyKey() != null) {
      call(request, CallId.named(request.idempotencyKey()), stream, listener);
    } else if (!mayBeTentative(request)) {
      callNumbered(request, null, observing(request, stream, listener));
    } else if (settings.resubmitsLost()) {
      // It keeps its position, so it is lost again if a later update has been accepted meanwhile.
      StreamPosition position = stream.positionOf(request);
      Consumer<Consumer<Answer>> submit =
          to -> callNumbered(request, new Place(stream, position), to);
      submit.accept(new Resubmission(loop, submit, observing(request, stream, listener)));
    } else {
      Place place = new Place(stream, stream.positionOf(request));
      callNumbered(request, place, observing(request, stream, listener));
    }
  }

  /** As {@link #call(Request, UpdateStream, Consumer)}, under a named id given from outside. */
  public void call(Request request, CallId id, UpdateStream stream, Consumer<Answer> listener) {
    if (mayBeTentative(request)) {
      Place place = new Place(stream, stream.positionOf(request));
      callAs(request, id, 0, place, Interest.BOTH, observing(request, stream, listener));
    } else {
      call(request, id, 0, observing(request, stream, listener));
    }
  }

  /**
   * The same, under the id that the request's key spells.
   *
   * @param fresh whether its client knows that no earlier attempt can have been applied
   */
  public void call(
      Request request,
      NumberedKey key,
      boolean fresh,
      UpdateStream stream,
      Consumer<Answer> listener) {
    Place place = mayBeTentative(request) ? new Place(stream, stream.positionOf(request)) : null;
    Consumer<Answer> observed = observing(request, stream, listener);
    ActorId actor = place != null && key.page() != null ? actorOf(request) : null;
    if (place == null || actor == null || !pooled.takes(actor, request, key, fresh, place)) {
      callAs(request, key, fresh, place, Interest.BOTH, observed);
    } else if (admits(actor, request, observed)) {
      open(pooled.number(actor, request, key, place, settings.maxTentative(), observed), observed);
    }
  }

  /** Calls under an id given from outside, such as one derived from a task's, in no order. */
  public void call(Request request, CallId id, long floor, Consumer<Answer> listener) {
    callAs(request, id, floor, null, Interest.BOTH, listener);
  }

  /** The same for a task that an earlier call may have started, which its host is told. */
  public void repeatTask(Request request, CallId id, long floor, Consumer<Answer> listener) {
    ActorId actor = actorOf(request);
    if (admits(actor, request, listener)) {
      PendingCall repeat = new PendingCall(actor, request, id, floor, listener);
      repeat.calledBefore = true;
      courier.open(repeat);
    }
  }

  /**
   * Gives exactly one answer within the deadline, and tracks nothing beyond it. An update that is
   * left tentative has a named id, so its receipt alone is enough to learn its result.
   *
   * @param awaitVerdict holds a tentative answer back until the deadline, in the hope of a verdict
   */
  public void callOnce(Request request, boolean awaitVerdict, Consumer<Answer> listener) {
    if (request.method().kind() == ActorMethod.Kind.QUERY) {
      query(request, 0, listener);
    } else if (NumberedKey.of(request) instanceof NumberedKey key) {
      callOnce(request, key, awaitVerdict, listener);
    } else if (mayBeTentative(request)) {
      CallId id = CallId.namedOrRandom(request.idempotencyKey(), loop.random());
      callOnce(request, id, awaitVerdict, listener);
    } else {
      call(request, listener);
    }
  }

  /** Gives, in this turn, the tentative answers that are held back from calls made by then. */
  public void stopAwaitingVerdicts(long madeByMs) {
    watched.stopAwaitingVerdicts(madeByMs);
  }

  /** As {@link #callOnce(Request, boolean, Consumer)}, under a named id given from outside. */
  public void callOnce(
      Request request, CallId id, boolean awaitVerdict, Consumer<Answer> listener) {
    callAs(request, id, 0, null, Interest.once(awaitVerdict), listener);
  }

  /** The same, under the id that the request's key spells. */
  public void callOnce(
      Request request, NumberedKey key, boolean awaitVerdict, Consumer<Answer> listener) {
    callAs(request, key, false, null, Interest.once(awaitVerdict), listener);
  }

  /** Gives exactly one answer, which is tentative if the update has no verdict yet. */
  @Override
  public void inquire(String receipt, Consumer<Answer> listener) {
    try {
      PendingReceiptLookup inquiry =
          new PendingReceiptLookup(UpdateReceipt.parse(receipt), listener);
      if (hasRoom(false, listener)) {
        courier.open(inquiry);
      }
    } catch (Malformed e) {
      decline(
          listener,
          new Answer.Invalid(
              Answer.Flaw.MALFORMED, e.getMessage() + "; pass it exactly as it was issued"));
    }
  }

  /** As {@link #inquire}, except that a tentative answer is followed by the verdict. */
  public void follow(String receipt, Consumer<Answer> listener) {
    inquire(
        receipt,
        answer -> {
          if (!(answer instanceof Answer.Tentative it)) {
            listener.accept(answer);
          } else if (hasRoom(true, listener)) {
            watched.follow(UpdateReceipt.parse(receipt), it, listener);
          }
        });
  }

  @Override
  public Runnable watch(Request query, Consumer<Answer> listener) {
    return watch(query, WatchCursor.START, change -> PendingCall.tell(listener, change.answer()));
  }

  @Override
  public Runnable watch(Request query, Duration every, Consumer<Answer> listener) {
    Runnable stop = watch(query, listener);
    if (stop instanceof OpenWatch it) {
      it.restBetweenValues(every.toMillis());
    }
    return stop;
  }

  /**
   * Resumes a watch after a mark. All listeners to one query are given the same object for a
   * change, so that they can share its encoding. They must not throw.
   */
  public Runnable watch(Request query, WatchCursor after, Consumer<CallMessage.Change> listener) {
    Consumer<Answer> ending = answer -> listener.accept(CallMessage.Change.ending(0, answer));
    if (watches.count() >= MOST_WATCHES) {
      decline(ending, TOO_MANY_WATCHES);
    } else if (isSound(actorOf(query), query, ending) && hasRoom(false, ending)) {
      return watches.add(query, after, listener);
    }
    return () -> {};
  }

  /** From here on, asks after receipts and watches no faster than a node allows a player. */
  public void paceUpkeep() {
    courier.questions.limit();
    courier.renewals.limit();
  }

  /** For a gateway: from here on, passes an overloaded actor little more than it finishes. */
  public void boundOverloadedActors() {
    courier.windows.enable();
  }

  /** Why a call that a client makes again must give way to new calls of its actor, or null. */
  public @Nullable Answer refusalOfRetry(Request request) {
    return courier.windows.isEmpty()
        ? null
        : courier.windows.refusalOfRetry(actorOf(request), request, loop.millis());
  }

  /** Bounds the latest values of all watches together. Past that, one whose value grows ends. */
  public void limitWatchedValues(long mostBytes) {
    watches.limitValues(mostBytes);
  }

  @Override
  public String mintKey() {
    return ActorId.mintKey(birthRegion(routes.region(), routes.topology()), loop.random());
  }

  /** The region itself while it is active, and otherwise its heir. */
  public static int birthRegion(int region, Topology topology) {
    Topology.Region it = topology.region(region);
    return it == null || it.standing() == Topology.Standing.ACTIVE
        ? region
        : birthRegion(it.heir(), topology);
  }

  /** Takes a reply or a verdict. Other messages are for hosts, and are ignored. */
  public void receive(CallMessage message) {
    switch (message) {
      case CallMessage.Reply reply -> courier.receive(reply, loop.millis());
      case CallMessage.Replies it -> {
        long nowMs = loop.millis();
        it.replies().forEach(reply -> courier.receive(reply, nowMs));
      }
      case CallMessage.Verdict verdict when numbered.issued(verdict.id()) ->
          numbered.receive(verdict);
      case CallMessage.Verdicts it when pooled.numbers.issued(it.run().first()) ->
          pooled.numbers.receive(it);
      case CallMessage.Verdict verdict -> watched.receive(verdict);
      case CallMessage.Verdicts it when numbered.issued(it.run().first()) -> numbered.receive(it);
      case CallMessage.Verdicts it ->
          it.run()
              .forEach((id, end) -> watched.receive(new CallMessage.Verdict(it.actor(), id, end)));
      case CallMessage.Change change -> watches.receive(change);
      case CallMessage.Renewed renewed -> watches.receive(renewed);
      default -> {}
    }
  }

  /** How many calls await their first answer. */
  public int outstanding() {
    return courier.outstanding();
  }

  /** About how many updates await their verdict. */
  public int tentative() {
    return numbered.tentative() + pooled.numbers.tentative() + watched.count();
  }

  /** Ends all that is open, as refused or in doubt, and refuses whatever comes later. */
  public void close() {
    closed = true;
    courier.abandonAll();
    Answer unknown =
        new Answer.InDoubt("the caller closed before the verdict came; inquire with the receipt");
    numbered.abandonAll(unknown);
    pooled.numbers.abandonAll(unknown);
    watched.abandonAll(unknown);
    watches.endAll(CLOSED);
  }

  private Consumer<Answer> observing(Request request, UpdateStream stream, Consumer<Answer> given) {
    Consumer<Answer> listener =
        request.method().kind() == ActorMethod.Kind.TASK
            ? stream.seen.observingTask(routes.topology(), given)
            : given;
    if (request.method().type().instances() != Instances.MULTI) {
      return listener;
    }
    // A task tells a version too, but has no place in the stream's order.
    Consumer<Answer> noting =
        stream.seen.of(request, routes.topology()).observing(request, listener);
    return mayBeTentative(request) ? stream.observing(request, noting) : noting;
  }

  private void callNumbered(Request request, @Nullable Place place, Consumer<Answer> listener) {
    ActorId actor = actorOf(request);
    if (admits(actor, request, listener)) {
      open(numbered.number(actor, request, place, settings.maxTentative(), listener), listener);
    }
  }

  private void open(@Nullable PendingCall numberedCall, Consumer<Answer> listener) {
    if (numberedCall == null) {
      decline(listener, TOO_MANY);
    } else {
      courier.open(numberedCall);
    }
  }

  private void callAs(
      Request request,
      CallId id,
      long floor,
      @Nullable Place place,
      Interest interest,
      Consumer<Answer> listener) {
    if (prepare(request, id, floor, place, interest, listener) instanceof PendingCall call) {
      courier.open(call);
    }
  }

  private void callAs(
      Request request,
      NumberedKey key,
      boolean fresh,
      @Nullable Place place,
      Interest interest,
      Consumer<Answer> listener) {
    if (prepare(request, key, fresh, place, interest, listener) instanceof PendingRequest call) {
      courier.open(call);
    }
  }

  private void repeatUnpooled(
      Request request, NumberedKey key, Place place, long openedMs, Consumer<Answer> listener) {
    if (prepare(request, key, false, place, Interest.BOTH, listener)
        instanceof PendingRequest call) {
      courier.takeOver(call, openedMs);
    }
  }

  /** Null if the call is declined. */
  private @Nullable PendingRequest prepare(
      Request request,
      NumberedKey key,
      boolean fresh,
      @Nullable Place place,
      Interest interest,
      Consumer<Answer> listener) {
    int region = routes.region();
    if (!fresh && mayBeTentative(request) && region != 0 && region != key.region()) {
      return prepareElsewhere(request, key, listener);
    }
    PendingCall call = prepare(request, key.id(), key.floorOfId(), place, interest, listener);
    if (call != null) {
      call.key = key;
      call.calledBefore = !fresh;
      call.pooling = fresh || !mayBeTentative(request) ? null : key.page();
    }
    return call;
  }

  private @Nullable PendingRequest prepareElsewhere(
      Request request, NumberedKey key, Consumer<Answer> listener) {
    ActorId actor = actorOf(request);
    if (!routes.topology().is(key.region(), Topology.Standing.LEFT)) {
      decline(listener, ForeignKeyRepeat.OTHER_REGION);
      return null;
    }
    return admits(actor, request, listener)
        ? ForeignKeyRepeat.atHeir(actor, request, key, () -> routes.dateMs(loop.millis()), listener)
        : null;
  }

  /** Null if the call is declined. */
  private @Nullable PendingCall prepare(
      Request request,
      CallId id,
      long floor,
      @Nullable Place place,
      Interest interest,
      Consumer<Answer> listener) {
    ActorId actor = actorOf(request);
    if (!admits(actor, request, listener)) {
      return null;
    }
    return mayBeTentative(request)
        ? watched.watching(actor, request, id, floor, place, interest, listener)
        : new PendingCall(actor, request, id, floor, listener);
  }

  private boolean admits(ActorId actor, Request request, Consumer<Answer> listener) {
    if (!isSound(actor, request, listener) || !hasRoom(mayBeTentative(request), listener)) {
      return false;
    }
    if (!courier.windows.isEmpty()
        && courier.windows.admit(actor, request, loop.millis()) instanceof Answer refusal) {
      decline(listener, refusal);
      return false;
    }
    return true;
  }

  private boolean isSound(ActorId actor, Request request, Consumer<Answer> listener) {
    if (TaskKey.isOn(request)) {
      decline(listener, TaskKey.MISUSED);
      return false;
    }
    if (actor.keyBytes() > Limits.KEY_BYTES) {
      decline(listener, tooLarge("the key has", actor.keyBytes(), Limits.KEY_BYTES));
      return false;
    }
    if (request.arguments().length > Limits.ARGUMENT_BYTES) {
      decline(
          listener,
          tooLarge("the arguments have", request.arguments().length, Limits.ARGUMENT_BYTES));
      return false;
    }
    return true;
  }

  private boolean hasRoom(boolean mayBeTentative, Consumer<Answer> listener) {
    if (closed || courier.full() || (mayBeTentative && tentative() >= settings.maxTentative())) {
      decline(listener, closed ? CLOSED : TOO_MANY);
      return false;
    }
    return true;
  }

  private void routesChanged() {
    courier.routesChanged();
    numbered.routesChanged();
    pooled.numbers.routesChanged();
    watched.routesChanged();
    watches.routesChanged();
  }

  private void decline(Consumer<Answer> listener, Answer answer) {
    loop.execute(() -> PendingCall.tell(listener, answer));
  }

  private static Answer tooLarge(String what, int bytes, int limit) {
    return new Answer.Invalid(
        Answer.Flaw.TOO_LARGE, what + " " + bytes + " bytes; use at most " + limit);
  }

  private static ActorId actorOf(Request request) {
    return ActorId.of(request.method().type().id(), request.key());
  }

  static boolean mayBeTentative(Request request) {
    ActorMethod method = request.method();
    return method.mayBeTentative();
  }
}
