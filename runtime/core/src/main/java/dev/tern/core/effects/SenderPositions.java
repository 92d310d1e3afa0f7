package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.effects.LetterBatch.Acknowledgement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * How far an actor has got with each sender's letters.
 *
 * <p>A sender is forgotten after its farewell, or a popular actor would grow for ever. A stale
 * delivery could then pass for new, so forgetting raises a horizon to the sender's stamp, and a
 * stranger is heard only with a stamp above the horizon. A live sender that is turned away saves a
 * later stamp and comes again; a stale message cannot. Wrong clocks thus cost only a round trip.
 */
final class SenderPositions {
  /** How far the horizon stays behind the clock, so that a fresh letter is seldom turned away. */
  private static final long HORIZON_LAG_MS = 3000;

  /** Some 60,000 senders with short keys. They are in the header, which must fit a batch. */
  private static final int MOST_BYTES = 4 << 20;

  private static final int SENDER_BYTES = 40;

  private static final class Sender {
    long through;
    long floor;
    long stampMs;
    final List<Long> rejected = new ArrayList<>(0);
    final List<LetterBatch.Failure> failures = new ArrayList<>(0);
  }

  private final Map<ActorId, Sender> senders = new LinkedHashMap<>();
  private long horizonMs;
  private long weightBytes;

  /** Takes note of a delivery, and returns its letters that are due their turn. */
  List<LetterBatch.Item> admit(LetterBatch delivery) {
    if (!senders.containsKey(delivery.from())
        && (delivery.items().isEmpty()
            || delivery.stampMs() <= horizonMs
            || weightBytes >= MOST_BYTES)) {
      return List.of();
    }
    Sender sender = open(delivery.from());
    sender.floor = Math.max(sender.floor, delivery.floor());
    sender.stampMs = Math.max(sender.stampMs, delivery.stampMs());
    sender.rejected.removeIf(number -> number < sender.floor);
    sender.failures.removeIf(failure -> failure.number() < sender.floor);
    // A sender that was forgotten and is back may be through with nothing yet. Its floor tells.
    long firstDue = Math.max(sender.through + 1, sender.floor);
    return delivery.items().stream().filter(item -> item.number() >= firstDue).toList();
  }

  /** Takes note of the next letter of an admitted delivery. */
  void hadTurn(ActorId from, long number, boolean applied) {
    Sender sender = Objects.requireNonNull(senders.get(from));
    Check.that(number > sender.through, "a letter had two turns, or came out of order");
    sender.through = number;
    if (!applied) {
      sender.rejected.add(number);
    }
  }

  /** Says that a letter which was not applied failed by no decision of the actor's. */
  void failed(ActorId from, long number, DeadLetter.Cause cause) {
    Objects.requireNonNull(senders.get(from)).failures.add(new LetterBatch.Failure(number, cause));
  }

  Acknowledgement acknowledge(LetterBatch delivery, long wallMs) {
    Sender sender = senders.get(delivery.from());
    if (sender != null) {
      return new Acknowledgement(
          sender.through, List.copyOf(sender.rejected), List.copyOf(sender.failures), 0);
    }
    boolean tooOld = !delivery.items().isEmpty() && delivery.stampMs() <= horizonMs;
    return new Acknowledgement(
        0, List.of(), List.of(), tooOld ? Math.max(horizonMs + 1, wallMs) : 0);
  }

  /** Forgets those who finished with their letters a while ago, or at all if room is short. */
  void forget(long wallMs) {
    long beforeMs = weightBytes >= MOST_BYTES ? Long.MAX_VALUE : wallMs - HORIZON_LAG_MS;
    for (var each = senders.entrySet().iterator(); each.hasNext(); ) {
      Map.Entry<ActorId, Sender> entry = each.next();
      Sender sender = entry.getValue();
      if (sender.floor > sender.through && sender.stampMs < beforeMs) {
        horizonMs = Math.max(horizonMs, sender.stampMs);
        weightBytes -= SENDER_BYTES + entry.getKey().keyBytes();
        each.remove();
      }
    }
  }

  void read(Input in) {
    horizonMs = in.readVarLong();
    for (int left = in.readCount(); left > 0; left--) {
      Sender sender = open(ActorId.read(in));
      sender.through = in.readVarLong();
      sender.floor = in.readVarLong();
      sender.stampMs = in.readVarLong();
      sender.rejected.addAll(in.readList(Input::readVarLong));
      sender.failures.addAll(in.readList(LetterBatch.Failure::read));
    }
  }

  void write(Output out) {
    out.writeVarLong(horizonMs).writeVarLong(senders.size());
    senders.forEach(
        (id, sender) -> {
          id.write(out);
          out.writeVarLong(sender.through).writeVarLong(sender.floor).writeVarLong(sender.stampMs);
          out.writeList(sender.rejected, (number, to) -> to.writeVarLong(number));
          out.writeList(sender.failures, LetterBatch.Failure::write);
        });
  }

  private Sender open(ActorId id) {
    weightBytes += senders.containsKey(id) ? 0 : SENDER_BYTES + id.keyBytes();
    return senders.computeIfAbsent(id, _ -> new Sender());
  }
}
