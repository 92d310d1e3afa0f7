package dev.tern.core.trade;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.TradePart;
import dev.tern.core.ActorId;
import java.util.function.Consumer;

/** What the protocol needs of one actor, in the region that owns it. */
public interface TradingActor {
  /** One attempt at a call, which may run out of time. */
  interface Asker {
    boolean answered();

    void answer(Answer answer);

    /** Answers once all that has been saved so far is durable. */
    void answerAfterCommit(Answer answer);
  }

  ActorId id();

  /** Names an actor for a caller. */
  String describe(ActorId actor);

  /** On a clock that never steps. */
  long nowMs();

  /** Names a round or a hold, so it must never repeat, not even after a restart. */
  long randomName();

  /**
   * Runs a part on the saved state, and changes nothing. If it is confirmed, the result is a change
   * to {@link #apply}.
   */
  Answer rehearse(TradeMessage.Prepare part);

  /**
   * Adds a change to the open batch, with the header and the trade's record. Nothing has run since
   * it was rehearsed.
   */
  void apply(byte[] change, TradeRecord trade);

  /** Dates a part that has been rehearsed, and is yet to be applied. */
  TradeRecord.Share shareOf(TradePart part, long ticket);

  /** Adds the header to the open batch. */
  void save();

  /** The same in a later turn, for what may be forgotten in a crash. */
  void saveSoon();

  /** Gives exactly one answer, in a later turn, unless this host loses the actor. */
  void send(ActorId to, TradeMessage message, Consumer<Answer> then);

  /** Runs once all that has been saved so far is durable. */
  void afterCommit(Runnable output);

  /** Asks for a turn in which the state may be touched. */
  void requestTurn();
}
