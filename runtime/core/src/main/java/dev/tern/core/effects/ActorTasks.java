package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.shard.TaskStorage;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.LiveState;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one actor's tasks keep in its header. A task that only sleeps is a reminder there, which
 * holds its call and its log. So it takes no memory, never expires, and goes where the actor goes.
 */
final class ActorTasks implements TaskStorage.Header {
  private static final String PREFIX = Reminder.RESERVED + "task:";

  /** The header is written at each save, and the other half is for the actor's own letters. */
  private static final int ROOM_BYTES = ActorEffects.ROOM_BYTES / 2;

  private final EffectsContext post;
  private final ActorId id;
  private final ActorEffects.Seat seat;
  private final ActorEffects effects;
  private final Reminders agenda;
  private final OutgoingLetters mailbag;
  private List<Consumer<TaskStorage.Header>> waiting = List.of();

  ActorTasks(
      EffectsContext post,
      ActorId id,
      ActorEffects.Seat seat,
      ActorEffects effects,
      Reminders agenda,
      OutgoingLetters mailbag) {
    this.post = post;
    this.id = id;
    this.seat = seat;
    this.effects = effects;
    this.agenda = agenda;
    this.mailbag = mailbag;
  }

  static boolean isSleeper(Reminder it) {
    return it.name().startsWith(PREFIX);
  }

  static int methodOf(Reminder sleeper) {
    return new Input(sleeper.letter().arguments()).readInt();
  }

  static byte[] packedIn(Reminder sleeper) {
    Input in = new Input(sleeper.letter().arguments());
    in.skip(Integer.BYTES);
    return in.readBytes();
  }

  byte @Nullable [] sleeper(CallId task) {
    return agenda.find(nameOf(task)) instanceof Reminder it ? packedIn(it) : null;
  }

  void await(Consumer<TaskStorage.Header> turn) {
    waiting = waiting.isEmpty() ? new ArrayList<>() : waiting;
    waiting.add(turn);
  }

  /** Returns whether any run waited, in which case the header must be saved in this turn. */
  boolean giveTurns() {
    List<Consumer<TaskStorage.Header>> turns = waiting;
    waiting = List.of();
    turns.forEach(it -> it.accept(this));
    return !turns.isEmpty();
  }

  @Override
  public boolean keepAsleep(CallId task, int method, long wakeMs, byte[] packed) {
    if (LiveState.isDeleted(seat.savedState())
        || effects.weightBytes() + packed.length > ROOM_BYTES) {
      return false;
    }
    byte[] content = new Output().writeInt(method).writeBytes(packed).toBytes();
    agenda.add(new Reminder(nameOf(task), wakeMs, new Send(id, LetterBatch.METHOD, content, null)));
    agenda.keepAlarm();
    return true;
  }

  @Override
  public void rejected(Send letter, boolean failed) {
    mailbag.rejected(letter, failed ? DeadLetter.Cause.FAULT : null);
  }

  void start(Send letter) {
    post.tasks().start(letter, seat);
  }

  /** Returns false if there is no room for the task yet. */
  boolean wakeIfRoom(Reminder due) {
    boolean hasRoom = !post.tasks().isHeld(packedIn(due));
    if (hasRoom) {
      wake(due);
    }
    return hasRoom;
  }

  /** Takes up a task that is leaving the header, whether or not it is due and there is room. */
  void wake(Reminder sleeper) {
    long lateMs = Math.max(0, post.shard().host().regionClock().nowMs() - sleeper.dueMs());
    post.tasks()
        .wake(packedIn(sleeper), lateMs, sleeper.letter().doubt() == Send.Doubt.REPEATED, seat);
  }

  private static String nameOf(CallId task) {
    Output out = new Output();
    task.write(out);
    return PREFIX + HexFormat.of().formatHex(out.toBytes());
  }
}
