package dev.tern.core.effects;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.effects.DeadLetterOrder.Action;
import dev.tern.core.effects.DeadLetterOrder.Report;
import dev.tern.core.shard.Bans;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.state.Effect.Reminder;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.FailedSends;
import dev.tern.core.state.StoredState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One actor's {@link DeadLetter}s. They are in its header, so each is saved in the batch that takes
 * it off its channel, and goes wherever the actor goes. They take up the room of further letters of
 * their method, so a full list holds its sender back, and loses nothing.
 */
final class DeadLetters {
  private static final Logger LOG = LoggerFactory.getLogger(DeadLetters.class);

  /** With the largest letter on top, a report still fits the result of a call. */
  private static final int PAGE_BYTES = 64 << 10;

  private record Asked(CallAttempt attempt, DeadLetterOrder order) {}

  private final EffectsContext post;
  private final ActorId id;
  private final List<DeadLetter> letters = new ArrayList<>(0);
  private final List<Asked> orders = new ArrayList<>(0);
  private long weightBytes;

  /** Due reminders that a ban holds back. They are only listed here, and stay in the agenda. */
  private List<DeadLetter> heldReminders = List.of();

  /** Null if it must be worked out again. */
  private @Nullable FailedSends byMethod;

  DeadLetters(EffectsContext post, ActorId id) {
    this.post = post;
    this.id = id;
  }

  boolean isEmpty() {
    return letters.isEmpty();
  }

  boolean hasOneOf(int method) {
    return letters.stream().anyMatch(it -> it.letter().method() == method);
  }

  /** What they take of the room that all the actor's effects share. */
  long sharedBytes() {
    return weightBytes - byMethod().misaddressedBytes();
  }

  FailedSends byMethod() {
    if (letters.isEmpty()) {
      return FailedSends.NONE;
    }
    int regions = post.shard().host().cluster().topology().regions().size();
    if (byMethod == null || byMethod.regions() != regions) {
      byMethod = new FailedSends(regions);
      for (DeadLetter dead : letters) {
        byMethod.add(dead.letter(), dead.cause() == DeadLetter.Cause.NO_REGION);
      }
    }
    return byMethod;
  }

  /** The header must be saved in the same turn. */
  void add(DeadLetter dead) {
    if (letters.isEmpty()) {
      LOG.warn(
          "a letter from {} for {} failed: {}. It is kept; see 'tern letters list'",
          post.describe(id),
          post.describe(dead.letter()),
          dead.cause().phrase());
    }
    post.shard().host().stats().add(HostStats.Event.LETTER_DEAD);
    letters.add(dead.failed());
    byMethod = null;
    weightBytes += dead.letter().weightBytes();
    index(listed());
  }

  /** Says that an operator may have retried these, in a past that a restore has undone. */
  void doubt() {
    letters.replaceAll(
        it -> new DeadLetter(it.number(), it.failedMs(), DeadLetter.Cause.RESTORED, it.letter()));
    byMethod = null;
  }

  /** Whether one of the actor's own reminders or timers must wait for the end of a ban. */
  boolean holds(Send own) {
    return bans().active() && own.to().equals(id) && bans().holds(callerOf(own), id, own.method());
  }

  /** Brings the list of held reminders up to date. */
  void listHeld(Reminders agenda) {
    if (!bans().active() && post.deadLetters().total() == 0 && !post.tasks().areSleepersHeld()) {
      return;
    }
    List<DeadLetter> held = new ArrayList<>(0);
    long nowMs = post.shard().host().regionClock().nowMs();
    for (Reminder it = agenda.dueAfter(null, nowMs); it != null; it = agenda.dueAfter(it, nowMs)) {
      if (ActorTasks.isSleeper(it)) {
        if (post.tasks().isHeld(ActorTasks.packedIn(it))) {
          Send task = new Send(id, ActorTasks.methodOf(it), StoredState.NO_BYTES, null);
          held.add(new DeadLetter(0, it.dueMs(), DeadLetter.Cause.HELD, task));
        }
      } else if (holds(it.letter())) {
        held.add(new DeadLetter(0, it.dueMs(), DeadLetter.Cause.HELD, it.letter()));
      }
    }
    heldReminders = held;
    index(listed());
  }

  void ask(CallAttempt attempt) {
    try {
      orders.add(new Asked(attempt, DeadLetterOrder.of(attempt.call().arguments())));
    } catch (Malformed e) {
      attempt.answer(new Answer.Invalid(Answer.Flaw.MALFORMED, "this is no order about letters"));
    }
  }

  /**
   * Returns whether a letter was taken off, in which case the header must be saved in this turn.
   */
  boolean obeyOrders(Consumer<Send> resend) {
    int before = letters.size();
    for (Asked asked : orders) {
      Report report = obey(asked.order(), resend);
      asked.attempt().answerAfterCommit(new Answer.Confirmed(0, report.toBytes()));
    }
    orders.clear();
    return letters.size() != before;
  }

  /** Has the shard count these letters, because the actor has come to it. */
  void enter() {
    if (!letters.isEmpty()) {
      index(listed());
    }
  }

  void leave(Answer.Refused moving) {
    orders.forEach(asked -> asked.attempt().answer(moving));
    orders.clear();
    if (listed() > 0 || post.deadLetters().total() > 0) {
      index(0);
    }
  }

  void read(Input in) {
    in.readList(DeadLetter::read).forEach(dead -> letters.add(dead.failed()));
    letters.forEach(dead -> weightBytes += dead.letter().weightBytes());
  }

  void write(Output out) {
    out.writeList(letters, DeadLetter::write);
  }

  private Report obey(DeadLetterOrder order, Consumer<Send> resend) {
    List<DeadLetter> matched = letters.stream().filter(order::covers).toList();
    if (order.action() == Action.LIST) {
      matched =
          Stream.concat(heldReminders.stream().filter(order::covers), matched.stream()).toList();
      int shown = 0;
      for (long bytes = 0; shown < matched.size() && bytes < PAGE_BYTES; shown++) {
        bytes += matched.get(shown).letter().weightBytes();
      }
      return new Report(matched.size(), matched.subList(0, shown));
    }
    for (Send letter : take(matched)) {
      if (order.action() == Action.RETRY) {
        post.shard().host().stats().add(HostStats.Event.DEAD_LETTER_RETRIED);
        resend.accept(letter);
      } else {
        post.shard().host().stats().add(HostStats.Event.DEAD_LETTER_DROPPED);
      }
    }
    return new Report(matched.size(), List.of());
  }

  private List<Send> take(List<DeadLetter> taken) {
    Set<Long> numbers = taken.stream().map(DeadLetter::number).collect(Collectors.toSet());
    letters.removeIf(it -> numbers.contains(it.number()));
    taken.forEach(it -> weightBytes -= it.letter().weightBytes());
    byMethod = null;
    index(listed());
    return taken.stream().map(this::toRetry).toList();
  }

  /** A restore leaves a trade's missing part as a letter to the actor itself, with no fallback. */
  private Send toRetry(DeadLetter dead) {
    Send letter = dead.letter();
    return dead.cause() == DeadLetter.Cause.RESTORED
            && letter.to().equals(id)
            && letter.otherwise() == null
        ? letter.with(Send.Doubt.OWED)
        : letter;
  }

  private String callerOf(Send letter) {
    return bans().callerOf(letter.player(), id, letter.to());
  }

  private Bans bans() {
    return post.shard().host().bans();
  }

  private int listed() {
    return letters.size() + heldReminders.size();
  }

  /** Those of a type that this build lacks are listed by the first owner that has it. */
  private void index(int count) {
    if (post.catalog().type(id.type()) instanceof ActorType<?> type) {
      post.deadLetters().set(type.name() + "/" + id.key(), count);
    }
  }
}
