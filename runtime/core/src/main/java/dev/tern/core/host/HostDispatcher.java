package dev.tern.core.host;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TradePart;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.access.AccessPolicy;
import dev.tern.core.access.AuthorizedConnection;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.call.CallDeadline;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.LackOfTime;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.data.StateQuery;
import dev.tern.core.effects.LetterBatch;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Peer;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostContext;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.OpenAttempts;
import dev.tern.core.shard.RegionContact;
import dev.tern.core.shard.RunReplies;
import dev.tern.core.shard.ShardWitnesses;
import dev.tern.core.sight.CallMeters;
import dev.tern.core.state.StateRestore;
import dev.tern.core.state.StoredState;
import dev.tern.core.trade.TradeMessage;
import dev.tern.core.watch.StandingQueries;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Where all that callers and other regions send enters a host. It checks each message, and finds
 * its shard.
 */
final class HostDispatcher {
  private static final long WAITING_CALL_BYTES = 200;

  /** A forwarded call is answered early enough for the answer to cross the slowest link in time. */
  private static final long FORWARDED_PATIENCE_MS = 1100;

  private static final Answer TOO_LARGE =
      new Answer.Invalid(
          Answer.Flaw.TOO_LARGE,
          "a key may have " + Limits.KEY_BYTES + " bytes, and arguments " + Limits.ARGUMENT_BYTES);

  private static final Answer KEY_IS_NOT_TEXT =
      new Answer.Invalid(Answer.Flaw.MALFORMED, "a key must be UTF-8");

  private static final Answer ID_OF_A_TASK =
      new Answer.Invalid(
          Answer.Flaw.FORBIDDEN, "only a task may call under such an id; use an idempotency key");

  private static final long MOST_AHEAD_MS = 3_600_000;

  /** For this cause a caller asks the region anew, and so learns its time. */
  private static final Answer DATED_AHEAD =
      new Answer.Refused(
          Answer.Cause.NOT_OWNER, "the call's date lies ahead of the region's time; make it again");

  private static final String STOPPED =
      "this region has stopped, because its store has gone back in time; see 'tern status'";

  private final HostContext context;
  private final Catalog catalog;
  private final HostedShards slots;
  private final HostCallers caller;
  private final CallMeters meters;
  private final AdmissionQueue intake;
  private final ArrivalOrder arrivals;
  private final CallerClocks clocks = new CallerClocks();
  private final StandingQueries.Desk desk;
  private final OpenAttempts ownAttempts;
  private final OpenAttempts forwardedAttempts;
  private boolean orphansPending;

  HostDispatcher(
      HostContext context,
      Catalog catalog,
      HostedShards slots,
      HostCallers caller,
      CallMeters meters) {
    this.context = context;
    this.catalog = catalog;
    this.slots = slots;
    this.caller = caller;
    this.meters = meters;
    this.intake = new AdmissionQueue(context.loop(), context.stats());
    this.arrivals = new ArrivalOrder(context.loop());
    this.desk =
        new StandingQueries.Desk(context, catalog, this::callForWatch, context.budgets().watched());
    ByteBudget unanswered = context.budgets().unanswered();
    this.ownAttempts =
        new OpenAttempts(context.loop(), context.stats(), CallMessage.REPLY_WITHIN_MS, unanswered);
    this.forwardedAttempts =
        new OpenAttempts(context.loop(), context.stats(), FORWARDED_PATIENCE_MS, unanswered);
  }

  void receive(Peer from, CallMessage message) {
    if (message instanceof CallMessage.Run run) {
      admitRun(from, run.calls());
    } else if (message instanceof CallMessage.Renew renew) {
      desk.leases().renew(from, renew);
    } else if (message instanceof CallMessage.Unwatch unwatch) {
      desk.leases().unwatch(from, unwatch);
    } else if (!(message instanceof CallMessage.Ask ask)) {
      caller.receive(message);
    } else if (tooLarge(ask)) {
      ask.decline(from, TOO_LARGE);
    } else if (!ask.actor().keyIsText()) {
      ask.decline(from, KEY_IS_NOT_TEXT);
    } else {
      pass(from, ask);
    }
  }

  /** One that waits may outlast its watch, so it is counted among the watches meanwhile. */
  private void callForWatch(Peer from, CallMessage.Call call) {
    long bytes = WAITING_CALL_BYTES + call.arguments().length;
    context.budgets().watched().take(bytes);
    intake.makeOwnCall(
        () -> {
          context.budgets().watched().take(-bytes);
          receive(from, call);
        });
  }

  private static boolean tooLarge(CallMessage.Ask ask) {
    int argumentBytes =
        switch (ask) {
          case CallMessage.Call it -> it.arguments().length;
          case CallMessage.Await it -> it.question().arguments().length;
          case CallMessage.Inquiry _, CallMessage.Track _ -> 0;
        };
    return ask.actor().keyBytes() > Limits.KEY_BYTES || argumentBytes > Limits.ARGUMENT_BYTES;
  }

  private void pass(Peer from, CallMessage.Ask ask) {
    switch (ask) {
      case CallMessage.Call call when from instanceof AuthorizedConnection && isOfTask(call) ->
          call.decline(from, ID_OF_A_TASK);
      case CallMessage.Call call -> admit(from, call, methodOf(call), null, OpenShard::call);
      case CallMessage.Inquiry it -> {
        UpdateReceipt receipt = it.receipt();
        CallMessage.Call call =
            new CallMessage.Call(
                it.ticket(),
                receipt.actor(),
                receipt.method(),
                receipt.id(),
                0,
                View.CONFIRMED,
                Request.ANY_VERSION,
                false,
                StoredState.NO_BYTES);
        ActorMethod update = catalog.methodOfReceipt(receipt.actor(), receipt.method());
        admit(
            from, call, update, null, (openShard, attempt) -> openShard.inquire(attempt, receipt));
      }
      case CallMessage.Track track ->
          slots.deliver(track.actor().shard(), openShard -> openShard.track(track, from));
      case CallMessage.Await await -> await(from, await);
    }
  }

  void receive(Peer from, ShardEnvelope envelope) {
    if (envelope.to() != context.cluster().region()
        || context.cluster().topology().lost(envelope.from())) {
      return;
    }
    if (envelope.body() instanceof ShardMessage.AboutLink it) {
      context.links().receive(from, envelope.from(), it);
      return;
    }
    if (envelope.body() instanceof ShardMessage.AboutMarks marks) {
      context.marks().receive(from, envelope.from(), marks);
      return;
    }
    if (envelope.body() instanceof ShardMessage.Offences offences) {
      context.bans().offencesAbroad(offences.packed());
      return;
    }
    if (envelope.body() instanceof ShardMessage.Forward forward) {
      context.stats().add(HostStats.Event.CALL_FROM_ABROAD);
      admit(
          from,
          forward.call(),
          methodOf(forward.call()),
          envelope,
          (openShard, it) -> callFromAbroad(envelope, openShard, it));
      return;
    }
    if (envelope.body() instanceof ShardMessage.Watching watching) {
      slots.deliver(envelope.shard(), it -> it.topics(desk).receive(envelope.from(), watching));
      return;
    }
    // Ordering or patching is cheaper than a call, but grows with what a message carries.
    if (envelope.body() instanceof ShardMessage.Submit submit) {
      slots.at(envelope.shard()).work += submit.batch().length / 256;
    }
    slots.deliver(envelope.shard(), openShard -> pass(envelope, openShard));
  }

  /** It brings a hint of where its actor is, which must not outlive the batch that it rests on. */
  private static void callFromAbroad(
      ShardEnvelope envelope, OpenShard openShard, CallAttempt attempt) {
    if (openShard.shard().witnesses().admits(envelope.from(), envelope.postmark())) {
      RegionContact.noteIfOfTask(
          openShard.shard(), attempt, RegionContact.Kind.UPDATED_HERE, envelope.from());
      openShard.call(attempt);
    } else {
      attempt.refuse(Answer.Cause.NOT_OWNER, "the actor's shard is changing hosts; try again");
    }
  }

  private static void pass(ShardEnvelope envelope, OpenShard openShard) {
    ShardWitnesses witnesses = openShard.shard().witnesses();
    boolean confirms = envelope.body() instanceof ShardMessage.Submit;
    if (witnesses.admits(envelope.from(), envelope.postmark())
        && (!confirms || witnesses.trusted())) {
      openShard.receive(envelope.from(), envelope.body());
    }
  }

  /** Ends, in a later turn, the attempts of any shard that has been closed. */
  void cutOrphansSoon() {
    if (!orphansPending) {
      orphansPending = true;
      context.loop().execute(this::cutOrphans);
    }
  }

  private void cutOrphans() {
    orphansPending = false;
    ownAttempts.cutOrphans();
    forwardedAttempts.cutOrphans();
  }

  private void await(Peer from, CallMessage.Await await) {
    var enter = desk.leases().await(from, await);
    slots.at(await.actor().shard()).enter(it -> enter.accept(it == null ? null : it.topics(desk)));
  }

  private void admit(
      Peer from,
      CallMessage.Call call,
      @Nullable ActorMethod method,
      @Nullable ShardEnvelope forwardedIn,
      BiConsumer<OpenShard, CallAttempt> turn) {
    if (open(from, call, method, forwardedIn, context.loop().millis(), from)
        instanceof CallAttempt attempt) {
      startInTurn(attempt, turn);
    }
  }

  /** One that holds anything but plain updates of a shared actor is taken call by call. */
  private void admitRun(Peer from, List<CallMessage.Call> calls) {
    ActorId actor = calls.getFirst().actor();
    ActorType<?> type = catalog.type(actor.type());
    if (type == null
        || type.instances() != Instances.MULTI
        || !actor.keyIsText()
        || !arePlainUpdates(type, calls)) {
      calls.forEach(call -> receive(from, call));
      return;
    }
    context.stats().add(HostStats.Event.RUN);
    RunReplies replies = new RunReplies(context.loop(), from, calls.size());
    long nowMs = context.loop().millis();
    CallAttempt first = null;
    CallAttempt last = null;
    boolean firstSpared = false;
    for (CallMessage.Call call : calls) {
      if (open(from, call, type.method(call.method()), null, nowMs, replies)
          instanceof CallAttempt attempt) {
        boolean spared = intake.spares(call, from);
        if (first != null && spared != firstSpared) {
          startInTurn(first, OpenShard::call);
          first = null;
          last = null;
        }
        firstSpared = spared;
        attempt.joinRun(replies, last);
        first = first == null ? attempt : first;
        last = attempt;
      }
    }
    if (first != null) {
      startInTurn(first, OpenShard::call);
    }
  }

  private boolean arePlainUpdates(ActorType<?> type, List<CallMessage.Call> calls) {
    for (CallMessage.Call call : calls) {
      if (tooLarge(call)
          || isOfTask(call)
          || !(type.method(call.method()) instanceof ActorMethod it)
          || it.kind() != ActorMethod.Kind.UPDATE) {
        return false;
      }
    }
    return true;
  }

  /** Starts the clock on a call, or else sends its objection and returns null. */
  private @Nullable CallAttempt open(
      Peer from,
      CallMessage.Call call,
      @Nullable ActorMethod method,
      @Nullable ShardEnvelope forwardedIn,
      long nowMs,
      Peer objectTo) {
    context.stats().add(HostStats.Event.CALL);
    long wantedUntilMs =
        forwardedIn == null ? clocks.givesUpAtMs(from, call.deadline(), nowMs) : Long.MAX_VALUE;
    Answer objection = objection(from, call, method, nowMs);
    if (objection == null && wantedUntilMs <= nowMs) {
      context.stats().refused(Answer.Cause.TIMED_OUT);
      objection = CallDeadline.PASSED;
    }
    if (objection != null) {
      objectTo.send(CallAttempt.reply(call.ticket(), objection, 0, forwardedIn));
      return null;
    }
    CallMeters.Probe probe =
        meters.probe(call, Objects.requireNonNull(method), forwardedIn != null);
    CallAttempt attempt =
        new CallAttempt(probe == null ? call : probe.adopt(call), method, from, forwardedIn);
    attempt.report(probe);
    if (slots.at(call.actor().shard()).awaitsBacklog(nowMs)) {
      attempt.queueAt(arrivals.next(from));
    }
    (forwardedIn == null ? ownAttempts : forwardedAttempts).open(attempt, nowMs);
    ownAttempts.wantUntil(attempt, wantedUntilMs, nowMs);
    return attempt;
  }

  private void startInTurn(CallAttempt attempt, BiConsumer<OpenShard, CallAttempt> turn) {
    slots.makeRoom();
    if (intake.hasRoom()) {
      start(attempt, turn);
    } else {
      intake.defer(attempt, () -> start(attempt, turn));
    }
  }

  /** Whether it has an awaited id or a stamp. What that leaves behind only a task would release. */
  private boolean isOfTask(CallMessage.Call call) {
    return call.id().named()
        && (call.id().awaited() || call.floor() != 0)
        && methodOf(call) instanceof ActorMethod method
        && method.kind() != ActorMethod.Kind.QUERY;
  }

  private @Nullable ActorMethod methodOf(CallMessage.Call call) {
    ActorType<?> type = catalog.type(call.actor().type());
    if (type == null) {
      // The answer needs no code, and an actor of another type is locked until it comes.
      return call.method() == LetterBatch.METHOD && TradeMessage.isInquiry(call.arguments())
          ? new LetterBatch.Method(catalog.typeOrStandIn(call.actor().type()))
          : null;
    }
    if (StateRestore.of(type, call.method()) instanceof StateRestore it) {
      return it;
    }
    if (StateQuery.of(type, call.method()) instanceof StateQuery it) {
      return it;
    }
    return switch (call.method()) {
      case LetterBatch.METHOD -> new LetterBatch.Method(type);
      case TradePart.METHOD -> TradePart.methodOf(type);
      default -> type.method(call.method());
    };
  }

  private void start(CallAttempt attempt, BiConsumer<OpenShard, CallAttempt> turn) {
    slots
        .at(attempt.call().actor().shard())
        .enter(
            openShard -> {
              if (openShard == null) {
                attempt.refuse(Answer.Cause.NOT_OWNER, "this host does not own the actor's shard");
              } else if (!attempt.answered()) {
                turn.accept(openShard, attempt);
              }
            });
  }

  private @Nullable Answer objection(
      Peer from, CallMessage.Call call, @Nullable ActorMethod method, long nowMs) {
    if (method == null) {
      return catalog.lacking(call.actor());
    }
    if (method.isInternal() && from instanceof AuthorizedConnection) {
      return AccessPolicy.INTERNAL;
    }
    if (call.lacksIdFor(method)) {
      return CallMessage.Call.TAKEN_FOR_A_QUERY;
    }
    if (Catalog.objectionToResult(method, call.resultMark()) instanceof Answer refusal) {
      return refusal;
    }
    if (!call.id().named()
        && (call.floor() < 0
            || call.floor() > call.id().sequence()
            || call.id().sequence() == Long.MAX_VALUE)) {
      return new Answer.Invalid(
          Answer.Flaw.MALFORMED, "a call's floor must lie between 0 and its own number");
    }
    if (context.cluster().storeTrust().stopped()) {
      context.stats().refused(Answer.Cause.STORE_UNAVAILABLE);
      return new Answer.Refused(Answer.Cause.STORE_UNAVAILABLE, STOPPED);
    }
    // Its outcome would be kept until then.
    if (from instanceof AuthorizedConnection
        && (call.bornMs() < 0 || call.bornMs() > context.cluster().dateMs(nowMs) + MOST_AHEAD_MS)) {
      return DATED_AHEAD;
    }
    if (intake.turnsAway(call, from)) {
      context.stats().refused(Answer.Cause.OVERLOADED);
      return AdmissionQueue.SHED;
    }
    if (ownAttempts.full()) {
      context.stats().refused(Answer.Cause.OVERLOADED);
      return LackOfTime.FOR_CALLS_IN_HAND;
    }
    return null;
  }
}
