package dev.tern.core.effects;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.effects.LetterBatch.Acknowledgement;
import dev.tern.core.state.Effect.Send;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One actor's letters to one other, from the first until the farewell is acknowledged. Each
 * delivery starts at the oldest, so a receiver never meets a gap.
 */
final class LetterChannel {
  /** With the largest letter on top, a delivery still fits the arguments of a call. */
  private static final int DELIVERY_BYTES = 256 << 10;

  private static final int FIRST_WAIT_MS = 100;
  private static final int LONGEST_WAIT_MS = 3200;

  /** A pair that keeps writing to each other never says farewell. */
  private static final int FAREWELL_AFTER_MS = 500;

  /** Stored in the stamp, above any time, to say that {@link #doubtfulThrough} follows. */
  private static final long HAS_DOUBTS = 1L << 62;

  private record Numbered(long number, Send letter) {}

  /**
   * @param cause is null if the receiver applied the letter, or rejected it deliberately
   * @param maybeHeard whether the sender may have acted on this before a restore took it back
   */
  record Outcome(
      Send letter, boolean rejected, DeadLetter.@Nullable Cause cause, boolean maybeHeard) {}

  final ActorId to;
  private final ArrayDeque<Numbered> letters = new ArrayDeque<>(2);
  private long lastNumber;
  private long stampMs;
  private long weightBytes;

  /** The last of the letters that the actor held when it was restored, or 0. */
  private long doubtfulThrough;

  private boolean underWay;
  private int waitMs;
  private long failingSinceMs;
  private long dueMs = Long.MIN_VALUE;

  LetterChannel(ActorId to) {
    this.to = to;
  }

  Stream<Send> letters() {
    return letters.stream().map(Numbered::letter);
  }

  long weightBytes() {
    return weightBytes;
  }

  void add(long number, Send letter, long wallMs) {
    Check.that(
        letters.isEmpty() || number > letters.getLast().number,
        "letters were numbered out of order");
    dueMs = waitMs == 0 ? Long.MIN_VALUE : dueMs;
    letters.add(new Numbered(number, letter));
    weightBytes += letter.weightBytes();
    lastNumber = number;
    stampMs = hasDoubts() ? stampMs : Math.max(stampMs, wallMs);
  }

  /**
   * Says that the receiver may have had the letters that are here, and even forgotten that. It
   * would then turn their stamp away, so they must never go under a later one.
   */
  void doubt() {
    doubtfulThrough = lastNumber;
  }

  private boolean hasDoubts() {
    return keepsAnyThrough(doubtfulThrough);
  }

  boolean keepsAnyThrough(long number) {
    return !letters.isEmpty() && letters.element().number <= number;
  }

  boolean lastFailed() {
    return waitMs > 0;
  }

  /** Whether its last six deliveries, or more, have all failed. */
  boolean keepsFailing() {
    return waitMs == LONGEST_WAIT_MS;
  }

  /** Starts afresh, if its failures began before then. */
  void forgetFailuresBefore(long ms) {
    if (waitMs > 0 && failingSinceMs < ms) {
      waitMs = 0;
      dueMs = Long.MIN_VALUE;
    }
  }

  boolean due(long nowMs) {
    return !underWay && nowMs >= dueMs;
  }

  /** The next delivery. No other leaves until it has {@link #failed} or been acknowledged. */
  LetterBatch depart(ActorId from, long backlogBytes) {
    underWay = true;
    List<LetterBatch.Item> items = new ArrayList<>();
    int bytes = 0;
    for (Numbered next : letters) {
      if (bytes >= DELIVERY_BYTES) {
        break;
      }
      Send it = next.letter;
      items.add(
          new LetterBatch.Item(
              next.number, it.method(), it.arguments(), it.player(), it.otherwise()));
      bytes += next.letter.weightBytes();
    }
    long floor = items.isEmpty() ? lastNumber + 1 : items.getFirst().number();
    return new LetterBatch(from, floor, stampMs, backlogBytes, items, doubtfulThrough);
  }

  /** A delivery departs as its sender arrives, which is before that is told to doubt. */
  LetterBatch withDoubts(LetterBatch it) {
    return new LetterBatch(
        it.from(), it.floor(), it.stampMs(), it.backlogBytes(), it.items(), doubtfulThrough);
  }

  void failed(long nowMs) {
    underWay = false;
    failingSinceMs = waitMs == 0 ? nowMs : failingSinceMs;
    waitMs = Math.clamp(2L * waitMs, FIRST_WAIT_MS, LONGEST_WAIT_MS);
    dueMs = nowMs + waitMs;
  }

  /**
   * Drops the letters that have had their turn, passes on what came of each, and returns whether
   * the channel is finished.
   */
  boolean acknowledged(
      LetterBatch sent, Acknowledgement ack, long nowMs, Consumer<Outcome> onOutcome) {
    if (sent.items().isEmpty() && letters.isEmpty()) {
      return true;
    }
    if (!sent.items().isEmpty() && ack.through() < sent.floor() && ack.restampMs() == 0) {
      // The receiver cannot give the first letter its turn yet.
      failed(nowMs);
      return false;
    }
    Set<Long> rejected = new HashSet<>(ack.rejected());
    Map<Long, DeadLetter.Cause> causes = new HashMap<>();
    ack.failures().forEach(failure -> causes.put(failure.number(), failure.cause()));
    while (keepsAnyThrough(ack.through())) {
      Numbered done = takeOldest();
      onOutcome.accept(
          new Outcome(
              done.letter,
              rejected.contains(done.number),
              causes.get(done.number),
              done.number <= doubtfulThrough));
    }
    while (ack.restampMs() != 0 && hasDoubts()) {
      onOutcome.accept(new Outcome(takeOldest().letter, true, DeadLetter.Cause.RESTORED, true));
    }
    stampMs = Math.max(stampMs, ack.restampMs());
    underWay = false;
    waitMs = 0;
    dueMs = letters.isEmpty() ? nowMs + FAREWELL_AFTER_MS : nowMs;
    return false;
  }

  /** A copy with each letter changed, or left out if the change gives null. */
  LetterChannel rewritten(Function<Send, @Nullable Send> change) {
    LetterChannel copy = new LetterChannel(to);
    for (Numbered it : letters) {
      if (change.apply(it.letter) instanceof Send changed) {
        copy.add(it.number, changed, stampMs);
      }
    }
    copy.lastNumber = lastNumber;
    copy.stampMs = stampMs;
    copy.doubtfulThrough = doubtfulThrough;
    return copy;
  }

  private Numbered takeOldest() {
    Numbered oldest = letters.remove();
    weightBytes -= oldest.letter.weightBytes();
    return oldest;
  }

  static LetterChannel read(Input in) {
    LetterChannel channel = new LetterChannel(ActorId.read(in));
    for (int left = in.readCount(); left > 0; left--) {
      channel.add(in.readVarLong(), Send.read(in), 0);
    }
    channel.lastNumber = in.readVarLong();
    long stamp = in.readVarLong();
    channel.stampMs = stamp & ~HAS_DOUBTS;
    channel.doubtfulThrough = (stamp & HAS_DOUBTS) == 0 ? 0 : in.readVarLong();
    return channel;
  }

  void write(Output out) {
    to.write(out);
    out.writeList(letters, (next, into) -> next.letter.write(into.writeVarLong(next.number)));
    out.writeVarLong(lastNumber);
    if (hasDoubts()) {
      out.writeVarLong(stampMs | HAS_DOUBTS).writeVarLong(doubtfulThrough);
    } else {
      out.writeVarLong(stampMs);
    }
  }
}
