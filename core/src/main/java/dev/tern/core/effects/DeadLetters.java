package dev.tern.core.effects;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.effects.DeadLetterOrder.Action;
import dev.tern.core.effects.DeadLetterOrder.Report;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Effect.Send;
import dev.tern.core.state.FailedSends;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One actor's {@link DeadLetter}s. They are in its header, so each is saved in the batch that takes
 * it off its channel, and goes wherever the actor goes. They take up the room of further letters of
 * their method, so a full list holds its sender back, and loses nothing.
 */
final class DeadLetters {
  private static final Logger LOG = LoggerFactory.getLogger(DeadLetters.class);

  /** With the largest letter on top, a report still fits the result of a call. */
  private static final int PAGE_BYTES = 64 << 10;

  private record Asked(Attempt attempt, DeadLetterOrder order) {}

  private final Post post;
  private final ActorId id;
  private final List<DeadLetter> letters = new ArrayList<>(0);
  private final List<Asked> orders = new ArrayList<>(0);
  private long weightBytes;

  /** Null if it must be worked out again. */
  private @Nullable FailedSends byMethod;

  DeadLetters(Post post, ActorId id) {
    this.post = post;
    this.id = id;
  }

  boolean isEmpty() {
    return letters.isEmpty();
  }

  long weightBytes() {
    return weightBytes;
  }

  FailedSends byMethod() {
    if (letters.isEmpty()) {
      return FailedSends.NONE;
    }
    if (byMethod == null) {
      byMethod = FailedSends.of(letters.stream().map(DeadLetter::letter));
    }
    return byMethod;
  }

  /** The header must be saved in the same turn. */
  void add(DeadLetter dead) {
    if (letters.isEmpty()) {
      LOG.warn(
          "a letter from {} for {} failed: {}. It is kept; see 'tern letters list'",
          post.describe(id),
          post.describe(dead.letter()),
          dead.cause().phrase());
    }
    post.shard().site().stats().add(Stats.Event.LETTER_DEAD);
    letters.add(dead);
    byMethod = null;
    weightBytes += dead.letter().weightBytes();
    index(letters.size());
  }

  void ask(Attempt attempt) {
    try {
      orders.add(new Asked(attempt, DeadLetterOrder.of(attempt.call().arguments())));
    } catch (Malformed e) {
      attempt.answer(new Answer.Invalid(Answer.Flaw.MALFORMED, "this is no order about letters"));
    }
  }

  /**
   * Returns whether a letter was taken off, in which case the header must be saved in this turn.
   */
  boolean obeyOrders(Consumer<Send> resend) {
    int before = letters.size();
    for (Asked asked : orders) {
      Report report = obey(asked.order(), resend);
      asked.attempt().answerAfterCommit(new Answer.Confirmed(0, report.toBytes()));
    }
    orders.clear();
    return letters.size() != before;
  }

  /** Has the shard count these letters, because the actor has come to it. */
  void enter() {
    if (!letters.isEmpty()) {
      index(letters.size());
    }
  }

  void leave(Answer.Refused moving) {
    orders.forEach(asked -> asked.attempt().answer(moving));
    orders.clear();
    if (!letters.isEmpty()) {
      index(0);
    }
  }

  void read(Input in) {
    letters.addAll(in.readList(DeadLetter::read));
    letters.forEach(dead -> weightBytes += dead.letter().weightBytes());
  }

  void write(Output out) {
    out.writeList(letters, DeadLetter::write);
  }

  private Report obey(DeadLetterOrder order, Consumer<Send> resend) {
    List<DeadLetter> matched = letters.stream().filter(order::covers).toList();
    if (order.action() == Action.LIST) {
      int shown = 0;
      for (long bytes = 0; shown < matched.size() && bytes < PAGE_BYTES; shown++) {
        bytes += matched.get(shown).letter().weightBytes();
      }
      return new Report(matched.size(), matched.subList(0, shown));
    }
    letters.removeIf(order::covers);
    byMethod = null;
    index(letters.size());
    for (DeadLetter dead : matched) {
      weightBytes -= dead.letter().weightBytes();
      if (order.action() == Action.RETRY) {
        post.shard().site().stats().add(Stats.Event.DEAD_LETTER_RETRIED);
        resend.accept(dead.letter());
      } else {
        post.shard().site().stats().add(Stats.Event.DEAD_LETTER_DROPPED);
      }
    }
    return new Report(matched.size(), List.of());
  }

  private void index(int count) {
    String type = Objects.requireNonNull(post.catalog().type(id.type())).name();
    post.deadLetters().set(type + "/" + id.key(), count);
  }
}
