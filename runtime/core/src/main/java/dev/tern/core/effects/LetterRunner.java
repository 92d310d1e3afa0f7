package dev.tern.core.effects;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.shard.Bans;
import dev.tern.core.shard.EffectTimeSlice;
import dev.tern.core.shard.ReplayingRunner;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.UpdateOrigin;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs letters as updates of one actor, or starts its tasks. */
final class LetterRunner {
  /**
   * One letter's turn.
   *
   * @param number among its sender's letters, or 0 if it is none
   * @param player whose call led to the letter, or empty
   * @param roomBytes how much more the actor may come to have waiting, by this turn's end
   * @param otherwise for a letter to a task, what is sent if that is rejected
   * @param repeats as in a {@link Send}
   */
  record Turn(
      ActorId from,
      long number,
      int method,
      byte[] arguments,
      String player,
      long roomBytes,
      @Nullable Send otherwise,
      boolean repeats) {
    Turn(ActorId from, long number, int method, byte[] arguments, String player, long roomBytes) {
      this(from, number, method, arguments, player, roomBytes, null, false);
    }
  }

  private record LetterOrigin(String player) implements UpdateOrigin {
    @Override
    public boolean isLetter() {
      return true;
    }
  }

  private static final long NO_CLIENT = 0;

  /** Stands for every rejection that was the actor's own decision. */
  private static final Answer DECLINED = new Answer.Rejected("the receiver declined it", false);

  private static final Answer QUARANTINED =
      new Answer.Refused(Answer.Cause.OVERLOADED, "letters like it had to be stopped; try again");

  private static final Answer TOO_MANY_TASKS =
      new Answer.Refused(Answer.Cause.OVERLOADED, "too many tasks are unfinished; try again");

  private final EffectsContext post;
  private final Shard shard;
  private final ActorId id;
  private final ActorEffects.Seat seat;
  private final TurnGate gate;

  /** What the last {@link #DECLINED} stood for. */
  private Answer declined = DECLINED;

  LetterRunner(EffectsContext post, ActorId id, ActorEffects.Seat seat, TurnGate gate) {
    this.gate = gate;
    this.id = id;
    this.post = post;
    this.shard = post.shard();
    this.seat = seat;
  }

  /**
   * Starts from a running state that can be saved and has no effects, and leaves one that can be
   * saved. A refused letter has not had its turn, so those behind it from the same sender are
   * refused as well.
   */
  List<Answer> run(List<Turn> turns) {
    ReplayingRunner passes = new ReplayingRunner(shard, id, EffectTimeSlice.SLICE_NANOS);
    byte[] start = Objects.requireNonNull(seat.live().encode());
    long startVersion = seat.live().version();
    List<Answer> answers = run(turns, passes);
    while (passes.again(seat.live(), i -> callerOf(turns.get(i)))) {
      seat.resetLive(start, startVersion);
      answers = run(turns, passes);
    }
    if (passes.culprit() >= 0) {
      bans().letterStopped(passes.convict(callerOf(turns.get(passes.culprit()))));
    }
    return answers;
  }

  /** The same for one update, whose caller is told why it was rejected. */
  Answer runForCaller(Turn turn) {
    Answer answer = run(List.of(turn)).getFirst();
    return answer.equals(DECLINED) ? declined : answer;
  }

  /** Why a letter that had its turn failed. Null if it was applied, or deliberately rejected. */
  static DeadLetter.@Nullable Cause failure(Answer answer) {
    return answer instanceof Answer.Confirmed || answer.equals(DECLINED)
        ? null
        : DeadLetter.Cause.of(answer);
  }

  private List<Answer> run(List<Turn> turns, ReplayingRunner passes) {
    LiveState live = seat.live();
    Map<ActorId, Answer> stalled = new HashMap<>();
    List<Answer> answers = new ArrayList<>(turns.size());
    for (Turn turn : turns) {
      Answer answer = stalled.get(turn.from());
      answer = answer != null ? answer : passes.withheld(answers.size(), live);
      if (answer == null && bans().active() && bans().delays(callerOf(turn), id, turn.method())) {
        answer = QUARANTINED;
      }
      if (answer == null) {
        live.keepEffects(turn.roomBytes());
        answer =
            isTask(post.catalog().typeOrStandIn(id.type()), turn.method())
                ? start(turn, live)
                : passes.apply(live, update(turn, live), originOf(turn));
        if (live.isDeliberate(answer)) {
          declined = answer;
          answer = DECLINED;
        }
      }
      if (answer instanceof Answer.Refused) {
        stalled.put(turn.from(), answer);
      }
      answers.add(answer);
    }
    return answers;
  }

  static boolean isTask(ActorType<?> type, int method) {
    return type.method(method) instanceof ActorMethod it && it.kind() == ActorMethod.Kind.TASK;
  }

  private Answer start(Turn turn, LiveState live) {
    return post.tasks().haveRoomFor(id, turn.method())
        ? live.start(
            new Send(
                id,
                turn.method(),
                turn.arguments(),
                turn.otherwise(),
                turn.player(),
                Send.Doubt.NONE,
                turn.repeats()))
        : TOO_MANY_TASKS;
  }

  private String callerOf(Turn turn) {
    return bans().callerOf(turn.player(), turn.from(), id);
  }

  /** A reminder that repeats must not be for ever the player's who happened to start it. */
  private UpdateOrigin originOf(Turn turn) {
    return new LetterOrigin(turn.from().equals(id) ? "" : turn.player());
  }

  private Bans bans() {
    return shard.host().bans();
  }

  /** Its id seeds its keys and random numbers, and no two updates follow the same version. */
  private RecordedUpdate update(Turn turn, LiveState live) {
    return new RecordedUpdate(
        CallId.numbered(NO_CLIENT, live.version()),
        turn.method(),
        Request.ANY_VERSION,
        gate.turnMs(),
        turn.arguments(),
        0,
        turn.arguments().length);
  }
}
