package dev.tern.core.effects;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.Update;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Runs letters as updates of one actor. */
final class Turns {
  /**
   * One letter's turn.
   *
   * @param number with the sender, seeds the update's random numbers
   * @param roomBytes how much more the actor may come to have waiting, by this turn's end
   */
  record Turn(ActorId from, long number, int method, byte[] arguments, long roomBytes) {}

  private final Shard shard;
  private final Affairs.Seat seat;

  Turns(Shard shard, Affairs.Seat seat) {
    this.shard = shard;
    this.seat = seat;
  }

  /**
   * Starts from the saved state, and leaves a running state that can be saved. A refused letter has
   * not had its turn, so those behind it from the same sender are refused as well.
   */
  List<Answer> run(List<Turn> turns) {
    List<Answer> answers = run(turns, LiveState::apply);
    if (seat.live().encode() != null) {
      return answers;
    }
    shard.site().stats().add(Stats.Event.STATE_TOO_LARGE);
    seat.revert();
    return run(turns, LiveState::applyAndEncode);
  }

  private List<Answer> run(List<Turn> turns, BiFunction<LiveState, Update, Answer> apply) {
    LiveState live = seat.live();
    Map<ActorId, Answer> stalled = new HashMap<>();
    List<Answer> answers = new ArrayList<>(turns.size());
    for (Turn turn : turns) {
      Answer answer = stalled.get(turn.from());
      if (answer == null) {
        live.keepEffects(turn.roomBytes());
        answer = apply.apply(live, update(turn));
      }
      if (answer instanceof Answer.Refused) {
        stalled.put(turn.from(), answer);
      }
      answers.add(answer);
    }
    return answers;
  }

  private Update update(Turn turn) {
    return new Update(
        CallId.numbered(turn.from().hashCode(), turn.number()),
        turn.method(),
        Request.ANY_VERSION,
        shard.site().loop().wallMs(),
        turn.arguments(),
        0,
        turn.arguments().length);
  }
}
