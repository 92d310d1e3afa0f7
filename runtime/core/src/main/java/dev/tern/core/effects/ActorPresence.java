package dev.tern.core.effects;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Who is present at one actor. Each has a <i>lease</i>: a reminder of the update that says he has
 * left, which every {@link PresenceReport} puts off. So presence is as durable as the state, and
 * ends even if the watcher's region is never heard from again.
 */
final class ActorPresence {
  private static final String LEASE = Reminder.RESERVED + "present:";

  /** It outlasts one lost renewal of a watch, and so a failover or a page's reload. */
  private static final long LEASE_MS = 2 * CallMessage.Await.RENEW_MS + 2000;

  private static final Answer PRESENT = new Answer.Confirmed(0, StoredState.NO_BYTES);
  private static final Answer NOT_YET =
      new Answer.Refused(
          Answer.Cause.STORE_UNAVAILABLE,
          "this node cannot run the query's presence yet; try again");

  private record Arrival(CallAttempt attempt, PresenceReport report) {}

  private final Shard shard;
  private final ActorId id;
  private final ActorEffects.Seat seat;
  private final Reminders agenda;
  private final OwnLetters own;
  private final Queue<Arrival> arrivals = new ArrayDeque<>(0);

  ActorPresence(Shard shard, ActorId id, ActorEffects.Seat seat, Reminders agenda, OwnLetters own) {
    this.shard = shard;
    this.id = id;
    this.seat = seat;
    this.agenda = agenda;
    this.own = own;
  }

  static boolean isLease(Reminder reminder) {
    return reminder.name().startsWith(LEASE);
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
      next.attempt.answerAfterCommit(admit(next.attempt.method().type(), next.report));
    }
    return taken > 0;
  }

  private Answer admit(ActorType<?> type, PresenceReport report) {
    if (!(type.presenceOf(report.query()) instanceof ActorType.PresenceHooks hooks)) {
      return NOT_YET;
    }
    CallId digest = CallId.digestOf(report.toBytes());
    String name = LEASE + Long.toHexString(digest.client()) + Long.toHexString(digest.sequence());
    if (agenda.find(name) == null) {
      if (agenda.weightBytes() + report.arguments().length > ActorEffects.ROOM_BYTES / 2) {
        return LiveState.TOO_MANY_EFFECTS;
      }
      Answer joined = own.runForCaller(new Send(id, hooks.joinedId(), report.arguments(), null));
      if (!(joined instanceof Answer.Confirmed)) {
        return joined == null ? NOT_YET : joined;
      }
    }
    if (!seat.live().deleted()) {
      long dueMs = shard.site().regionClock().nowMs() + LEASE_MS;
      agenda.add(new Reminder(name, dueMs, new Send(id, hooks.leftId(), report.arguments(), null)));
      agenda.keepAlarm();
    }
    return PRESENT;
  }
}
