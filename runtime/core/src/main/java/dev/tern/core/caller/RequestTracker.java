package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Answer.Cause;
import dev.tern.api.spi.Answer.Refused;
import dev.tern.core.Limits;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallDeadline;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.ClientUpkeep;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Carries each exchange to its shard's owner until it has an answer or its deadline passes. One
 * timer serves them all, and runs only while some are open.
 */
final class RequestTracker {
  private static final long TICK_MS = 25;
  private static final long SILENCE_MS = 250;
  private static final long DOUBT_EVERY_MS = 100;
  private static final long MAX_REROUTE_PAUSE_MS = 200;
  private static final long CATCH_UP_POLL_MS = 50;
  private static final int ATTEMPT_BITS = 12;
  private static final int CALLS_PER_RETRY = 10;
  private static final int MAX_RETRY_CREDIT = 100 * CALLS_PER_RETRY;

  /** An outage's backlog is sent in slices, so that new calls and answers get their turns. */
  private static final int ATTEMPTS_A_SLICE = 1024;

  private static final Refused NO_OWNER =
      new Refused(
          Cause.NOT_OWNER, "no host in this region could be reached for the actor; try again");
  private static final Refused TIMED_OUT =
      new Refused(Cause.TIMED_OUT, "the actor's host did not answer in time; try again");

  /** The way to one host. */
  static final class Link {
    final Address address;
    final Peer peer;
    final SentAttempts inFlight = new SentAttempts();
    int lastShard;

    /** When to suspect the route, unless the host is heard first. */
    long doubtAtMs;

    Link(Address address, Peer peer) {
      this.address = address;
      this.peer = peer;
    }
  }

  private static final int QUESTIONS_AT_ONCE = 50;

  /** All the watches that a player may have on one loop. */
  private static final int RENEWALS_AT_ONCE = 2048;

  final UpkeepPacer questions;
  final UpkeepPacer renewals;
  final ActorWindows windows = new ActorWindows();

  private final Loop loop;
  private final Network network;
  private final Routes routes;
  private final CallerSettings settings;
  private final boolean forActors;
  private final Map<Address, Link> links = new LinkedHashMap<>();
  private final @Nullable Link[] linkOfShard = new Link[Limits.SHARDS];

  /** By serial, and so oldest first, but for those that {@link #takeOver}. */
  private final Long2ObjectLinkedOpenHashMap<PendingRequest> open =
      new Long2ObjectLinkedOpenHashMap<>();

  private final RetryQueue waiting = new RetryQueue();

  /** Those that were open when the routes last changed, and may have a new owner. */
  private Iterator<PendingRequest> unchecked = Collections.emptyIterator();

  private final SendOrder order = new SendOrder();
  private final OpenRuns runs;
  private long lastSerial;
  private int retryCredit = MAX_RETRY_CREDIT;
  private boolean ticking;
  private boolean sliceScheduled;
  private boolean abandoned;

  RequestTracker(
      Loop loop, Network network, Routes routes, CallerSettings settings, boolean forActors) {
    this.forActors = forActors;
    this.loop = loop;
    this.network = network;
    this.routes = routes;
    this.settings = settings;
    this.runs = new OpenRuns(loop, this::takeBack);
    this.questions = new UpkeepPacer(loop, ClientUpkeep.QUESTIONS, QUESTIONS_AT_ONCE);
    this.renewals = new UpkeepPacer(loop, ClientUpkeep.RENEWALS, RENEWALS_AT_ONCE);
  }

  int outstanding() {
    return open.size();
  }

  boolean full() {
    return open.size() >= settings.maxOutstanding();
  }

  /** Starts an exchange. Its answer comes in a later turn. */
  void open(PendingRequest exchange) {
    long nanos = loop.nanos();
    open(exchange, toMs(nanos), nanos);
  }

  /**
   * Starts an exchange that takes over from one which was opened earlier, and keeps that one's
   * deadline. It is not in its turn among the open ones, so it has a timer of its own.
   */
  void takeOver(PendingRequest exchange, long openedMs) {
    long nanos = loop.nanos();
    open(exchange, openedMs, nanos);
    loop.scheduleMs(
        Math.max(0, openedMs + settings.deadlineMs() - toMs(nanos)), () -> giveUp(exchange));
  }

  private void open(PendingRequest exchange, long openedMs, long nanos) {
    exchange.serial = ++lastSerial;
    exchange.openedMs = openedMs;
    if (exchange.writes() && exchange.request != null) {
      exchange.bornMs =
          exchange.request.bornMs() != 0
              ? exchange.request.bornMs()
              : routes.dateMs(exchange.openedMs);
      exchange.openedWallMs = exchange.bornMs == 0 ? loop.wallMs() : 0;
    }
    open.put(exchange.serial, exchange);
    order.join(exchange);
    retryCredit = Math.min(MAX_RETRY_CREDIT, retryCredit + 1);
    attempt(exchange, nanos);
    if (!ticking) {
      ticking = true;
      loop.scheduleMs(TICK_MS, this::tick);
    }
  }

  /** Ends an exchange with an answer, which may have come by another way. */
  void finish(PendingRequest exchange, Answer answer, long issuedAtS) {
    if (!exchange.closed) {
      land(exchange, answer);
      exchange.closed = true;
      open.remove(exchange.serial);
      windows.ended(exchange, answer);
      if (order.leave(exchange) instanceof PendingRequest next) {
        attempt(next, loop.nanos());
      }
      exchange.answered(answer, issuedAtS);
    }
  }

  /** Ends every open exchange as if its deadline had passed, and makes no attempt after that. */
  void abandonAll() {
    abandoned = true;
    new ArrayList<>(open.values()).forEach(this::giveUp);
  }

  /** Sends a message that has no reply, and returns to whom, if anyone owns the shard. */
  @Nullable Address post(int shard, CallMessage message) {
    Link link = route(shard);
    if (link == null || !link.peer.send(message)) {
      routes.doubt(shard);
    }
    return link == null ? null : link.address;
  }

  /** As {@link #post}, but returns null unless the message left. */
  @Nullable Address send(int shard, CallMessage message) {
    Link link = route(shard);
    if (link != null && link.peer.send(message)) {
      return link.address;
    }
    routes.doubt(shard);
    return null;
  }

  void receive(CallMessage.Reply reply, long nowMs) {
    PendingRequest exchange = open.get(reply.ticket() >>> ATTEMPT_BITS);
    if (exchange == null) {
      return;
    }
    boolean current = exchange.inFlight && reply.ticket() == ticket(exchange);
    Answer answer = reply.answer();
    if (current && exchange.link != null) {
      exchange.link.doubtAtMs = nowMs + SILENCE_MS;
      if (answer instanceof Answer.Tentative || answer instanceof Answer.Confirmed) {
        order.served(exchange.actor.shard(), exchange.link);
      }
    }
    if (reply.ticket() != ticket(exchange)
        && answer instanceof Answer.Tentative
        && exchange.writes()) {
      // Its host may have died with it, and the attempt sent since be accepted in another place.
      return;
    }
    if (exchange.doubtful && exchange.writes() && AnswerCodec.turnedAway(answer)) {
      // This attempt was turned away at the door, which says nothing of the one before it.
      finish(exchange, AnswerCodec.UNANSWERED, 0);
    } else if (exchange instanceof MonotonicQuery query
        && query.passesOver(answer, current, nowMs - exchange.openedMs)) {
      if (current) {
        land(exchange, answer);
        waiting.add(exchange, loop.millis() + CATCH_UP_POLL_MS);
      }
    } else if (!(answer instanceof Refused || answer instanceof Answer.InDoubt)
        || answer.equals(CallDates.TOO_OLD)) {
      // What an earlier attempt learned is as good: it was learned after the call began.
      finish(exchange, answer, reply.issuedAtS());
    } else if (current) {
      land(exchange, answer);
      if (answer instanceof Refused refused) {
        refused(exchange, refused);
      } else {
        exchange.doubtful = true;
        exchange.doubt = answer;
        retry(exchange);
      }
    }
  }

  /** Sends at once whatever has a new owner, even if the old one may yet answer. */
  void routesChanged() {
    unchecked = new ArrayList<>(open.values()).iterator();
    resume();
  }

  void disconnected(Address address) {
    Link link = links.get(address);
    if (link != null) {
      order.doubt(link);
    }
    if (link == null || link.inFlight.isEmpty()) {
      return;
    }
    routes.doubt(link.lastShard);
    while (link.inFlight.oldest() instanceof PendingRequest exchange) {
      land(exchange, null);
      reroute(exchange);
    }
    resume();
  }

  /**
   * Sends an exchange if its turn has come, and then a slice of those that were held behind it.
   * Returns how many left.
   */
  private int attempt(PendingRequest first, long nanos) {
    int sent = 0;
    for (PendingRequest next = first; next != null && !next.inFlight; next = order.release(next)) {
      if (sent == ATTEMPTS_A_SLICE) {
        waiting.add(next, toMs(nanos));
        scheduleSlice();
        break;
      }
      if (!dispatch(next, nanos)) {
        break;
      }
      sent++;
    }
    return sent;
  }

  /** Returns whether the exchange left. */
  private boolean dispatch(PendingRequest exchange, long nanos) {
    if (abandoned || toMs(nanos) - exchange.openedMs >= settings.deadlineMs()) {
      // The next tick ends it.
      return false;
    }
    int shard = exchange.actor.shard();
    Link link = route(shard);
    int region = exchange.regionFor(routes.region());
    runs.makeWayFor(exchange, link, region);
    if (order.holds(exchange, link)) {
      return false;
    }
    exchange.link = link;
    exchange.attempts++;
    exchange.era = exchange.isTask() ? routes.topology().era() : 0;
    exchange.region = region;
    // An actor repeats its calls until they are answered, so one that comes late is still of use.
    exchange.deadline =
        exchange.misjudged || forActors
            ? CallDeadline.NONE
            : CallDeadline.of(toMs(nanos), exchange.openedMs + settings.deadlineMs() - toMs(nanos));
    if (link == null || !isDated(exchange, toMs(nanos)) || !sendOrGather(exchange, link)) {
      couldNotSend(exchange);
      return false;
    }
    if (exchange instanceof PendingReceiptLookup && exchange.attempts > 1) {
      questions.charge();
    }
    exchange.inFlight = true;
    exchange.sentNanos = nanos;
    link.lastShard = shard;
    if (link.inFlight.isEmpty()) {
      link.doubtAtMs = toMs(nanos) + SILENCE_MS;
    }
    link.inFlight.add(exchange);
    return true;
  }

  private boolean sendOrGather(PendingRequest exchange, Link link) {
    CallMessage message = exchange.message(ticket(exchange));
    if (OpenRuns.suits(exchange) && message instanceof CallMessage.Call call) {
      runs.add(call, link);
      return true;
    }
    return link.peer.send(message);
  }

  /** Ends an attempt whose run never left, and which therefore casts no doubt. */
  private void takeBack(CallMessage.Call call) {
    if (open.get(call.ticket() >>> ATTEMPT_BITS) instanceof PendingRequest exchange
        && exchange.inFlight
        && call.ticket() == ticket(exchange)
        && exchange.link instanceof Link link) {
      exchange.inFlight = false;
      link.inFlight.remove(exchange);
      couldNotSend(exchange);
    }
  }

  private void couldNotSend(PendingRequest exchange) {
    exchange.refusal = NO_OWNER;
    exchange.reroutes = Math.max(exchange.reroutes, 1);
    routes.doubt(exchange.actor.shard());
    reroute(exchange);
  }

  /** Dates a write that was opened before the region's time was known, if it is known now. */
  private boolean isDated(PendingRequest exchange, long nowMs) {
    if (exchange.bornMs != 0 || !exchange.writes()) {
      return true;
    }
    long dateMs = routes.dateMs(nowMs);
    if (dateMs != 0) {
      // The monotonic clock stops while a machine is suspended.
      long ageMs = Math.max(nowMs - exchange.openedMs, loop.wallMs() - exchange.openedWallMs);
      exchange.bornMs = Math.max(1, dateMs - ageMs);
    }
    return dateMs != 0;
  }

  /** Ends the attempt in flight, if there is one. With no answer, it may have been applied. */
  private void land(PendingRequest exchange, @Nullable Answer answer) {
    Link link = exchange.link;
    if (!exchange.inFlight || link == null) {
      return;
    }
    exchange.inFlight = false;
    link.inFlight.remove(exchange);
    if (answer == null) {
      exchange.doubtful = true;
      exchange.refusal = TIMED_OUT;
    }
    if (settings.observer() != AttemptObserver.NONE && exchange.request != null) {
      long latencyNanos = loop.nanos() - exchange.sentNanos;
      try {
        settings.observer().ended(exchange.request, link.address, latencyNanos, answer);
      } catch (Throwable e) {
        PendingCall.survive("The observer of attempts", e);
      }
    }
  }

  private void refused(PendingRequest exchange, Refused refusal) {
    exchange.refusal = refusal;
    if (refusal.cause() == Cause.NOT_OWNER) {
      routes.doubt(exchange.actor.shard());
      reroute(exchange);
    } else if (refusal.equals(CallDeadline.PASSED) && !exchange.misjudged) {
      exchange.misjudged = true;
      waiting.add(exchange, loop.millis());
    } else if (refusal.cause() == Cause.OVERLOADED
        && windows.boundsAfter(refusal, exchange, loop.millis())) {
      giveUp(exchange);
    } else if (tooLateToRepeat(exchange)) {
      giveUp(exchange);
    } else if (refusal.cause() == Cause.OVERLOADED
        && !exchange.doubtful
        && order.passed(exchange)) {
      // A retry could only be rejected, and would hold up a busy stream meanwhile.
      giveUp(exchange);
    } else if (refusal.cause() != Cause.OVERLOADED || !settings.retries().budgeted()) {
      retry(exchange);
    } else if (retryCredit >= CALLS_PER_RETRY) {
      retryCredit -= CALLS_PER_RETRY;
      retry(exchange);
    } else {
      giveUp(exchange);
    }
  }

  /** An attempt that the deadline cuts short would turn a plain refusal into a doubt. */
  private boolean tooLateToRepeat(PendingRequest exchange) {
    long nanos = loop.nanos();
    long leftMs = exchange.openedMs + settings.deadlineMs() - toMs(nanos);
    return leftMs < toMs(nanos - exchange.sentNanos);
  }

  /** Waits for a better route, but tries the old one now and then: its host may have restarted. */
  private void reroute(PendingRequest exchange) {
    order.doubt(exchange.actor.shard());
    int turn = Math.min(exchange.reroutes++, 8);
    long pauseMs = Math.min(MAX_REROUTE_PAUSE_MS, ((1L << turn) - 1) * TICK_MS);
    waiting.add(exchange, loop.millis() + pauseMs);
  }

  private void retry(PendingRequest exchange) {
    CallerSettings.Retries retries = settings.retries();
    long pauseMs =
        retries.jitter()
            ? loop.random().nextLong((retries.backoffMs() << exchange.retries) + 1)
            : retries.backoffMs();
    long dueMs = loop.millis() + pauseMs;
    if (++exchange.retries > retries.count()
        || dueMs >= exchange.openedMs + settings.deadlineMs()) {
      giveUp(exchange);
    } else {
      waiting.add(exchange, dueMs);
    }
  }

  private void giveUp(PendingRequest exchange) {
    land(exchange, null);
    Answer refusal = exchange.refusal == null ? TIMED_OUT : exchange.refusal;
    Answer doubt = exchange.explainedDoubt() instanceof Answer why ? why : AnswerCodec.UNANSWERED;
    finish(exchange, exchange.writes() && exchange.doubtful ? doubt : refusal, 0);
  }

  private void tick() {
    try {
      long nanos = loop.nanos();
      expire(nanos);
      resume();
      doubtSilentLinks(toMs(nanos));
    } finally {
      // Whatever was thrown, the other calls keep their deadlines.
      ticking = !open.isEmpty();
      if (ticking) {
        loop.scheduleMs(TICK_MS, this::tick);
      } else {
        waiting.clear();
      }
    }
  }

  private void doubtSilentLinks(long nowMs) {
    for (Link link : links.values()) {
      if (!link.inFlight.isEmpty() && nowMs >= link.doubtAtMs) {
        link.doubtAtMs = nowMs + DOUBT_EVERY_MS;
        routes.doubt(link.lastShard);
      }
    }
  }

  private void expire(long nanos) {
    while (!open.isEmpty()) {
      PendingRequest oldest = open.get(open.firstLongKey());
      if (toMs(nanos) - oldest.openedMs < settings.deadlineMs()) {
        break;
      }
      giveUp(oldest);
    }
    // An answer's listener may make a call, and so add a link.
    for (Link link : List.copyOf(links.values())) {
      while (link.inFlight.oldest() instanceof PendingRequest exchange
          && toMs(nanos - exchange.sentNanos) >= settings.retries().timeoutMs()) {
        land(exchange, null);
        retry(exchange);
      }
    }
  }

  /** Makes a slice of the attempts that are due, first those that have a new owner. */
  private void resume() {
    long nanos = loop.nanos();
    for (int made = 0; made < ATTEMPTS_A_SLICE; ) {
      if (unchecked.hasNext()) {
        made += Math.max(1, followRoute(unchecked.next(), nanos));
      } else if (waiting.poll(toMs(nanos)) instanceof PendingRequest due) {
        made += Math.max(1, attempt(due, nanos));
      } else {
        unchecked = Collections.emptyIterator();
        return;
      }
    }
    scheduleSlice();
  }

  private int followRoute(PendingRequest exchange, long nanos) {
    Link link = exchange.closed ? null : route(exchange.actor.shard());
    if (link == null || link == exchange.link) {
      return 0;
    }
    land(exchange, null);
    exchange.reroutes = 0;
    return attempt(exchange, nanos);
  }

  private void scheduleSlice() {
    if (!sliceScheduled) {
      sliceScheduled = true;
      loop.schedule(
          0,
          () -> {
            sliceScheduled = false;
            resume();
          });
    }
  }

  private @Nullable Link route(int shard) {
    Address owner = routes.owner(shard);
    if (owner == null) {
      return null;
    }
    Link link = linkOfShard[shard];
    if (link == null || !link.address.equals(owner)) {
      link = links.computeIfAbsent(owner, address -> new Link(address, network.peer(address)));
      linkOfShard[shard] = link;
      order.doubt(shard);
    }
    return link;
  }

  private long ticket(PendingRequest exchange) {
    int attempt = 2 * exchange.attempts + (forActors ? 1 : 0);
    return exchange.serial << ATTEMPT_BITS | (attempt & ((1 << ATTEMPT_BITS) - 1));
  }

  private static long toMs(long nanos) {
    return Math.floorDiv(nanos, 1_000_000);
  }
}
