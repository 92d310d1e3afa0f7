package dev.tern.core.shard;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallDeadline;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.CallerNames;
import dev.tern.core.call.CallerPeer;
import dev.tern.core.directory.Location;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import dev.tern.core.sight.CallMeters;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StoredState;
import dev.tern.core.state.UpdateOrigin;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a call, from its arrival to its one answer. It may run out of time at any stage,
 * so whatever holds it checks {@link #answered} before acting on it.
 */
public final class CallAttempt implements Runnable, UpdateOrigin {
  /** The {@link #place} of a call that is no part of a backlog. */
  public static final int NO_PLACE = 0;

  private static final int OVERHEAD_BYTES = 300;
  private static final int LARGE_RESULT_BYTES = 1024;

  private static final Answer MAY_BE_PROMOTED =
      new Answer.InDoubt(
          "this region cannot reach its standby, which may have taken over; ask again");

  private CallMessage.Call call;
  private final ActorMethod method;
  private final Peer from;

  /** For a call that another region forwarded, the envelope that it came in. */
  private final @Nullable ShardEnvelope forwardedIn;

  /** Where the answer goes: to the caller, or to the replies of its run. */
  private Peer answerTo;

  /** The next call of its run, for as long as this one stands for all that follow. */
  private @Nullable CallAttempt follower;

  /** Whose task this call repeats, once that is known. */
  private @Nullable String firstCaller;

  private @Nullable Shard shard;
  private @Nullable Answer staged;
  private CallMeters.@Nullable Probe probe;
  private int place = NO_PLACE;
  private boolean behindGate;
  private boolean mustSurvive;
  private boolean stripped;
  private boolean exposed;
  private boolean exposedForGood;

  @Nullable OpenAttempts list;
  @Nullable CallAttempt older;
  @Nullable CallAttempt newer;
  long deadlineMs;

  /** When its caller gives up, by the loop's clock. */
  long wantedUntilMs = Long.MAX_VALUE;

  /** What it has taken from the budget of its list. */
  int heldBytes;

  public CallAttempt(
      CallMessage.Call call, ActorMethod method, Peer from, @Nullable ShardEnvelope forwardedIn) {
    this.call = call;
    this.method = method;
    this.from = from;
    this.answerTo = from;
    this.forwardedIn = forwardedIn;
  }

  /**
   * An attempt at another call in the same epoch, or null if this one has been answered. Its answer
   * does not wait at the gate, so whoever takes it must hold there all that comes of it.
   */
  public @Nullable CallAttempt nested(
      CallMessage.Call other, ActorMethod ofOther, Consumer<Answer> listener) {
    if (list == null || shard == null) {
      return null;
    }
    Peer taker =
        reply -> {
          listener.accept(((CallMessage.Reply) reply).answer());
          return true;
        };
    CallAttempt nested = new CallAttempt(other, ofOther, taker, null);
    nested.behindGate = true;
    nested.enter(shard);
    list.open(nested, shard.host().loop().millis());
    return nested;
  }

  /**
   * Makes this a call of a run. The first stands for them all at each gate on the way to their
   * copy, so that they wait together, and a refusal of it refuses the rest.
   */
  public void joinRun(RunReplies replies, @Nullable CallAttempt previous) {
    answerTo = replies;
    if (previous != null) {
      previous.follower = this;
    }
  }

  public @Nullable CallAttempt follower() {
    return follower;
  }

  /** Leaves this call on its own, and returns the one that now stands for the rest of its run. */
  public @Nullable CallAttempt leaveRun() {
    CallAttempt rest = follower;
    follower = null;
    return rest;
  }

  public CallMessage.Call call() {
    return call;
  }

  public ActorMethod method() {
    return method;
  }

  /** Where the call stands in the backlog of a takeover, if its actor has to be loaded. */
  public int place() {
    return place;
  }

  public void queueAt(int placeInBacklog) {
    place = placeInBacklog;
  }

  public Peer from() {
    return from;
  }

  /** Whom the call is held against, if its run has to be stopped. */
  public String caller() {
    if (firstCaller != null) {
      return firstCaller;
    }
    // A client's own word on that counts for nothing.
    if (from instanceof CallerPeer client) {
      return client.callerOf(call);
    }
    return call.caller().isEmpty() ? CallerNames.UNNAMED : call.caller();
  }

  /** Makes this repeat the call with which its task began, whatever it has brought itself. */
  public void continueTask(byte[] arguments, String caller) {
    call = call.withArguments(arguments);
    firstCaller = caller;
  }

  @Override
  public String player() {
    String caller = caller();
    return CallerNames.isPlayer(caller) ? caller : "";
  }

  @Override
  public @Nullable Answer objectionToEffects() {
    return Objects.requireNonNull(shard).host().bans().objectionToEffects(this);
  }

  /** Whether it is an update whose letters, if it has any, will be sent when it is ordered. */
  public boolean mayHaveSequencerSend() {
    return method.kind() == ActorMethod.Kind.UPDATE
        && method.type().instances() == Instances.MULTI
        && method.type().hasEffects(call.method());
  }

  /** The update as a copy journals it. Only one that may send bears its player's name. */
  public RecordedUpdate toJournal(long wallMs) {
    RecordedUpdate update = RecordedUpdate.of(call, wallMs);
    return mayHaveSequencerSend() ? update.by(player()) : update;
  }

  public boolean isQuery() {
    return method.kind() == ActorMethod.Kind.QUERY;
  }

  public boolean forwarded() {
    return forwardedIn != null;
  }

  /** Where the region that forwarded the call believes its actor to be. */
  public Location believed() {
    return forwardedIn != null && forwardedIn.body() instanceof ShardMessage.Forward it
        ? it.believed()
        : Location.UNKNOWN;
  }

  /** Has the answer reported to a probe, if there is one. */
  public void report(CallMeters.@Nullable Probe to) {
    probe = to;
  }

  public boolean answered() {
    return list == null;
  }

  /** When it runs out of time, by the loop's clock. */
  public long deadlineMs() {
    return deadlineMs;
  }

  /** When it runs out of time, or its caller gives up if that is sooner. */
  public long wantedUntilMs() {
    return Math.min(deadlineMs, wantedUntilMs);
  }

  /** Ends the attempt because its caller has gone, unless it has begun. */
  void abandon() {
    if (!exposed && staged == null && !answered()) {
      answer(CallDeadline.PASSED);
    }
  }

  /** Ties the attempt to an epoch, with whose end it is cut short. */
  public void enter(Shard owner) {
    for (CallAttempt it = this; it != null; it = it.follower) {
      it.shard = owner;
    }
  }

  /** From here on the call may take effect, so cutting it short leaves it in doubt. */
  public void expose() {
    exposed = !isQuery();
  }

  /** The call went somewhere that will never say whether it ran, so nothing can shelter it. */
  public void exposeForGood() {
    exposedForGood = exposed;
  }

  /** Takes back {@link #expose}: the region that the call went to says that it did not run. */
  public void shelter() {
    exposed = exposedForGood;
  }

  /** Says whether its outcome waits until that would survive the destruction of this region. */
  public void mustSurvive(boolean waits) {
    mustSurvive = waits;
  }

  public void refuse(Answer.Cause cause, String reason) {
    answer(new Answer.Refused(cause, reason));
  }

  /** Answers at once. Only what depends on no commit may leave this way. */
  public void answer(Answer answer) {
    answer(
        switch (answer) {
          case Answer.Refused it when exposed -> new Answer.InDoubt(it.reason());
          case Answer.Invalid it when exposedForGood && AnswerCodec.turnedAway(it) ->
              new Answer.InDoubt(it.reason());
          default -> answer;
        },
        0);
  }

  /** As {@link #answer(Answer)}, for a tentative update, whose receipt bears the time of issue. */
  public void answer(Answer answer, long issuedAtS) {
    if (mustSurvive && isOutcome(answer)) {
      answerOnceSurviving(answer);
    } else if (isWithheld(answer)) {
      answer(MAY_BE_PROMOTED, 0);
    } else if (close(answer)) {
      send(reply(call.ticket(), answer, issuedAtS, forwardedIn), answer);
    }
    for (CallAttempt next = leaveRun(); next != null; ) {
      Check.that(
          AnswerCodec.basisOf(answer) == null,
          "one call's result was given to the rest of its run");
      CallAttempt rest = next.leaveRun();
      next.answer(answer, issuedAtS);
      next = rest;
    }
  }

  private static boolean isOutcome(Answer answer) {
    return answer instanceof Answer.Confirmed || answer instanceof Answer.Rejected;
  }

  /** Any other actor's outcome has just passed the store, at a shard that is trusted. */
  private boolean isWithheld(Answer answer) {
    return shard != null
        && isOutcome(answer)
        && method.type().instances() == Instances.MULTI
        && !isQuery()
        && shard.exit().mayBeFenced();
  }

  private void answerOnceSurviving(Answer answer) {
    mustSurvive = false;
    expose();
    Objects.requireNonNull(shard).exit().whenSurvives(this, () -> answer(answer, 0));
  }

  /**
   * A client abroad is told of a single-instance actor as soon as one here would be. An actor
   * abroad would save the answer, and a confirmed order is never taken back from another region.
   */
  private void send(Message reply, Answer answer) {
    if (reply instanceof ShardEnvelope envelope
        && shard != null
        && !(answer instanceof Answer.Refused || answer instanceof Answer.InDoubt)
        && (CallMessage.isOfActor(call.ticket()) || method.type().instances() == Instances.MULTI)) {
      shard.host().links().sendAbroad(answerTo, envelope);
    } else {
      answerTo.send(reply);
    }
  }

  /** Answers through the shard's output gate. */
  public void answerAfterCommit(Answer answer) {
    if (stage(answer)) {
      Objects.requireNonNull(shard).afterCommit(this);
    }
  }

  /** Answers after a fence check alone. All that the answer shows must be durable already. */
  public void answerAfterCheck(Answer answer) {
    if (stage(answer)) {
      Objects.requireNonNull(shard).afterCheck(this);
    }
  }

  /** Keeps an answer for when a gate opens, or else answers now and returns false. */
  private boolean stage(Answer answer) {
    if (behindGate) {
      answer(answer);
      return false;
    }
    if (list != null) {
      int bytes = AnswerCodec.payloadBytes(answer);
      // Calls are let in before their results are known. A query can still be taken back.
      if (bytes >= LARGE_RESULT_BYTES && isQuery() && list.full()) {
        refuse(Answer.Cause.OVERLOADED, "this host holds too many large results; slow down");
        return false;
      }
      list.hold(this, bytes);
    }
    staged = answer;
    return true;
  }

  /**
   * Lets go of the call's arguments and its own copy of the key, since the update has run and only
   * its answer waits. So a burst of such answers takes little room.
   */
  public void keepOnly(Answer answer, ActorId sameActor) {
    if (list == null) {
      return;
    }
    call =
        new CallMessage.Call(
            call.ticket(),
            sameActor,
            call.method(),
            call.id(),
            call.floor(),
            call.view(),
            call.ifVersion(),
            call.moveHere(),
            StoredState.NO_BYTES,
            call.trace(),
            call.region(),
            call.position(),
            call.repeated(),
            call.era(),
            call.caller(),
            call.bornMs(),
            call.resultMark(),
            call.pooling());
    stripped = true;
    staged = answer;
    list.hold(this, weightBytes() - heldBytes);
  }

  /**
   * Tells the region that forwarded the call to try elsewhere.
   *
   * @param moving whether the actor is on its way there from here, which a promotion could undo
   */
  public void redirect(Location location, boolean moving) {
    ShardEnvelope in = Objects.requireNonNull(forwardedIn);
    Shard owner = Objects.requireNonNull(shard);
    if (!close(null)) {
      return;
    }
    ShardMessage hint = new ShardMessage.Redirect(call.ticket(), location);
    if (!moving && owner.exit().fenceIsShippedLate()) {
      from.send(new ShardEnvelope(in.to(), in.from(), in.shard(), hint));
      return;
    }
    boolean waits = moving || !owner.exit().mayLeaveAtOnce();
    ShardEnvelope redirect =
        new ShardEnvelope(
            in.to(),
            in.from(),
            in.shard(),
            waits ? owner.witnesses().postmark() : owner.exit().stampAtOnce(),
            hint);
    if (waits) {
      owner.host().standby().gate().send(from, redirect);
    } else {
      from.send(redirect);
    }
  }

  /** The message that carries an answer back the way its call came. */
  public static Message reply(
      long ticket, Answer answer, long issuedAtS, @Nullable ShardEnvelope forwardedIn) {
    return forwardedIn == null
        ? new CallMessage.Reply(ticket, answer, issuedAtS)
        : new ShardEnvelope(
            forwardedIn.to(),
            forwardedIn.from(),
            forwardedIn.shard(),
            new ShardMessage.Returned(ticket, answer));
  }

  /** The gate has opened. */
  @Override
  public void run() {
    answer(Objects.requireNonNull(staged));
  }

  boolean orphaned() {
    return shard != null && shard.closed();
  }

  int weightBytes() {
    return OVERHEAD_BYTES
        + (stripped ? call.caller().length() : call.weightBytes())
        + (staged == null ? 0 : AnswerCodec.payloadBytes(staged));
  }

  private boolean close(@Nullable Answer answer) {
    OpenAttempts open = list;
    if (open == null) {
      return false;
    }
    list = null;
    open.close(this, answer);
    if (probe != null) {
      probe.end(answer);
    }
    return true;
  }
}
