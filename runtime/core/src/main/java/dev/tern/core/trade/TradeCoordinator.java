package dev.tern.core.trade;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.TradePart;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.trade.TradeMessage.Abort;
import dev.tern.core.trade.TradeMessage.Age;
import dev.tern.core.trade.TradeMessage.Apply;
import dev.tern.core.trade.TradeMessage.Inquiry;
import dev.tern.core.trade.TradeMessage.Prepare;
import dev.tern.core.trade.TradingActor.Asker;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The trades whose first part is one actor's. An undecided trade is only in memory, so a crash or a
 * move aborts it. The actor's own part runs last, in the batch that stores the decision, and so the
 * actor is never held by a trade of its own.
 */
public final class TradeCoordinator {
  /** Leaves a caller time to hear that its trade was not made. */
  static final long PATIENCE_MS = 1000;

  private static final long GIVE_WAY_MS = 5;
  private static final long REPEAT_AFTER_MS = 200;

  /** Of trades that are undecided, or yet to be applied. */
  private static final int MOST_OPEN = 4096;

  /** The second kind are in the header, which must fit a batch beside the state. */
  private static final int MOST_UNAPPLIED_BYTES = 512 << 10;

  /** The caller of a trade. */
  public interface Client extends Asker {
    /**
     * Adds the outcome to the open batch, for any repeat of the call, and returns it.
     *
     * @param failure null if the trade is made
     */
    Answer remember(Answer.@Nullable Rejected failure);
  }

  /** A committed trade that some of its voters may still hold. */
  private static final class Decision {
    final TradeRecord trade;
    final byte[] stored;

    /** Those voters, and when each is next to be told. */
    final Map<ActorId, Long> tellAtMs = new LinkedHashMap<>(2);

    Decision(TradeRecord trade) {
      this.trade = trade;
      this.stored = trade.toBytes();
      trade.shares().stream().skip(1).forEach(it -> tellAtMs.put(it.actor(), Long.MIN_VALUE));
    }
  }

  private static final class Trade {
    final List<TradePart> parts;
    final Age age;
    final String player;
    final long deadlineMs;
    final List<Client> clients = new ArrayList<>(1);
    final List<TradeRecord.Share> votes = new ArrayList<>(1);

    /** It is 0 between two rounds. */
    long round;

    long nextRoundMs = Long.MIN_VALUE;
    Answer.@Nullable Rejected failure;

    Trade(List<TradePart> parts, Age age, String player, long deadlineMs) {
      this.parts = parts;
      this.age = age;
      this.player = player;
      this.deadlineMs = deadlineMs;
    }

    List<TradePart> others() {
      return parts.subList(1, parts.size());
    }

    boolean hasAllVotes() {
      return round != 0 && votes.size() == parts.size() - 1;
    }
  }

  private final TradingActor actor;
  private final TradeParticipant own;
  private final Map<CallId, Trade> undecided = new LinkedHashMap<>(2);

  /** These are stored. */
  private final Set<Decision> unapplied = new LinkedHashSet<>(2);

  public TradeCoordinator(TradingActor actor, TradeParticipant own) {
    this.actor = actor;
    this.own = own;
  }

  public boolean hasUndecided() {
    return !undecided.isEmpty();
  }

  public boolean hasUnapplied() {
    return !unapplied.isEmpty();
  }

  /** Takes a call that has no stored outcome. A repeat joins the first. */
  public void begin(CallId call, List<TradePart> parts, long wallMs, String player, Client client) {
    Trade trade =
        undecided.computeIfAbsent(
            call,
            _ ->
                new Trade(
                    parts,
                    new Age(wallMs, actor.randomName()),
                    player,
                    actor.nowMs() + PATIENCE_MS));
    trade.clients.add(client);
    if (undecided.size() + unapplied.size() > MOST_OPEN) {
      fail(trade, tooManyOpen());
    }
    startRoundIfDue(trade);
  }

  /** A ticket that is not stored, of a round that is over, can never be stored. */
  public void receive(Inquiry inquiry, Asker asker) {
    boolean mayApply =
        unapplied.stream().anyMatch(it -> it.trade.hasTicket(inquiry.ticket()))
            || undecided.values().stream().anyMatch(it -> it.round == inquiry.round());
    asker.answerAfterCommit(TradeMessage.reply(mayApply ? Inquiry.KEEP : Inquiry.DROP));
  }

  /** Decides the trades that can be, for as long as there is time. */
  public void decide(BooleanSupplier hasTime) {
    boolean first = true;
    for (var each = undecided.values().iterator(); each.hasNext(); ) {
      Trade trade = each.next();
      if (trade.failure != null || (trade.hasAllVotes() && !own.isHeld())) {
        if (!first && !hasTime.getAsBoolean()) {
          actor.afterCommit(actor::requestTurn);
          return;
        }
        first = false;
        each.remove();
        finish(trade);
      } else if (trade.round != 0 && own.isHeldByOlderThan(trade.age)) {
        giveWay(trade);
      } else {
        startRoundIfDue(trade);
      }
    }
  }

  /** Ends trades that have run out of time, and repeats what has gone unanswered. */
  public void pursue() {
    for (Trade trade : undecided.values()) {
      if (actor.nowMs() >= trade.deadlineMs) {
        fail(trade, notMade("one of its actors was busy or out of reach for a second"));
      }
      startRoundIfDue(trade);
    }
    unapplied.forEach(this::tellVoters);
  }

  /** Sees to it that the voters of a committed trade apply it. Save the header next. */
  public void announce(TradeRecord committed) {
    if (committed.shares().size() > 1) {
      unapplied.add(new Decision(committed));
    }
  }

  private void tellVoters(Decision decision) {
    for (Map.Entry<ActorId, Long> it : decision.tellAtMs.entrySet()) {
      if (it.getValue() <= actor.nowMs()) {
        ActorId voter = it.getKey();
        it.setValue(Long.MAX_VALUE);
        actor.afterCommit(
            () ->
                actor.send(
                    voter, new Apply(decision.trade), answer -> applied(decision, voter, answer)));
      }
    }
  }

  /**
   * Aborts the undecided trades, because the actor is being handed over. Their calls come again.
   */
  public void retire(Answer.Refused moving) {
    for (Trade trade : undecided.values()) {
      endRound(trade);
      trade.clients.forEach(it -> it.answer(moving));
    }
    undecided.clear();
  }

  public void read(Input in) {
    in.readList(TradeRecord::read).forEach(this::announce);
  }

  public void write(Output out) {
    out.writeList(unapplied, (it, _) -> out.writeRaw(it.stored));
  }

  private void startRoundIfDue(Trade trade) {
    if (trade.round != 0
        || trade.failure != null
        || own.isHeld()
        || actor.nowMs() < trade.nextRoundMs) {
      return;
    }
    long round = actor.randomName() | 1;
    trade.round = round;
    for (TradePart part : trade.others()) {
      actor.send(
          actorOf(part),
          prepare(trade, part),
          answer -> {
            if (trade.round == round) {
              voted(trade, actorOf(part), answer);
            }
          });
    }
    if (trade.hasAllVotes()) {
      actor.requestTurn();
    }
  }

  private void voted(Trade trade, ActorId voter, Answer answer) {
    switch (answer) {
      case Answer.Confirmed it when TradeMessage.numberIn(it) == Prepare.GIVE_WAY -> giveWay(trade);
      case Answer.Confirmed it -> {
        trade.votes.add(TradeMessage.shareIn(it));
        if (trade.hasAllVotes()) {
          actor.requestTurn();
        }
      }
      default -> fail(trade, failureOf(voter, answer));
    }
  }

  private void finish(Trade trade) {
    Answer.Rejected failure = trade.failure != null ? trade.failure : commit(trade);
    endRound(trade);
    Answer outcome = trade.clients.getFirst().remember(failure);
    actor.save();
    trade.clients.forEach(it -> it.answerAfterCommit(outcome));
  }

  /** Returns why not, if the trade was not committed. */
  private Answer.@Nullable Rejected commit(Trade trade) {

    if (unapplied.stream().mapToInt(it -> it.stored.length).sum() > MOST_UNAPPLIED_BYTES) {
      return tooManyOpen();
    }
    Answer outcome = actor.rehearse(prepare(trade, trade.parts.getFirst()));
    if (!(outcome instanceof Answer.Confirmed it)) {
      return failureOf(actor.id(), outcome);
    }
    trade.votes.addFirst(actor.shareOf(trade.parts.getFirst(), 0));
    TradeRecord committed =
        new TradeRecord(trade.round, List.copyOf(trade.votes), trade.age.wallMs());
    trade.round = 0;
    announce(committed);
    actor.apply(Objects.requireNonNull(it.result()), committed);
    return null;
  }

  private void applied(Decision decision, ActorId voter, Answer answer) {
    if (answer instanceof Answer.Confirmed) {
      decision.tellAtMs.remove(voter);
      if (decision.tellAtMs.isEmpty()) {
        unapplied.remove(decision);
        actor.saveSoon();
      }
    } else {
      decision.tellAtMs.put(voter, actor.nowMs() + REPEAT_AFTER_MS);
    }
  }

  private void fail(Trade trade, Answer.Rejected failure) {
    if (trade.failure == null) {
      trade.failure = failure;
      endRound(trade);
      actor.requestTurn();
    }
  }

  private void giveWay(Trade trade) {
    endRound(trade);
    trade.nextRoundMs = actor.nowMs() + GIVE_WAY_MS;
  }

  /** An abort that is lost costs only time, since a hold asks. */
  private void endRound(Trade trade) {
    if (trade.round != 0) {
      trade.others().forEach(it -> actor.send(actorOf(it), new Abort(trade.round), _ -> {}));
      trade.round = 0;
      trade.votes.clear();
    }
  }

  private Prepare prepare(Trade trade, TradePart part) {
    return new Prepare(
        actor.id(), trade.round, trade.age, trade.parts.size() == 2, part, trade.player);
  }

  private Answer.Rejected failureOf(ActorId party, Answer answer) {
    return switch (answer) {
      case Answer.Rejected it -> it;
      case Answer.Invalid it -> new Answer.Rejected(it.reason(), false);
      default -> notMade(actor.describe(party) + " is busy or out of reach");
    };
  }

  private Answer.Rejected tooManyOpen() {
    return notMade(actor.describe(actor.id()) + " has too many trades open");
  }

  private static Answer.Rejected notMade(String why) {
    return new Answer.Rejected("the trade was not made, because " + why + "; submit it anew", true);
  }

  private static ActorId actorOf(TradePart part) {
    return ActorId.of(part.type(), part.key());
  }
}
