package dev.tern.core.trade;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.trade.TradeMessage.Abort;
import dev.tern.core.trade.TradeMessage.Age;
import dev.tern.core.trade.TradeMessage.Apply;
import dev.tern.core.trade.TradeMessage.Inquiry;
import dev.tern.core.trade.TradeMessage.Prepare;
import dev.tern.core.trade.TradingActor.Asker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** One actor's side of the trades that others coordinate. It has at most one hold. */
public final class TradeParticipant {
  /** Longer than a trade between two regions takes, and well within a call's patience. */
  private static final long ASK_AFTER_MS = 400;

  /** By then every trade has been decided, so the coordinator is out of reach. */
  private static final long STRANDED_AFTER_MS = 2 * TradeCoordinator.PATIENCE_MS;

  private static final int MOST_WAITING = 1024;

  private static final Answer TOO_MANY =
      new Answer.Refused(Answer.Cause.OVERLOADED, "too many trades wait for the actor; slow down");

  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Hold(ActorId coordinator, long round, Age age, long ticket, byte[] change) {
    static Hold read(Input in) {
      return new Hold(ActorId.read(in), in.readLong(), Age.read(in), in.readLong(), in.readBytes());
    }
  }

  /** When a hold began, by this host's clock, which no header can keep. */
  public record HoldStart(long ticket, long atMs) {}

  private record Waiting(Prepare prepare, Asker asker) {}

  private final TradingActor actor;
  private final Queue<Waiting> waiting = new ArrayDeque<>(1);

  /** Those who have said to apply the hold, and await word that it is done. */
  private final List<Asker> appliers = new ArrayList<>(1);

  private @Nullable Hold hold;
  private @Nullable TradeRecord committed;
  private boolean aborted;
  private boolean asking;
  private long heldSinceMs;
  private long askAtMs;

  public TradeParticipant(TradingActor actor) {
    this.actor = actor;
  }

  /** While it is, nothing may read or change the actor's state. */
  public boolean isHeld() {
    return hold != null;
  }

  /** Only while it is held. */
  public HoldStart holdStart() {
    return new HoldStart(Objects.requireNonNull(hold).ticket, heldSinceMs);
  }

  /** For an actor that has rested meanwhile. */
  public void recall(HoldStart start) {
    if (hold != null && hold.ticket == start.ticket) {
      heldSinceMs = start.atMs;
    }
  }

  /** Whether another trade still waits for the end of the hold. */
  public boolean isAwaited() {
    return waiting.stream().anyMatch(it -> !it.asker.answered());
  }

  boolean isHeldByOlderThan(Age age) {
    return hold != null && hold.age.isOlderThan(age);
  }

  /** Null unless the hold has lasted so long that a call should not wait for its end. */
  public @Nullable Answer refusal() {
    return hold == null || actor.nowMs() - heldSinceMs < STRANDED_AFTER_MS
        ? null
        : new Answer.Refused(
            Answer.Cause.REGION_UNREACHABLE,
            "the actor is locked by a trade until it hears from "
                + actor.describe(hold.coordinator)
                + "; try again");
  }

  public void receive(Prepare prepare, Asker asker) {
    waiting.removeIf(it -> it.asker.answered());
    if (waiting.size() >= MOST_WAITING) {
      asker.answer(TOO_MANY);
    } else if (!answersAtOnce(prepare, asker)) {
      waiting.add(new Waiting(prepare, asker));
      actor.requestTurn();
    }
  }

  public void receive(Apply apply, Asker asker) {
    if (hold != null && apply.trade().hasTicket(hold.ticket)) {
      committed = apply.trade();
      appliers.add(asker);
      actor.requestTurn();
    } else {
      asker.answerAfterCommit(TradeMessage.reply(0));
    }
  }

  public void receive(Abort abort, Asker asker) {
    for (Waiting it : waiting) {
      if (it.prepare.round() == abort.round()) {
        it.asker.answer(TradeMessage.reply(Prepare.GIVE_WAY));
      }
    }
    if (hold != null && hold.round == abort.round()) {
      aborted = true;
      actor.requestTurn();
    }
    asker.answer(TradeMessage.reply(0));
  }

  /** Applies or drops the hold if it has been decided, and returns whether it was. */
  public boolean settle() {
    if (!(hold instanceof Hold decided) || (committed == null && !aborted)) {
      return false;
    }
    hold = null;
    aborted = false;
    if (committed == null) {
      actor.save();
    } else {
      actor.apply(decided.change, committed);
      committed = null;
      appliers.forEach(it -> it.answerAfterCommit(TradeMessage.reply(0)));
      appliers.clear();
    }
    return true;
  }

  /**
   * Ends the hold of an actor that has gone back to before a trade. Returns its change if it is of
   * that trade. Any other was dropped, or it would be the first trade that the actor lacks.
   */
  public byte @Nullable [] releaseFor(TradeRecord missed) {
    byte[] change = hold != null && missed.hasTicket(hold.ticket) ? hold.change : null;
    hold = null;
    return change;
  }

  /** Runs the next part that waits, unless the actor is held. */
  public void prepareNext() {
    waiting.removeIf(it -> it.asker.answered());
    if (hold != null || !(waiting.poll() instanceof Waiting(Prepare prepare, Asker asker))) {
      return;
    }
    Answer outcome = actor.rehearse(prepare);
    if (outcome instanceof Answer.Confirmed it) {
      long ticket = actor.randomName() | 1;
      take(
          new Hold(
              prepare.coordinator(),
              prepare.round(),
              prepare.age(),
              ticket,
              Objects.requireNonNull(it.result())));
      actor.save();
      asker.answerAfterCommit(TradeMessage.vote(actor.shareOf(prepare.part(), ticket)));
      waiting.removeIf(other -> answersAtOnce(other.prepare, other.asker));
    } else {
      asker.answerAfterCommit(outcome);
      if (!waiting.isEmpty()) {
        actor.requestTurn();
      }
    }
  }

  /**
   * Asks after a hold that has lasted. Its coordinator may have crashed, and know nothing of it.
   */
  public void pursue() {
    if (!(hold instanceof Hold asked) || asking || actor.nowMs() < askAtMs) {
      return;
    }
    asking = true;
    actor.send(
        asked.coordinator,
        new Inquiry(asked.round, asked.ticket),
        answer -> {
          asking = false;
          if (hold == null || hold.ticket != asked.ticket) {
            return;
          }
          askAtMs = actor.nowMs() + ASK_AFTER_MS;
          if (answer instanceof Answer.Confirmed it && TradeMessage.numberIn(it) == Inquiry.DROP) {
            aborted = true;
            actor.requestTurn();
          }
        });
  }

  /** Sends away those who wait, because the actor is being handed over. Its hold goes along. */
  public void retire(Answer.Refused moving) {
    waiting.forEach(it -> it.asker.answer(moving));
    appliers.forEach(it -> it.answer(moving));
  }

  public void read(Input in) {
    if (in.readBoolean()) {
      take(Hold.read(in));
      askAtMs = heldSinceMs;
    }
  }

  public void write(Output out) {
    out.writeBoolean(hold != null);
    if (hold != null) {
      hold.coordinator.write(out);
      hold.age.write(out.writeLong(hold.round));
      out.writeLong(hold.ticket).writeBytes(hold.change);
    }
  }

  private void take(Hold taken) {
    Check.that(hold == null, "an actor was held by two trades");
    hold = taken;
    heldSinceMs = actor.nowMs();
    askAtMs = heldSinceMs + ASK_AFTER_MS;
  }

  /** Answers a part that need not or must not wait for the hold, and returns whether it did. */
  private boolean answersAtOnce(Prepare prepare, Asker asker) {
    if (hold == null) {
      return false;
    } else if (hold.round == prepare.round()) {
      asker.answerAfterCommit(TradeMessage.vote(actor.shareOf(prepare.part(), hold.ticket)));
    } else if (refusal() instanceof Answer stranded) {
      asker.answer(stranded);
    } else if (prepare.isOnlyHold() || prepare.age().isOlderThan(hold.age)) {
      return false;
    } else {
      asker.answer(TradeMessage.reply(Prepare.GIVE_WAY));
    }
    return true;
  }
}
