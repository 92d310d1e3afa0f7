package dev.tern.core.caller;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.SendOrder.Place;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's {@linkplain Pooling pool}. A player never sees its numbers. Nor is he told that one
 * was lost, since his key may yet come by another way: the copy is then asked by the key.
 *
 * <p>A failover leaves a second's updates in doubt at once, and an account for each repeat would
 * keep the new host overloaded. So such a number is held for a while, and its repeat is sent under
 * it.
 *
 * <p>A stream may name a number as an update's {@code after} only if no other stream ever sends it.
 * Otherwise the copy could hold that number, and yet have no mark of this stream.
 */
final class PooledUpdates {
  /**
   * A key's second only names a page, but one that all could name for long would grow too large.
   */
  private static final long MOST_SKEW_S = 15;

  /** Longer than a client waits between two attempts. */
  private static final long HELD_MS = 10_000;

  private static final long RELEASE_EVERY_MS = 1000;

  private record Name(ActorId actor, int method, NumberedKey key) {}

  private record Held(PendingCall call, long untilMs) {}

  /** Makes a call under its key alone, as one that may be a repeat, within its first deadline. */
  interface Fallback {
    void repeat(
        Request request, NumberedKey key, Place place, long openedMs, Consumer<Answer> listener);
  }

  final NumberedUpdates numbers;
  final Crowds crowds = new Crowds();

  private final Loop loop;
  private final Routes routes;
  private final WatchedUpdates watched;
  private final Fallback fallback;

  /** Oldest first. Each keeps its lane's floor down, so the bound on that bounds them. */
  private final SequencedMap<Name, Held> held = new LinkedHashMap<>(0);

  private boolean releasing;

  PooledUpdates(
      Loop loop,
      Routes routes,
      NumberedUpdates numbers,
      WatchedUpdates watched,
      Fallback fallback) {
    this.loop = loop;
    this.routes = routes;
    this.numbers = numbers;
    this.watched = watched;
    this.fallback = fallback;
  }

  private boolean suits(ActorId actor, NumberedKey key) {
    long nowMs = loop.millis();
    return key.page() instanceof Pooling.Page page
        && page.pool() == numbers.client()
        && Math.abs(page.second() - routes.dateMs(nowMs) / 1000) <= MOST_SKEW_S
        && isActive(key)
        && crowds.add(actor, key.stream(), nowMs);
  }

  /**
   * Whether to pool a call: as the first under its key, or under the number of an earlier one.
   *
   * @param fresh whether its client knows that no earlier attempt can have been applied
   */
  boolean takes(ActorId actor, Request request, NumberedKey key, boolean fresh, Place place) {
    Held earlier = held.isEmpty() ? null : held.get(new Name(actor, request.method().id(), key));
    if (earlier == null) {
      return fresh && suits(actor, key);
    }
    Place before = Objects.requireNonNull(earlier.call().place);
    return isActive(key)
        && (before.position.equals(place.position)
            || before.stream.tryDisown(before.position.serial()));
  }

  /** As {@link NumberedUpdates#number}, for a call that it {@link #takes}. */
  @Nullable PendingCall number(
      ActorId actor,
      Request request,
      NumberedKey key,
      Place place,
      int maxSpan,
      Consumer<Answer> listener) {
    Held earlier = held.isEmpty() ? null : held.remove(new Name(actor, request.method().id(), key));
    Answers answers = new Answers(key, place.stream, place.position.serial(), listener);
    PendingCall call =
        earlier == null
            ? numbers.number(actor, request, place, maxSpan, answers)
            : numbers.resume(earlier.call(), request, place, answers);
    if (call != null) {
      answers.unanswered = call;
      answers.number = call.id.sequence();
      long after =
          place.stream.pool(request, earlier == null ? answers.number : Pooling.Key.AFTER_UNKNOWN);
      call.key = key;
      call.pooling = new Pooling.Key(key.id(), Objects.requireNonNull(key.page()).second(), after);
    }
    return call;
  }

  private boolean isActive(NumberedKey key) {
    return key.region() == routes.region()
        && routes.topology().is(key.region(), Topology.Standing.ACTIVE);
  }

  private void hold(PendingCall call, NumberedKey key) {
    Name name = new Name(call.actor, Objects.requireNonNull(call.request).method().id(), key);
    if (held.putIfAbsent(name, new Held(call, loop.millis() + HELD_MS)) != null) {
      numbers.release(call);
    } else if (!releasing) {
      releasing = true;
      loop.scheduleMs(RELEASE_EVERY_MS, this::releaseOverdue);
    }
  }

  private void releaseOverdue() {
    // First, so that a failure below cannot leave the other numbers held for good.
    releasing = !held.isEmpty();
    if (releasing) {
      loop.scheduleMs(RELEASE_EVERY_MS, this::releaseOverdue);
    }
    long nowMs = loop.millis();
    while (!held.isEmpty() && held.firstEntry().getValue().untilMs() <= nowMs) {
      numbers.release(held.pollFirstEntry().getValue().call());
    }
  }

  /** Turns what is said of a number into what its player may be told. */
  private final class Answers implements Consumer<Answer> {
    final NumberedKey key;
    final UpdateStream stream;
    final Consumer<Answer> listener;
    final long serial;
    long number;

    /** The one until the update is tentative, and the other from then on. */
    @Nullable PendingCall unanswered;

    @Nullable UpdateReceipt receipt;

    Answers(NumberedKey key, UpdateStream stream, long serial, Consumer<Answer> listener) {
      this.serial = serial;
      this.key = key;
      this.stream = stream;
      this.listener = listener;
    }

    @Override
    public void accept(Answer answer) {
      switch (answer) {
        case Answer.Tentative it when it.receipt() instanceof UpdateReceipt ofNumber -> {
          unanswered = null;
          receipt = ofNumber.withId(key.id()).inPage(key.page());
          listener.accept(it.withReceipt(receipt));
        }
        case Answer.Rejected it when it.lost() && receipt != null ->
            watched.takeOver(receipt, listener);
        case Answer.Rejected it when it.lost() -> repeat(Objects.requireNonNull(unanswered));
        case Answer.Confirmed _, Answer.Rejected _ -> {
          stream.decided(serial, number);
          listener.accept(answer);
        }
        default -> {
          if (unanswered != null && unanswered.isHeldAfter(answer)) {
            hold(unanswered, key);
          }
          listener.accept(answer);
        }
      }
    }

    /** A player who was refused may send the key as fresh again, and no page would be read. */
    private void repeat(PendingCall call) {
      fallback.repeat(
          Objects.requireNonNull(call.request).withBornMs(call.bornMs),
          key,
          new Place(stream, Objects.requireNonNull(call.place).position),
          call.openedMs,
          answer -> {
            boolean refused = answer instanceof Answer.Refused || AnswerCodec.turnedAway(answer);
            listener.accept(refused && call.doubtful ? AnswerCodec.UNANSWERED : answer);
          });
    }
  }
}
