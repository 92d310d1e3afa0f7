package dev.tern.core.effects;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.activation.Activation;
import dev.tern.core.effects.LetterBatch.Acknowledgement;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.Effect;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.StalledSends;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The letters that one actor has sent, until each has had its turn at its receiver. */
final class OutgoingLetters {
  private static final Logger LOG = LoggerFactory.getLogger(OutgoingLetters.class);

  /** An actor that writes to thousands leaves room in the host's caller for everyone else. */
  private static final int MAX_UNDER_WAY = 256;

  /**
   * Each era has numbers of its own, so an actor that was restored from a backup uses none again.
   * It is the cluster's era: a name that a new cluster's backups lack begins again in its first.
   */
  private static final int ERA_SHIFT = 40;

  /** An accepted loss may have taken back numbers that were used, so each skips this many. */
  private static final long NUMBERS_A_LOSS = 1L << 28;

  /** The header has {@link #losses} in the bits above any number, which in older ones are zero. */
  private static final int LOSSES_SHIFT = 58;

  private record Reply(LetterChannel channel, LetterBatch sent, Acknowledgement acknowledgement) {}

  private final EffectsContext post;
  private final Shard shard;
  private final ActorId id;
  private final Activation activation;
  private final ActorEffects.Seat seat;
  private final Runnable onReply;
  private final DeadLetters dead;
  private final Map<ActorId, LetterChannel> channels = new LinkedHashMap<>();
  private final List<Reply> replies = new ArrayList<>(0);
  private final StalledSends stalled = new StalledSends();
  private long lastNumber;

  /** How many of the shard's accepted losses the last number allows for. */
  private long losses;

  private long weightBytes;
  private int underWay;

  /** Whether the shard's outbox holds the mark that makes its next owner wake this actor. */
  private boolean marked;

  /** {@code onReply} asks for a turn in which to {@link #takeReplies}. */
  OutgoingLetters(
      EffectsContext post,
      ActorId id,
      Activation activation,
      ActorEffects.Seat seat,
      DeadLetters dead,
      Runnable onReply) {
    this.post = post;
    this.shard = post.shard();
    this.id = id;
    this.activation = activation;
    this.seat = seat;
    this.dead = dead;
    this.onReply = onReply;
  }

  boolean isEmpty() {
    return channels.isEmpty();
  }

  long weightBytes() {
    return weightBytes;
  }

  /** Whether no receiver is left that might take its letters now. */
  boolean triedAll() {
    return sendsNothing()
        || channels.values().stream().allMatch(it -> it.lastFailed() || stalls(it));
  }

  StalledSends stalled() {
    return stalled;
  }

  /** Follows the letters that are here now, for as long as the actor has not {@code moved}. */
  DeliveryProgress departures(long returnedAtMs, BooleanSupplier moved) {
    for (LetterChannel channel : channels.values()) {
      channel.forgetFailuresBefore(returnedAtMs);
      changed(channel);
    }
    long through = lastNumber;
    return new DeliveryProgress() {
      @Override
      public boolean pending() {
        return channels.values().stream()
            .anyMatch(it -> it.keepsAnyThrough(through) && !stalls(it));
      }

      @Override
      public boolean stuck() {
        return moved.getAsBoolean() || stalled.weightBytes() > ActorEffects.ROOM_BYTES / 2;
      }
    };
  }

  private boolean stalls(LetterChannel channel) {
    return channel.keepsFailing() || post.catalog().type(channel.to.type()) == null;
  }

  /** Keeps {@link #stalled} up to date, which is read too often to be worked out each time. */
  private void changed(LetterChannel channel) {
    if (stalls(channel) && channels.containsKey(channel.to)) {
      stalled.set(channel.to, channel.weightBytes());
    } else {
      stalled.remove(channel.to);
    }
  }

  /** Adds a letter. The header must be saved in the same turn. */
  void add(Send letter) {
    shard.host().stats().add(HostStats.Event.LETTER_SENT);
    weightBytes += letter.weightBytes();
    long wallMs = shard.host().loop().wallMs();
    LetterChannel channel = channels.computeIfAbsent(letter.to(), LetterChannel::new);
    channel.add(nextNumber(), letter, wallMs);
    changed(channel);
  }

  /** The era in which a letter was written. */
  static int eraOf(long number) {
    return (int) (number >>> ERA_SHIFT);
  }

  private long nextNumber() {
    skipLostNumbers();
    return ++lastNumber;
  }

  /** Passes all that the actor may have used before a restore or an accepted loss took it back. */
  private void skipLostNumbers() {
    int era = Math.max(seat.location().era(), shard.host().cluster().topology().era());
    lastNumber = Math.max(lastNumber, (long) era << ERA_SHIFT);
    if (losses < shard.acceptedLosses()) {
      lastNumber += (shard.acceptedLosses() - losses) * NUMBERS_A_LOSS;
      losses = shard.acceptedLosses();
    }
  }

  /**
   * The actor may have lived in the leaver, until an accepted loss took its very creation. That was
   * the only region then, so this one's id is higher.
   */
  void createdForLeaver() {
    skipLostNumbers();
    lastNumber += shard.host().cluster().region() * (Store.MAX_LOSSES + 1) * NUMBERS_A_LOSS;
  }

  /** Says that the letters here may have had their turns, in a past that a restore has undone. */
  void doubt() {
    channels.values().forEach(LetterChannel::doubt);
  }

  /**
   * Takes the effects of an update that may have run before. It keeps as dead each letter that may
   * have been sent since, at once or after a delay, and returns what is left to do.
   *
   * @param agoMs the longest that the earlier run may lie back
   */
  List<Effect> setLettersAside(List<Effect> asked, long agoMs) {
    long nowMs = shard.host().regionClock().nowMs();
    List<Effect> left = new ArrayList<>();
    for (Effect effect : asked) {
      switch (effect) {
        case Send letter -> rejected(letter, DeadLetter.Cause.RESTORED);
        case Effect.TaskStart(Send letter) -> rejected(letter, DeadLetter.Cause.RESTORED);
        case Effect.Reminder it when it.schedule() != null ->
            left.add(it.dueMs() <= nowMs ? it.nextAfter(nowMs) : it);
        case Effect.Reminder it when it.termEndMs() <= agoMs ->
            left.add(setAside(it.name(), it.letter()));
        case Effect.Timer it when it.delayMs() <= agoMs ->
            left.add(setAside(it.name(), it.letter()));
        case Effect.LaterDeletion it when it.delayMs() <= agoMs ->
            left.addAll(ActorExpiry.repeated(id, it));
        default -> left.add(effect);
      }
    }
    return left;
  }

  private Effect setAside(String name, Send letter) {
    rejected(letter, DeadLetter.Cause.RESTORED);
    return new Effect.Cancellation(name);
  }

  /**
   * Sends what stands in for a rejected letter, or else keeps one that failed or is owed. Nothing
   * stands in for one that may have been applied.
   */
  void rejected(Send letter, DeadLetter.@Nullable Cause cause) {
    // A series that keeps failing would fill the actor with dead letters, or the log with lines.
    if (letter.repeats()
        && cause != DeadLetter.Cause.RESTORED
        && (cause == null || dead.hasOneOf(letter.method()))) {
      return;
    }
    Send otherwise = letter.otherwise();
    if (otherwise != null && cause != DeadLetter.Cause.RESTORED) {
      shard.host().stats().add(HostStats.Event.LETTER_REPLACED);
      add(otherwise.causedBy(letter.player()));
    } else if (cause != null || letter.doubt() == Send.Doubt.OWED) {
      DeadLetter.Cause why = cause != null ? cause : DeadLetter.Cause.RESTORED;
      dead.add(
          new DeadLetter(nextNumber(), shard.host().loop().wallMs(), why, letter.repeating(false)));
    } else {
      shard.host().stats().add(HostStats.Event.LETTER_DROPPED);
      LOG.info(
          "{} rejected a letter from {}; use orElse to act on that",
          post.describe(letter),
          post.describe(id));
    }
  }

  /** Returns whether there were any, in which case the header must be saved in the same turn. */
  boolean takeReplies() {
    List<LetterChannel.Outcome> outcomes = new ArrayList<>();
    long nowMs = shard.host().loop().millis();
    for (Reply reply : replies) {
      LetterChannel channel = reply.channel();
      weightBytes -= channel.weightBytes();
      if (channel.acknowledged(reply.sent(), reply.acknowledgement(), nowMs, outcomes::add)) {
        channels.remove(channel.to);
      }
      weightBytes += channel.weightBytes();
      changed(channel);
    }
    boolean any = !replies.isEmpty();
    if (any) {
      outcomes.stream().filter(LetterChannel.Outcome::rejected).forEach(this::cameBack);
    }
    replies.clear();
    return any;
  }

  /** A fallback that the actor had sent to itself went back with it. Any other may stand. */
  private void cameBack(LetterChannel.Outcome outcome) {
    Send letter = outcome.letter();
    if (outcome.maybeHeard()
        && outcome.cause() != DeadLetter.Cause.RESTORED
        && letter.otherwise() instanceof Send otherwise
        && !otherwise.to().equals(id)) {
      rejected(otherwise.causedBy(letter.player()), DeadLetter.Cause.RESTORED);
    } else {
      rejected(letter, outcome.cause());
    }
  }

  /** Holds at the gate a delivery for each channel that is due one. */
  void dispatch(long backlogBytes, boolean needsMarkAnyway) {
    mark(needsMarkAnyway || needsMark());
    if (sendsNothing()) {
      return;
    }
    long nowMs = shard.host().loop().millis();
    for (LetterChannel channel : channels.values()) {
      if (underWay == MAX_UNDER_WAY) {
        return;
      }
      // If this build lacks the type, its letters wait for one that has it.
      if (channel.due(nowMs) && post.catalog().type(channel.to.type()) instanceof ActorType<?> it) {
        underWay++;
        LetterBatch delivery = channel.depart(id, backlogBytes);
        shard.afterCommit(activation.pinned(() -> deliver(it, channel, delivery)));
      }
    }
  }

  /** A build that lacks the sender's own type could not save what comes of a letter. */
  private boolean sendsNothing() {
    return post.catalog().type(id.type()) == null;
  }

  /** Says that the actor has come from another region, whose outbox held its mark. */
  void arrived() {
    marked = false;
    losses = shard.acceptedLosses();
  }

  /** Says that the actor is being handed to another region, which knows nothing of losses here. */
  void retire() {
    skipLostNumbers();
    mark(false);
  }

  void mark(boolean wanted) {
    if (wanted != marked) {
      marked = wanted;
      if (wanted) {
        shard.put(StoreKeys.mail(id), StoredState.NO_BYTES);
      } else {
        shard.delete(StoreKeys.mail(id));
      }
    }
  }

  void read(Input in) {
    long numbering = in.readVarLong();
    losses = numbering >>> LOSSES_SHIFT;
    lastNumber = numbering - (losses << LOSSES_SHIFT);
    for (LetterChannel channel : in.readList(LetterChannel::read)) {
      channels.put(channel.to, channel);
      weightBytes += channel.weightBytes();
      changed(channel);
    }
    dead.read(in);
  }

  /** Works out, of an actor that has just been read, whether its mark is in the outbox. */
  void assumeMark(boolean needsMarkAnyway) {
    marked = needsMarkAnyway || needsMark();
  }

  private boolean needsMark() {
    return !channels.isEmpty() || !dead.isEmpty();
  }

  void write(Output out) {
    out.writeVarLong(losses << LOSSES_SHIFT | lastNumber)
        .writeList(channels.values(), LetterChannel::write);
    dead.write(out);
  }

  private void deliver(ActorType<?> type, LetterChannel channel, LetterBatch delivery) {
    if (shard.host().cluster().topology().lacks(channel.to.birthRegion())) {
      returnIfNoSuchRegion(channel, delivery);
      return;
    }
    post.caller()
        .call(
            channel.withDoubts(delivery).toRequest(type, channel.to),
            activation.<Answer>whileAwake(answer -> answered(channel, delivery, answer)));
  }

  /**
   * A region that has not joined by now can have been given none of these letters, so they count as
   * rejected. That says nothing of later letters, by when it may have joined.
   */
  private void returnIfNoSuchRegion(LetterChannel channel, LetterBatch sent) {
    Consumer<Boolean> checked =
        neverJoined -> {
          if (neverJoined) {
            shard.host().stats().add(HostStats.Event.LETTER_MISADDRESSED, sent.items().size());
            acknowledged(channel, sent, Acknowledgement.rejecting(sent));
          } else {
            failed(channel);
          }
        };
    shard.host().regionCheck().neverJoined(channel.to.birthRegion(), activation.pinned(checked));
  }

  /** No failure is final, because an earlier attempt may have got through. */
  private void answered(LetterChannel channel, LetterBatch sent, Answer answer) {
    if (answer instanceof Answer.Confirmed it && it.result() instanceof byte[] result) {
      acknowledged(channel, sent, Acknowledgement.of(result));
    } else {
      failed(channel);
    }
  }

  private void acknowledged(
      LetterChannel channel, LetterBatch sent, Acknowledgement acknowledgement) {
    underWay--;
    replies.add(new Reply(channel, sent, acknowledgement));
    onReply.run();
  }

  private void failed(LetterChannel channel) {
    underWay--;
    shard.host().stats().add(HostStats.Event.DELIVERY_FAILED);
    channel.failed(shard.host().loop().millis());
    changed(channel);
    // To the back, or thousands that keep failing would take every place from those behind them.
    channels.put(channel.to, channels.remove(channel.to));
  }
}
