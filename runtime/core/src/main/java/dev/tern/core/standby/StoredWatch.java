package dev.tern.core.standby;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import java.util.BitSet;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds out for one loop's {@link StandbyGate} how far the region's logs are stored.
 *
 * <p>It has one question under way, which is answered when the oldest output can leave. That goes
 * to the {@linkplain Shipping#GATHERER leader that hears of all groups}, unless only one group is
 * lacking. Only when that takes long is each group asked, so no leader can hold up the others'
 * word.
 */
final class StoredWatch {
  /** Longer than a standby takes that keeps up, and shorter than it takes to turn to the spare. */
  private static final int ASK_EACH_AFTER_MS = 400;

  /** A group that lags by more is catching up, and may have the link while another waits. */
  private static final int FAR_BEHIND_MS = 3000;

  private static final int ASK_AGAIN_MS = 20;
  private static final long NEVER = Long.MAX_VALUE;

  private final Loop loop;
  private final Supplier<@Nullable Shipping> store;
  private final UnaryOperator<LogVector> oldestNeeds;
  private final Runnable onAnswer;
  private final BitSet polling = new BitSet();

  /** It moves to a later term only by the topology, which an old site must not take for a word. */
  private LogVector stored = LogVector.NONE;

  private LogVector wanted = LogVector.NONE;

  /** It is asked after until it is safe, even if what waited for it has been dropped. */
  private LogVector oldestWanted = LogVector.NONE;

  private long oldestWantedAtMs;
  private long advancedAtMs = Long.MIN_VALUE;
  private boolean awaiting;
  private long unmetSinceMs = NEVER;
  private boolean timerSet;

  /**
   * @param oldestNeeds gives those of the oldest output that is not stored, unless its argument is
   *     older
   */
  StoredWatch(
      Loop loop,
      Supplier<@Nullable Shipping> store,
      UnaryOperator<LogVector> oldestNeeds,
      Runnable onAnswer) {
    this.loop = loop;
    this.store = store;
    this.oldestNeeds = oldestNeeds;
    this.onAnswer = onAnswer;
  }

  LogVector stored() {
    return stored;
  }

  /** Takes the start of a term or a revision, which only the topology can give. */
  void begin(LogVector start) {
    stored = stored.merge(start);
  }

  void want(LogVector needs) {
    if (!wanted.covers(needs) || !awaiting) {
      wanted = wanted.merge(needs);
      ask();
    }
  }

  /** For how long the oldest thing that is wanted has been, or 0 if all is stored. */
  long lackingMs() {
    return stored.covers(oldestWanted) ? 0 : loop.millis() - oldestWantedAtMs;
  }

  /**
   * Whether more has been stored within so long, of a group that the oldest thing wanted lacked, or
   * one that is far behind has advanced.
   */
  boolean advancedWithin(long ms) {
    return advancedAtMs > loop.millis() - ms;
  }

  private void ask() {
    if (stored.covers(wanted) || !(store.get() instanceof Shipping shipping)) {
      return;
    }
    if (stored.covers(oldestWanted)) {
      oldestWanted = wanted;
      oldestWantedAtMs = loop.millis();
    }
    // The store has met this term, so the directory has excused the earlier ones.
    if (wanted.term() > stored.term()) {
      begin(LogVector.startOf(wanted.term()));
      loop.execute(onAnswer);
    }
    if (!awaiting && !stored.reaches(wanted)) {
      await(shipping, oldestNeeds.apply(stored.reaches(oldestWanted) ? wanted : oldestWanted));
    }
    if (unmetSinceMs <= loop.millis() - ASK_EACH_AFTER_MS) {
      stored.shortOf(wanted).stream().forEach(group -> poll(shipping, group));
    } else if (unmetSinceMs != NEVER && !timerSet) {
      timerSet = true;
      loop.scheduleMs(
          unmetSinceMs + ASK_EACH_AFTER_MS - loop.millis(),
          () -> {
            timerSet = false;
            ask();
          });
    }
  }

  private void await(Shipping shipping, LogVector needs) {
    BitSet lacking = stored.shortOf(needs);
    awaiting = true;
    unmetSinceMs = Math.min(unmetSinceMs, loop.millis());
    shipping.await(
        lacking.cardinality() == 1 ? lacking.nextSetBit(0) : Shipping.GATHERER,
        stored,
        needs,
        result -> {
          LogVector said = heard(result);
          boolean met = said.reaches(needs);
          unmetSinceMs = met ? NEVER : unmetSinceMs;
          askAgain(met || said.term() == stored.term(), () -> awaiting = false);
        });
  }

  private void poll(Shipping shipping, int group) {
    if (!polling.get(group)) {
      long known = stored.position(group);
      polling.set(group);
      shipping.progress(
          group,
          stored,
          result -> {
            boolean more = heard(result).position(group) > known;
            if (result instanceof Result.Ok<ShippingProgress>(ShippingProgress it)
                && it.lagMs() > FAR_BEHIND_MS
                && (more || it.takingRun())) {
              advancedAtMs = loop.millis();
            }
            askAgain(more, () -> polling.clear(group));
          });
    }
  }

  /** Returns what the answer says of the present term. */
  private LogVector heard(Result<ShippingProgress> result) {
    LogVector said =
        result instanceof Result.Ok<ShippingProgress>(ShippingProgress it)
                && it.stored().term() == stored.term()
            ? it.stored()
            : LogVector.NONE;
    if (stored.shortOf(oldestWanted).intersects(stored.shortOf(said))) {
      advancedAtMs = loop.millis();
    }
    stored = stored.merge(said);
    onAnswer.run();
    return said;
  }

  private void askAgain(boolean atOnce, Runnable endQuestion) {
    Runnable again =
        () -> {
          endQuestion.run();
          ask();
        };
    if (atOnce) {
      again.run();
    } else {
      loop.scheduleMs(ASK_AGAIN_MS, again);
    }
  }
}
