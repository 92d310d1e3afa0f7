package dev.tern.core.effects;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.TradePart;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.activation.Activation;
import dev.tern.core.call.CallDates;
import dev.tern.core.call.CallMessage;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.Delta;
import dev.tern.core.state.DeltaSearch;
import dev.tern.core.state.Effect;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StopCause;
import dev.tern.core.state.StoredState;
import dev.tern.core.trade.TradeCoordinator;
import dev.tern.core.trade.TradeMessage;
import dev.tern.core.trade.TradeParticipant;
import dev.tern.core.trade.TradeRecord;
import dev.tern.core.trade.TradingActor;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the protocol of trades one actor's state, its header, and the way that its letters take.
 */
final class ActorTrades implements TradingActor {
  private static final Logger LOG = LoggerFactory.getLogger(ActorTrades.class);

  /** A hold is in the header, which must fit a batch beside the state. */
  private static final int MOST_CHANGED_BYTES = 1 << 20;

  /** A restored actor's parts run in one turn, which must not cost its loop its shards. */
  private static final long LONGEST_REDO_NANOS = 100_000_000;

  private static final Answer CHANGES_TOO_MUCH =
      new Answer.Rejected(
          "a part of a trade may change " + MOST_CHANGED_BYTES + " bytes of its actor", false);
  private static final Answer OTHER_BUILD =
      new Answer.Refused(
          Answer.Cause.STORE_UNAVAILABLE,
          "this node's build cannot run a part of the trade; try again once every node has the same build");
  private static final Answer NO_TRADE =
      new Answer.Invalid(Answer.Flaw.MALFORMED, "this is no trade; make one with a task's context");

  private final EffectsContext post;
  private final Shard shard;
  private final ActorType<?> type;
  private final Activation activation;
  private final ActorEffects.Seat seat;
  private final ActorEffects effects;
  private final TurnGate gate;
  private final TradeParticipant participant = new TradeParticipant(this);
  private final TradeCoordinator coordinator = new TradeCoordinator(this, participant);
  private boolean unsaved;

  /** How many trades the actor has had a part of. */
  private long recorded;

  ActorTrades(
      EffectsContext post,
      ActorType<?> type,
      Activation activation,
      ActorEffects.Seat seat,
      ActorEffects effects,
      TurnGate gate) {
    this.gate = gate;
    this.post = post;
    this.shard = post.shard();
    this.type = type;
    this.activation = activation;
    this.seat = seat;
    this.effects = effects;
  }

  boolean isHeld() {
    return participant.isHeld();
  }

  TradeParticipant participant() {
    return participant;
  }

  boolean isInHeader() {
    return recorded > 0 || isUnderWay();
  }

  /** Whether the header has a trade that the shard's next owner must take up. */
  private boolean isUnderWay() {
    return participant.isHeld() || coordinator.hasUnapplied();
  }

  boolean unfinished() {
    return mayBeInSavedHeader() || coordinator.hasUndecided();
  }

  /** Whether the saved header has all that is under way. */
  boolean areSaved() {
    return !unsaved && !coordinator.hasUndecided() && !participant.isAwaited();
  }

  /** A trade that has ended stays in the saved header until a later turn. */
  boolean mayBeInSavedHeader() {
    return isUnderWay() || unsaved;
  }

  void read(Input in) {
    participant.read(in);
    coordinator.read(in);
    recorded = in.readVarLong();
  }

  void write(Output out) {
    participant.write(out);
    coordinator.write(out);
    out.writeVarLong(recorded);
  }

  /** Takes a call of {@link TradePart#METHOD} that has no stored outcome. */
  void begin(CallAttempt attempt) {
    CallMessage.Call call = attempt.call();
    List<TradePart> parts = partsOf(call);
    if (parts.isEmpty()) {
      attempt.answer(NO_TRADE);
    } else if (shard.forgotten().mayInclude(call.bornMs())) {
      attempt.answerAfterCommit(CallDates.TOO_OLD);
    } else {
      attempt.expose();
      coordinator.begin(
          call.id(),
          parts,
          shard.host().regionClock().nowMs(),
          attempt.player(),
          new Attempt(attempt));
    }
  }

  void receive(CallAttempt attempt) {
    TradeMessage message;
    try {
      message = TradeMessage.of(attempt.call().arguments());
    } catch (Malformed e) {
      attempt.answer(NO_TRADE);
      return;
    }
    switch (message) {
      case TradeMessage.Prepare it -> participant.receive(it, new Attempt(attempt));
      case TradeMessage.Apply it -> participant.receive(it, new Attempt(attempt));
      case TradeMessage.Abort it -> participant.receive(it, new Attempt(attempt));
      case TradeMessage.Inquiry it -> {
        shard.host().stats().add(HostStats.Event.TRADE_INQUIRY);
        coordinator.receive(it, new Attempt(attempt));
      }
    }
  }

  boolean hasPartsToRun() {
    return coordinator.hasUndecided() || participant.isAwaited();
  }

  /** The first half of a turn. The calls that waited for a hold go before the next one. */
  void settle() {
    if (participant.settle()) {
      seat.runQueued();
    }
  }

  /** The second half. */
  void advance(BooleanSupplier hasTime) {
    coordinator.decide(hasTime);
    if (!participant.isHeld()) {
      participant.prepareNext();
      if (participant.isHeld()) {
        coordinator.decide(hasTime);
      }
    }
    if (unsaved) {
      save();
    }
  }

  void pursue() {
    participant.pursue();
    coordinator.pursue();
  }

  void retire(Answer.Refused moving) {
    participant.retire(moving);
    coordinator.retire(moving);
  }

  @Override
  public ActorId id() {
    return activation.id();
  }

  @Override
  public String describe(ActorId actor) {
    return post.describe(actor);
  }

  @Override
  public long nowMs() {
    return shard.host().loop().millis();
  }

  @Override
  public long randomName() {
    return shard.host().loop().random().nextLong();
  }

  @Override
  public Answer rehearse(TradeMessage.Prepare prepare) {
    Answer answer = run(prepare.part(), prepare.coordinator(), prepare.player());
    if (!(answer instanceof Answer.Confirmed)) {
      return answer;
    }
    LiveState live = seat.live();
    byte[] delta =
        DeltaSearch.between(
            seat.savedState(), Objects.requireNonNull(live.encode()), MOST_CHANGED_BYTES);
    List<Effect> asked = live.takeEffects();
    seat.revert();
    return delta == null
        ? CHANGES_TOO_MUCH
        : new Answer.Confirmed(
            0,
            new Output()
                .writeVarLong(live.version())
                .writeRaw(delta)
                .writeList(asked, Effect::writeAny)
                .toBytes());
  }

  @Override
  public void apply(byte[] change, TradeRecord trade) {
    change(change, UnaryOperator.identity());
    keep(trade);
    save();
  }

  @Override
  public TradeRecord.Share shareOf(TradePart part, long ticket) {
    return new TradeRecord.Share(part, seat.location(), seat.savedVersion() + 1, ticket);
  }

  /**
   * Gives an actor that has gone back in time its parts of later trades. Save it next.
   *
   * @param mailbag keeps each part that fails now, and each letter that one may have sent before
   * @param remindersBy runs what had to run before a turn at a time
   */
  void redo(List<TradeRecord> missed, OutgoingLetters mailbag, LongConsumer remindersBy) {
    long beganNanos = shard.host().loop().nanos();
    for (TradeRecord trade : missed) {
      TradeRecord.Share own = trade.shareOf(id());
      long agoMs = trade.ageMs(shard.host().regionClock().nowMs());
      if (participant.releaseFor(trade) instanceof byte[] held) {
        change(held, asked -> mailbag.setLettersAside(asked, agoMs));
      } else if (own.canRunAgain()) {
        boolean hasTime = shard.host().loop().nanos() - beganNanos < LONGEST_REDO_NANOS;
        if (hasTime && runAgain(trade, remindersBy)) {
          effects.take(mailbag.setLettersAside(seat.live().takeEffects(), agoMs), seat.live());
        } else {
          mailbag.rejected(
              new Send(id(), own.part().method(), own.part().arguments(), null),
              DeadLetter.Cause.RESTORED);
        }
      }
      keep(trade);
      if (trade.shares().getFirst().actor().equals(id())) {
        coordinator.announce(trade);
      }
    }
  }

  private boolean runAgain(TradeRecord trade, LongConsumer remindersBy) {
    // A trade of disk format 6 has no time, and is older than any deferred reminder.
    remindersBy.accept(trade.beganMs());
    TradePart part = trade.shareOf(id()).part();
    return run(part, trade.shares().getFirst().actor(), "") instanceof Answer.Confirmed;
  }

  private Answer run(TradePart part, ActorId first, String player) {
    if (objectionTo(part.method()) instanceof Answer objection) {
      return objection;
    }
    long roomBytes = ActorEffects.ROOM_BYTES - effects.weightBytes();
    return new LetterRunner(post, id(), seat, gate)
        .runForCaller(
            new LetterRunner.Turn(first, 0, part.method(), part.arguments(), player, roomBytes));
  }

  private void keep(TradeRecord trade) {
    Answer kept = new Answer.Confirmed(++recorded, trade.toBytes());
    shard
        .outcomes()
        .keep(
            StoreKeys.trade(id(), recorded),
            new StoredOutcome(
                shard.clockS(), TradePart.METHOD, kept, 0, StoredOutcome.Term.LASTING));
  }

  private void change(byte[] change, UnaryOperator<List<Effect>> filter) {
    Input in = new Input(change);
    long version = in.readVarLong();
    if (version > seat.savedVersion()) {
      seat.resetLive(Delta.apply(seat.savedState(), in), version);
      effects.take(filter.apply(in.readList(Effect::readAny)), seat.live());
    } else {
      Check.that(type.instances() == Instances.MULTI, "an actor changed while a trade held it");
      LOG.error(
          "{} became multi-instance while a trade held it, and lacks its part; mend it by hand",
          describe(id()));
    }
  }

  @Override
  public void save() {
    unsaved = false;
    effects.save();
  }

  @Override
  public void saveSoon() {
    unsaved = true;
    requestTurn();
  }

  @Override
  public void send(ActorId to, TradeMessage message, Consumer<Answer> then) {
    Consumer<Answer> answered = activation.whileAwake(then);
    if (post.catalog().type(to.type()) != null || message instanceof TradeMessage.Inquiry) {
      ActorType<?> other = post.catalog().typeOrStandIn(to.type());
      post.caller()
          .call(
              Request.of(new LetterBatch.Method(other), to.key(), message.toBytes())
                  .withView(View.LATEST),
              answered);
    } else {
      shard.host().loop().execute(() -> answered.accept(OTHER_BUILD));
    }
  }

  @Override
  public void afterCommit(Runnable output) {
    shard.afterCommit(activation.pinned(output));
  }

  @Override
  public void requestTurn() {
    effects.want();
  }

  private @Nullable Answer objectionTo(int method) {
    if (type.instances() != Instances.SINGLE
        || (type.method(method) == null && !type.hasDropped(method))) {
      return OTHER_BUILD;
    }
    if (shard.stoppedRuns().pauseMs(id(), false) > 0 || !gate.isOpen()) {
      return StopCause.REFUSAL;
    }
    Answer unwritable = seat.live().unwritable();
    return seat.decodingStopped() ? StopCause.REFUSAL : unwritable;
  }

  /** Empty unless they are a trade that this actor coordinates. */
  private List<TradePart> partsOf(CallMessage.Call call) {
    try {
      List<TradePart> parts = new Input(call.arguments()).readList(TradePart::read);
      List<ActorId> actors =
          parts.stream().map(it -> ActorId.of(it.type(), it.key())).distinct().toList();
      return actors.indexOf(id()) == 0
              && actors.size() == parts.size()
              && parts.size() <= TradePart.MOST_PARTS
          ? parts
          : List.of();
    } catch (Malformed e) {
      return List.of();
    }
  }

  private final class Attempt implements TradeCoordinator.Client {
    private final CallAttempt attempt;

    Attempt(CallAttempt attempt) {
      this.attempt = attempt;
    }

    @Override
    public boolean answered() {
      return attempt.answered();
    }

    @Override
    public void answer(Answer answer) {
      attempt.answer(answer);
    }

    @Override
    public void answerAfterCommit(Answer answer) {
      attempt.answerAfterCommit(answer);
    }

    @Override
    public Answer remember(Answer.@Nullable Rejected failure) {
      shard
          .host()
          .stats()
          .add(failure == null ? HostStats.Event.TRADE_MADE : HostStats.Event.TRADE_REJECTED);
      Answer outcome =
          failure != null
              ? failure
              : new Answer.Confirmed(seat.savedVersion(), StoredState.NO_BYTES);
      seat.remember(attempt.call(), outcome);
      return outcome;
    }
  }
}
