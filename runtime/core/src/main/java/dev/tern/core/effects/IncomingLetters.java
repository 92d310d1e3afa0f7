package dev.tern.core.effects;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The deliveries that have reached one actor. They are opened together, to share one save. */
final class IncomingLetters {
  private static final Logger LOG = LoggerFactory.getLogger(IncomingLetters.class);

  /** Bounds the work of lining letters up, for most of which there may then be no time. */
  private static final int MOST_LETTERS = 16_384;

  private record Arrival(CallAttempt attempt, LetterBatch delivery) {}

  private final Shard shard;
  private final ActorType<?> type;
  private final SenderPositions senders = new SenderPositions();
  private final Queue<Arrival> arrivals = new ArrayDeque<>(1);

  IncomingLetters(Shard shard, ActorType<?> type) {
    this.shard = shard;
    this.type = type;
  }

  boolean isEmpty() {
    return arrivals.isEmpty();
  }

  void add(CallAttempt attempt) {
    // One that ran out of time while the actor waited for its turn is being sent again.
    while (!arrivals.isEmpty() && arrivals.element().attempt().answered()) {
      arrivals.remove();
    }
    try {
      arrivals.add(new Arrival(attempt, LetterBatch.of(attempt.call().arguments())));
    } catch (Malformed e) {
      attempt.answer(new Answer.Invalid(Answer.Flaw.MALFORMED, "this is no delivery of letters"));
    }
  }

  void refuseAll(Answer.Refused refusal) {
    arrivals.forEach(arrival -> arrival.attempt().answer(refusal));
    arrivals.clear();
  }

  /**
   * Gives each new letter its turn, and holds the acknowledgements at the gate. The actor must be
   * saved in the same turn.
   *
   * @param roomBytes for a delivery, what its letters may have the actor send and schedule
   * @param era the actor's
   * @return whether it applied letters, all of which may have had a turn that a restore undid
   */
  boolean open(LetterRunner turns, int era, ToLongFunction<LetterBatch> roomBytes) {
    long wallMs = shard.host().loop().wallMs();
    senders.forget(wallMs);
    List<LetterRunner.Turn> fresh = freshLetters(roomBytes);
    List<LetterRunner.Turn> repeated = era == 0 ? List.of() : perhapsRepeated(fresh, era);
    // The others come again, so that their effects are not taken for repeated ones.
    List<LetterRunner.Turn> letters = repeated.isEmpty() ? fresh : repeated;
    List<Answer> answers = turns.run(letters);
    for (int i = 0; i < letters.size(); i++) {
      if (!(answers.get(i) instanceof Answer.Refused)) {
        LetterRunner.Turn letter = letters.get(i);
        senders.hadTurn(letter.from(), letter.number(), answers.get(i) instanceof Answer.Confirmed);
        if (LetterRunner.failure(answers.get(i)) instanceof DeadLetter.Cause cause) {
          senders.failed(letter.from(), letter.number(), cause);
        }
      }
    }
    for (Arrival arrival : arrivals) {
      LetterBatch.Acknowledgement answer = senders.acknowledge(arrival.delivery(), wallMs);
      shard.host().stats().add(HostStats.Event.DELIVERY_RESTAMPED, answer.restampMs() == 0 ? 0 : 1);
      arrival.attempt().answerAfterCommit(new Answer.Confirmed(0, answer.toBytes()));
    }
    arrivals.clear();
    return !repeated.isEmpty() && answers.stream().anyMatch(Answer.Confirmed.class::isInstance);
  }

  /** Those that both their sender and this actor have been taken back to before. */
  private List<LetterRunner.Turn> perhapsRepeated(List<LetterRunner.Turn> letters, int era) {
    Map<ActorId, Long> doubts = new HashMap<>();
    arrivals.forEach(
        it -> doubts.merge(it.delivery().from(), it.delivery().doubtfulThrough(), Math::max));
    return letters.stream()
        .filter(it -> it.number() <= doubts.getOrDefault(it.from(), 0L))
        .filter(it -> OutgoingLetters.eraOf(it.number()) < era)
        .toList();
  }

  void read(Input in) {
    senders.read(in);
  }

  void write(Output out) {
    senders.forget(shard.host().loop().wallMs());
    senders.write(out);
  }

  /**
   * From one delivery of each sender, since two may overlap. The other is sent again if need be.
   */
  private List<LetterRunner.Turn> freshLetters(ToLongFunction<LetterBatch> roomBytes) {
    List<LetterRunner.Turn> letters = new ArrayList<>();
    Set<ActorId> heard = new HashSet<>();
    for (Arrival arrival : arrivals) {
      LetterBatch delivery = arrival.delivery();
      List<LetterBatch.Item> fresh = senders.admit(delivery);
      shard
          .host()
          .stats()
          .add(HostStats.Event.LETTER_REPEATED, delivery.items().size() - fresh.size());
      if (!fresh.isEmpty() && heard.add(delivery.from())) {
        long room = roomBytes.applyAsLong(delivery);
        int share = Math.max(1, MOST_LETTERS / arrivals.size());
        for (LetterBatch.Item item : fresh.subList(0, Math.min(share, fresh.size()))) {
          if (!canOpen(item.method())) {
            break;
          }
          letters.add(
              new LetterRunner.Turn(
                  delivery.from(),
                  item.number(),
                  item.method(),
                  item.arguments(),
                  item.player(),
                  room,
                  item.otherwise(),
                  false));
        }
      }
    }
    return letters;
  }

  /**
   * A letter for a method that this build lacks waits for one that has it, as in an upgrade. If the
   * method was dropped it has its turn, and is rejected.
   */
  boolean canOpen(int method) {
    boolean known =
        type.method(method) instanceof ActorMethod it
            ? it.kind() != ActorMethod.Kind.QUERY
            : type.hasDropped(method);
    if (!known) {
      LOG.warn(
          "a letter awaits a method that this build of {} lacks; deploy one that has it",
          type.name());
    }
    return known;
  }
}
