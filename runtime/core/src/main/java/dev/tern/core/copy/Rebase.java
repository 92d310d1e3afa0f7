package dev.tern.core.copy;

import static dev.tern.core.copy.ConfirmedKeys.KEYS_MISSING;

import dev.tern.api.spi.Answer;
import dev.tern.core.Check;
import dev.tern.core.port.Loop;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.state.RecordedUpdate;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The next tentative view, being built. It goes by position, from where its own prefix ends to the
 * last update accepted, so it can pause after any update and cannot leave one out.
 *
 * <p>It may be lent to another thread, with some batches. That thread never touches the journal,
 * and the loop must not touch the draft until it is back.
 */
final class Rebase {
  /** A journal that fitted one prefix gets room to spare on the next. */
  private static final int MOST_STATES = 3;

  private static final int MOST_LENT_BYTES = 4 << 20;
  private static final long STEP_NANOS = 50_000_000;

  /** Beside the loop, the clock is read once for so many cheap updates. */
  private static final int CHEAP_UPDATES_A_READING = 16;

  private static final long CHEAP_NANOS = 16_000;

  private static final Answer.Refused NEWER_UPDATE =
      new Answer.Refused(
          Answer.Cause.STORE_UNAVAILABLE,
          "this node's build lacks an update that awaits its verdict; try again once it has one, or read the confirmed view");

  /** Why {@link #advance} returned. */
  enum Halt {
    DONE,
    PAUSED,
    /** It needs the batch of {@link #wanted}, which is only in the store. */
    SPILLED,
    STOPPED,
    OVERFULL,
    /** The prefix may or may not have an update already. */
    KEY_IN_DOUBT,
    /** This host cannot load the prefix or run an update, for the reason of {@link #objection}. */
    UNFIT
  }

  private final Loop loop;
  private final Journal journal;
  private final TentativeState draft;
  private final LongPredicate givenUp;
  private final ConfirmedKeys.OfPrefix keys;

  /** Spilled batches, which are kept only until they have been applied. */
  private final ArrayDeque<UpdateBatch> readBack = new ArrayDeque<>(0);

  /** The next batches, which any thread may go on to. */
  private final ArrayDeque<UpdateBatch> gathered = new ArrayDeque<>(0);

  /** While it is lent: the position that it will reach, and what its draft weighed. Otherwise 0. */
  private long lentThrough;

  private long lentWeightBytes;
  private volatile boolean dropped;
  private UpdateBatch.@Nullable Cursor updates;
  private @Nullable UpdateBatch batch;
  private Journal.@Nullable Entry entry;
  private Answer.@Nullable Refused objection;
  private long position;

  /**
   * The draft has the updates up to {@code position}. {@code givenUp} tells the positions of
   * updates that count as failing, and are not run. Nor is a repeat that the prefix has.
   */
  Rebase(
      Loop loop,
      Journal journal,
      TentativeState draft,
      long position,
      LongPredicate givenUp,
      ConfirmedKeys.OfPrefix keys) {
    this.keys = keys;
    this.loop = loop;
    this.journal = journal;
    this.draft = draft;
    this.givenUp = givenUp;
    this.position = position;
  }

  TentativeState draft() {
    return draft;
  }

  /** The position of the last update that was run. */
  long position() {
    return position;
  }

  /** How many updates it has yet to run. It must not be lent. */
  long left() {
    return journal.accepted() - position;
  }

  boolean lent() {
    return lentThrough != 0;
  }

  long weightBytes() {
    return lent() ? lentWeightBytes : draft.weightBytes();
  }

  /** Has the other thread stop soon, if it is lent. */
  void drop() {
    dropped = true;
  }

  /**
   * Whether the shown prefix has passed it. It must then be dropped: what it needs next may have
   * left the journal, and a new one has less to do.
   */
  boolean overtaken() {
    return reach() < journal.contained();
  }

  boolean halfDone() {
    return reach() - draft.basePosition() > journal.accepted() - reach();
  }

  private long reach() {
    return lent() ? lentThrough : position;
  }

  /** Applies at least one update, and more until the time or the count of batches runs out. */
  Halt advance(long forNanos, int batches, boolean checkpoints) {
    Check.that(!overtaken(), "a rebase went on after the prefix had passed it");
    return position == journal.accepted()
        ? Halt.DONE
        : runThrough(journal.accepted(), forNanos, batches, checkpoints);
  }

  /** Picks the next closed batches to {@link #lend}, and returns how many updates are at hand. */
  long gather() {
    long last = gatheredThrough();
    for (int bytes = gathered.stream().mapToInt(it -> it.bytes().length).sum();
        bytes < MOST_LENT_BYTES
            && last < journal.closedThrough()
            && batchOf(entryAfter(last)) instanceof UpdateBatch next;
        bytes += next.bytes().length) {
      gathered.add(next);
      last = next.last();
    }
    return last - position;
  }

  private long gatheredThrough() {
    UpdateBatch last = gathered.isEmpty() ? batch : gathered.getLast();
    return last == null ? position : last.last();
  }

  /** {@code back} runs on the loop, and is given the halt, or what the other thread threw. */
  void lend(boolean checkpoints, Consumer<Supplier<Halt>> back) {
    lentWeightBytes = draft.weightBytes();
    lentThrough = gatheredThrough();
    draft.state().useOwnScratch();
    loop.offloadSteps(() -> stepBeside(checkpoints, back));
  }

  /** Whether the batch that follows those that were lent is only in the store. */
  boolean willWantSpilled() {
    return entry != null && entry.last > lentThrough && batchOf(entry) == null;
  }

  private boolean stepBeside(boolean checkpoints, Consumer<Supplier<Halt>> back) {
    try {
      Halt halt = runThrough(lentThrough, STEP_NANOS, Integer.MAX_VALUE, checkpoints);
      if (halt == Halt.PAUSED && !dropped) {
        return true;
      }
      giveBack(back, () -> halt == Halt.DONE ? Halt.PAUSED : halt);
    } catch (RuntimeException | Error e) {
      giveBack(
          back,
          () -> {
            throw new IllegalStateException("a rebase failed", e);
          });
    }
    return false;
  }

  private void giveBack(Consumer<Supplier<Halt>> back, Supplier<Halt> halt) {
    loop.execute(
        () -> {
          lentThrough = 0;
          back.accept(halt);
        });
  }

  private Halt runThrough(long last, long forNanos, int batches, boolean checkpoints) {
    objection = draft.state().unreadable();
    if (objection != null) {
      return draft.state().stop() == null ? Halt.UNFIT : Halt.STOPPED;
    }
    long lastNanos = loop.nanos();
    long endNanos = lastNanos + forNanos;
    int untilReading = 1;
    while (position < last) {
      if (lastNanos > endNanos) {
        return Halt.PAUSED;
      }
      if (batch == null || position == batch.last()) {
        if (batches-- == 0) {
          return Halt.PAUSED;
        }
        if (!unpackNext()) {
          return Halt.SPILLED;
        }
      }
      applyNext();
      if (--untilReading == 0) {
        long tookNanos = loop.nanos() - lastNanos;
        if (checkpoints) {
          draft.charge(tookNanos);
          draft.checkpointIfDue();
        }
        lastNanos += tookNanos;
        untilReading = lent() && tookNanos < CHEAP_NANOS ? CHEAP_UPDATES_A_READING : 1;
      }
      if (draft.state().stop() != null) {
        return Halt.STOPPED;
      }
      if (objection != null) {
        return objection.equals(KEYS_MISSING) ? Halt.KEY_IN_DOUBT : Halt.UNFIT;
      }
      objection = draft.refusal(MOST_STATES);
      if (objection != null) {
        return Halt.OVERFULL;
      }
    }
    return Halt.DONE;
  }

  Answer.Refused objection() {
    return Objects.requireNonNull(objection);
  }

  Journal.Entry wanted() {
    return Objects.requireNonNull(entry);
  }

  /** Takes what the store gave from {@link #wanted} on, and returns whether that was among it. */
  boolean takeReadBack(List<UpdateBatch> batches) {
    readBack.clear();
    readBack.addAll(batches);
    return batchOf(wanted()) != null;
  }

  private void applyNext() {
    UpdateBatch source = Objects.requireNonNull(batch);
    int index = (int) (++position - source.first());
    RecordedUpdate update = Objects.requireNonNull(updates).next();
    if (keys.insteadOfRunning(update) instanceof Answer instead) {
      objection = instead.equals(ConfirmedKeys.NOT_RUN_AGAIN) ? null : KEYS_MISSING;
    } else if (!givenUp.test(position)) {
      objection =
          switch (draft.apply(update, source, index)) {
            case Answer.Refused it -> it;
            case Answer.Invalid _ when draft.state().lacks(update) -> NEWER_UPDATE;
            default -> null;
          };
    }
  }

  private boolean unpackNext() {
    if (!gathered.isEmpty()) {
      batch = gathered.remove();
    } else {
      batch =
          position >= journal.closedThrough() ? journal.openBatch() : batchOf(entryAfter(position));
    }
    if (batch == null) {
      return false;
    }
    Check.that(
        batch.first() <= position + 1 && position < batch.last(),
        "a rebase lost its place in the journal");
    updates = batch.cursor();
    for (long applied = batch.first(); applied <= position; applied++) {
      updates.next();
    }
    return true;
  }

  private Journal.Entry entryAfter(long last) {
    entry = entry == null || journal.contains(entry.last) ? journal.oldest() : entry;
    while (wanted().last <= last) {
      entry = wanted().next;
    }
    return wanted();
  }

  private @Nullable UpdateBatch batchOf(Journal.Entry of) {
    while (!readBack.isEmpty() && readBack.element().first() < of.first) {
      readBack.remove();
    }
    UpdateBatch read = readBack.peek();
    return read != null && read.first() == of.first ? read : of.batch;
  }
}
