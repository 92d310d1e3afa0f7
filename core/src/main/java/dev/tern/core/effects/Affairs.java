package dev.tern.core.effects;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.activation.Activation;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Effect;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.Update;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * One actor's letters, reminders and timers, in the region that owns it. An actor that has never
 * had any has no such object, and no byte of it in its header.
 *
 * <p>Whatever comes due is run in {@link #attend}, when the running state is the saved one, and is
 * saved in that turn. So a letter or reminder is used up in the batch that holds its effect.
 */
public final class Affairs {
  /** The resident actor that affairs belong to. */
  public interface Seat {
    LiveState live();

    /** Drops the running state, so that {@link #live} starts again from the saved one. */
    void revert();

    /** Has {@link #attend} called soon, at a moment when the running state is the saved one. */
    void requestAttention();

    /** Adds the running state and the header to the open batch, and tells any copies. */
    void saveAside(byte[] state);
  }

  /** From here on, callers' updates that would add more are refused. */
  public static final int ROOM_BYTES = 1 << 20;

  /** From here on, other actors' letters wait with their senders, who thus slow down in turn. */
  private static final int BACKED_UP_BYTES = 2 * ROOM_BYTES;

  /** Letters and reminders cannot be asked to come again, so theirs is the larger bound. */
  private static final int UTMOST_BYTES = Limits.STATE_BYTES;

  private static final int FIRINGS_A_TURN = 16;
  private static final int TRY_AGAIN_MS = 5000;

  private record Arrival(Attempt attempt, Delivery delivery) {}

  private record Opened(ActorId from, long number, Update update) {}

  private final Shard shard;
  private final ActorType<?> type;
  private final ActorId id;
  private final Activation activation;
  private final Seat seat;
  private final Mailbag mailbag;
  private final Senders senders = new Senders();
  private final Agenda agenda;
  private final Timers timers;
  private final List<Arrival> arrivals = new ArrayList<>(0);
  private boolean wanted;
  private boolean rung;
  private boolean retired;

  public Affairs(Post post, ActorType<?> type, ActorId id, Activation activation, Seat seat) {
    this.shard = post.shard();
    this.type = type;
    this.id = id;
    this.activation = activation;
    this.seat = seat;
    this.mailbag = new Mailbag(post, id, activation, this::want);
    this.agenda = new Agenda(post.alarms(), id);
    this.timers = new Timers(shard, activation, this::want);
  }

  public void readHeader(Input in) {
    mailbag.read(in);
    senders.read(in);
    agenda.read(in);
  }

  public void writeHeader(Output out) {
    senders.forget(wallMs());
    mailbag.write(out);
    senders.write(out);
    agenda.write(out);
  }

  public long weightBytes() {
    return mailbag.weightBytes() + agenda.weightBytes() + timers.weightBytes();
  }

  /** Takes up what some updates asked for. The header must be saved in the same turn. */
  public void updated(LiveState live) {
    for (Effect effect : live.takeEffects()) {
      switch (effect) {
        case Send letter -> mailbag.add(letter);
        case Reminder reminder -> {
          timers.cancel(reminder.name());
          agenda.add(reminder);
        }
        case Effect.Timer timer -> {
          agenda.cancel(timer.name());
          timers.start(timer);
        }
        case Effect.Cancellation(String name) -> {
          agenda.cancel(name);
          timers.cancel(name);
        }
        case Effect.Deletion _ -> {
          shard.site().stats().add(Stats.Event.ACTOR_DELETED);
          timers.clear();
          agenda.clear();
          agenda.add(Expiry.tidying(wallMs(), id));
        }
      }
    }
    if (type.expiryMs() > 0 && !live.deleted()) {
      agenda.add(Expiry.after(wallMs(), type, id));
    }
    agenda.keepAlarm();
    mailbag.dispatch();
  }

  /** Takes another actor's {@link Delivery}. */
  public void receive(Attempt attempt) {
    try {
      arrivals.add(new Arrival(attempt, Delivery.of(attempt.call().arguments())));
      want();
    } catch (Malformed e) {
      attempt.answer(new Answer.Invalid(Answer.Flaw.MALFORMED, "this is no delivery of letters"));
    }
  }

  /** Returns false if the alarm is not the actor's current one. */
  public boolean ring(long alarmMs) {
    if (!agenda.hasAlarmAt(alarmMs)) {
      return false;
    }
    rung = true;
    want();
    return true;
  }

  /** Whether letters are undelivered, so that {@link #pursue} should be called now and then. */
  public boolean unfinished() {
    return !mailbag.isEmpty();
  }

  public void pursue() {
    mailbag.dispatch();
  }

  /** Sets this shard's marks for an actor that was handed over. Save its header next. */
  public void arrived() {
    agenda.resetAlarm(1);
    mailbag.arrived();
    mailbag.dispatch();
  }

  /** Clears those marks and stops, because the actor is being handed over. Save its header next. */
  public void retire() {
    retired = true;
    refuseArrivals(new Answer.Refused(Answer.Cause.TIMED_OUT, "the actor is moving; try again"));
    timers.clear();
    agenda.clearAlarm();
    mailbag.mark(false);
  }

  /** Runs all that has come due. */
  public void attend() {
    if (!wanted || retired) {
      return;
    }
    wanted = false;
    if (shard.batchFull()) {
      shard.afterCommit(activation.pinned(this::want));
      return;
    }
    boolean unsaved = mailbag.takeReplies() || rung;
    Answer.Refused unreadable =
        rung || timers.anyDue() || !arrivals.isEmpty() ? seat.live().unreadable() : null;
    if (unreadable != null) {
      refuseArrivals(unreadable);
      timers.clear();
    }
    if (rung) {
      fireReminders(unreadable == null ? FIRINGS_A_TURN : 0);
    }
    for (int left = FIRINGS_A_TURN; left > 0 && timers.anyDue() && !shard.batchFull(); left--) {
      shard.site().stats().add(Stats.Event.TIMER_FIRED);
      fire(timers.takeDue());
      unsaved = true;
    }
    if (openLetters() || unsaved) {
      save();
      mailbag.dispatch();
    }
    if (timers.anyDue()) {
      shard.afterCommit(activation.pinned(this::want));
    }
  }

  private void want() {
    if (!wanted && !retired) {
      wanted = true;
      seat.requestAttention();
    }
  }

  /** One at a time, because each may cancel the next. The rest ring again. */
  private void fireReminders(int most) {
    rung = false;
    for (int fired = 0;
        fired < most && !shard.batchFull() && agenda.takeDue(wallMs()) instanceof Reminder due;
        fired++) {
      Reminder current = Expiry.current(due, type);
      if (current != null && current.dueMs() > due.dueMs()) {
        agenda.add(current);
      } else if (current != null) {
        shard.site().stats().add(Stats.Event.REMINDER_FIRED);
        fire(current.letter());
      }
    }
    agenda.resetAlarm(most == 0 ? wallMs() + TRY_AGAIN_MS : 1);
  }

  private void fire(Send letter) {
    if (!letter.to().equals(id)) {
      mailbag.add(letter);
      return;
    }
    CallId seed = CallId.numbered(id.hashCode(), seat.live().version());
    Update update = update(seed, letter.method(), letter.arguments());
    if (run(List.of(update)).getFirst() instanceof Answer.Confirmed) {
      save();
    } else if (letter.method() != Update.DELETE) {
      mailbag.rejected(letter);
    }
  }

  /** Gives each new letter its turn, and returns whether any delivery was admitted. */
  private boolean openLetters() {
    arrivals.removeIf(arrival -> arrival.attempt().answered());
    if (arrivals.isEmpty()) {
      return false;
    }
    senders.forget(wallMs());
    List<Arrival> admitted = new ArrayList<>();
    List<Opened> opened = new ArrayList<>();
    for (Arrival arrival : arrivals) {
      if (hasRoomFor(arrival.delivery())) {
        admitted.add(arrival);
        open(arrival.delivery(), opened);
      } else {
        arrival.attempt().refuse(Answer.Cause.OVERLOADED, "the actor has too much mail; wait");
      }
    }
    arrivals.clear();
    List<Answer> answers = run(opened.stream().map(Opened::update).toList());
    for (int i = 0; i < answers.size(); i++) {
      if (!(answers.get(i) instanceof Answer.Confirmed)) {
        senders.noteRejected(opened.get(i).from(), opened.get(i).number());
      }
    }
    for (Arrival arrival : admitted) {
      Delivery.Acknowledgement answer = senders.acknowledge(arrival.delivery(), wallMs());
      shard.site().stats().add(Stats.Event.DELIVERY_RESTAMPED, Long.signum(answer.restampMs()));
      arrival.attempt().answerAfterCommit(new Answer.Confirmed(0, answer.toBytes()));
    }
    return !admitted.isEmpty();
  }

  private boolean hasRoomFor(Delivery delivery) {
    return delivery.items().isEmpty()
        || delivery.from().equals(id)
        || (mailbag.weightBytes() < BACKED_UP_BYTES && senders.hasRoomFor(delivery));
  }

  private void open(Delivery delivery, List<Opened> opened) {
    List<Delivery.Item> fresh = senders.admit(delivery);
    shard.site().stats().add(Stats.Event.LETTER_REPEATED, delivery.items().size() - fresh.size());
    for (Delivery.Item item : fresh) {
      if (type.method(item.method()) instanceof ActorMethod it
          && it.kind() == ActorMethod.Kind.UPDATE) {
        CallId seed = CallId.numbered(delivery.from().hashCode(), item.number());
        opened.add(
            new Opened(
                delivery.from(), item.number(), update(seed, item.method(), item.arguments())));
      } else {
        senders.noteRejected(delivery.from(), item.number());
      }
    }
  }

  /** Runs updates on the saved state, and leaves a running state that can be saved. */
  private List<Answer> run(List<Update> updates) {
    List<Answer> answers = updates.stream().map(roomyState()::apply).toList();
    if (seat.live().encode() != null) {
      return answers;
    }
    shard.site().stats().add(Stats.Event.STATE_TOO_LARGE);
    seat.revert();
    return updates.stream().map(roomyState()::applyAndEncode).toList();
  }

  private LiveState roomyState() {
    LiveState live = seat.live();
    live.keepEffects(UTMOST_BYTES - weightBytes());
    return live;
  }

  private void save() {
    seat.saveAside(Objects.requireNonNull(seat.live().encode()));
  }

  private void refuseArrivals(Answer.Refused refusal) {
    arrivals.forEach(arrival -> arrival.attempt().answer(refusal));
    arrivals.clear();
  }

  private Update update(CallId seed, int method, byte[] arguments) {
    return new Update(seed, method, Request.ANY_VERSION, wallMs(), arguments, 0, arguments.length);
  }

  private long wallMs() {
    return shard.site().loop().wallMs();
  }
}
