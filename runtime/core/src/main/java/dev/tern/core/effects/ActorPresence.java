package dev.tern.core.effects;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.LiveState;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Takes the {@link PresenceReport}s of one actor: it lets newcomers join, and notes who holds each
 * lease.
 */
final class ActorPresence {
  private static final Answer NOT_YET =
      new Answer.Refused(
          Answer.Cause.STORE_UNAVAILABLE,
          "this node cannot run the query's presence yet; try again");

  private record Arrival(CallAttempt attempt, PresenceReport report) {}

  private final Shard shard;
  private final ActorId id;
  private final ActorEffects.Seat seat;
  private final Reminders agenda;
  private final PresenceLeases leases;
  private final OwnLetters own;
  private final Queue<Arrival> arrivals = new ArrayDeque<>(0);

  ActorPresence(
      Shard shard,
      ActorId id,
      ActorEffects.Seat seat,
      Reminders agenda,
      PresenceLeases leases,
      OwnLetters own) {
    this.shard = shard;
    this.id = id;
    this.seat = seat;
    this.agenda = agenda;
    this.leases = leases;
    this.own = own;
  }

  boolean isEmpty() {
    return arrivals.isEmpty();
  }

  void add(CallAttempt attempt) {
    while (!arrivals.isEmpty() && arrivals.element().attempt.answered()) {
      arrivals.remove();
    }
    try {
      arrivals.add(new Arrival(attempt, PresenceReport.of(attempt.call().arguments())));
    } catch (Malformed e) {
      attempt.answer(new Answer.Invalid(Answer.Flaw.MALFORMED, "this is no report of presence"));
    }
  }

  void refuseAll(Answer.Refused refusal) {
    arrivals.forEach(it -> it.attempt.answer(refusal));
    arrivals.clear();
  }

  /** Takes the reports that there is time for. If there were any, the actor must be saved. */
  boolean admit() {
    int taken = 0;
    for (; !arrivals.isEmpty() && own.effects().mayFire(taken == 0); taken++) {
      Arrival next = arrivals.remove();
      // One that has timed out, as while a trade held the actor, may be of a watcher who has gone.
      if (!next.attempt.answered()) {
        next.attempt.answerAfterCommit(admit(next.attempt, next.report));
      }
    }
    return taken > 0;
  }

  private Answer admit(CallAttempt attempt, PresenceReport report) {
    if (!(attempt.method().type().presenceOf(report.query())
        instanceof ActorType.PresenceHooks hooks)) {
      return NOT_YET;
    }
    Send left = new Send(id, hooks.leftId(), report.arguments(), null, attempt.player());
    Reminder lease = leases.findSpelledAs(hooks, left);
    if (lease == null) {
      if (attempt.objectionToEffects() instanceof Answer banned) {
        return banned;
      }
      String name = leases.nameFor(hooks, left);
      lease = agenda.find(name);
      if (lease == null) {
        return report.silentMs() == 0 ? join(hooks, name, left, report.hold()) : noted();
      }
    }
    if (report.silentMs() > 0) {
      leases.release(lease, report.hold(), report.silentMs());
    } else if (lease.phase() == Reminder.Phase.UNJOINED) {
      return NOT_YET;
    } else {
      leases.hold(lease.name(), lease.letter(), report.hold());
    }
    return noted();
  }

  private Answer noted() {
    return new Answer.Confirmed(
        0, new Output(4).writeVarLong(shard.host().cluster().region()).toBytes());
  }

  private Answer join(ActorType.PresenceHooks hooks, String name, Send left, long hold) {
    if (!leases.hasRoomFor(left)) {
      return LiveState.TOO_MANY_EFFECTS;
    }
    Answer joined =
        own.runForCaller(new Send(id, hooks.joinedId(), left.arguments(), null, left.player()));
    if (!(joined instanceof Answer.Confirmed)) {
      return joined == null ? NOT_YET : joined;
    }
    if (!seat.live().ended()) {
      leases.hold(name, left, hold);
    }
    return noted();
  }
}
