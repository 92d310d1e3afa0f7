package dev.tern.core.sequencer;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.port.Loop;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.UpdateOrigin;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One batch being run for its verdicts, an update at a time. It touches only the state, its page
 * and the judge of its keys, so it can be carried on by any thread that has those to itself.
 */
final class BatchExecution implements OffloadedOrdering.Outcome {
  /** The rest of a batch whose verdicts have passed this is a batch of its own. */
  private static final int MAX_VERDICT_BYTES = 1 << 20;

  /** A verdict with no result cannot share a run, and takes about this much. */
  private static final int SMALL_RESULT_BYTES = 24;

  /** Reading the clock is a tenth of a cheap update, so it is read once for so many of those. */
  private static final int CHEAP_UPDATES_A_READING = 16;

  private static final long CHEAP_NANOS = 16_000;

  final CopyProgress from;
  final UpdateBatch batch;
  final KeyVerdicts.Judge keys;

  /** Whether its runs must have their full time, which they can only have beside the loop. */
  final boolean retrial;

  private final UpdateBatch.Cursor updates;

  /** By position, the verdicts on updates that were stopped, and are not run again. */
  private final Map<Long, Answer> stopped;

  /** Whether to decline any update that leaves a state which cannot be saved. */
  private final boolean checkingSize;

  private VerdictPage.@Nullable Builder filling;
  private @Nullable VerdictPage page;
  private int runs;
  private long workedNanos;
  private long allocatedBytes;
  private boolean spoiled;
  private boolean metUnknownMethod;
  private boolean lackedRoom;
  private boolean sheddingResults;
  private @Nullable Answer verdictOnAll;
  private int index = -1;

  BatchExecution(
      CopyProgress from,
      UpdateBatch batch,
      KeyVerdicts.Judge keys,
      SuspectUpdates suspects,
      boolean checkingSize) {
    this.from = from;
    this.batch = batch;
    this.keys = keys;
    this.updates = batch.cursor();
    this.stopped = suspects.of(from);
    this.retrial = suspects.retries(from);
    this.checkingSize = checkingSize;
  }

  /** Leaves large results out of the page. The verdicts that are kept by key still have them. */
  void shedResults() {
    sheddingResults = true;
  }

  /** Unless this is null, it is the verdict on each new update, and none is run. */
  void setVerdictOnAll(@Nullable Answer verdict) {
    verdictOnAll = verdict;
  }

  /** If the state is spoiled by a stop, the page is worthless. */
  VerdictPage page() {
    return Objects.requireNonNull(page);
  }

  int verdictBytes() {
    return page().weightBytes();
  }

  int runs() {
    return runs;
  }

  long workedNanos() {
    return workedNanos;
  }

  /** No less than what the state has grown by. */
  long allocatedBytes() {
    return allocatedBytes;
  }

  boolean begun() {
    return index >= 0;
  }

  boolean finished() {
    return page != null;
  }

  /** Whether it was run to its end, and leaves the loop nothing to decide. */
  boolean wentThrough() {
    return !endedEarly() && !metUnknownMethod && !lackedRoom && !spoiled;
  }

  /**
   * Whether an update was rejected because this build lacks its method, or a field of an argument.
   */
  boolean metUnknownMethod() {
    return metUnknownMethod;
  }

  /** Whether its one update was rejected because the actor has too many letters waiting. */
  boolean lackedRoom() {
    return lackedRoom;
  }

  /** Whether it ended before the batch did, so that the rest has yet to be ordered. */
  boolean endedEarly() {
    return latestPosition() < batch.last();
  }

  /** The position of the update that got the last verdict. */
  long latestPosition() {
    return batch.first() + index;
  }

  /** Runs updates until it has finished or the time is spent, and returns how long that took. */
  long run(LiveState live, Loop loop, long mostNanos) {
    VerdictPage.Builder verdicts =
        filling != null ? filling : new VerdictPage.Builder(live.id(), from.region, batch);
    long beforeBytes = loop.allocatedBytes();
    long beganNanos = loop.nanos();
    long spentNanos = 0;
    int stride = 1;
    boolean more = true;
    while (more && spentNanos < mostNanos) {
      for (int i = 0; more && i < stride; i++) {
        more = runNext(live, verdicts);
      }
      long tookNanos = loop.nanos() - beganNanos - spentNanos;
      spentNanos += tookNanos;
      // Only a stint may overrun its time, should several costly updates follow the cheap ones.
      stride =
          tookNanos < CHEAP_NANOS && mostNanos > BatchOrderer.ON_LOOP_NANOS
              ? CHEAP_UPDATES_A_READING
              : 1;
    }
    workedNanos += spentNanos;
    allocatedBytes += loop.allocatedBytes() - beforeBytes;
    filling = more ? verdicts : null;
    if (!more) {
      page = verdicts.build();
      runs = verdicts.runs();
      spoiled = live.stop() != null;
    }
    return spentNanos;
  }

  /** Gives the next update its verdict, and returns whether another should follow. */
  private boolean runNext(LiveState live, VerdictPage.Builder verdicts) {
    RecordedUpdate update = updates.next();
    if (begun() && live.hasReminderBefore(update)) {
      return false;
    }
    index++;
    Answer verdict =
        update.id().named() && batch.hasKeys()
            ? keys.decide(update, () -> apply(live, update))
            : apply(live, update);
    if (lackedRoom && index > 0 && live.stop() == null) {
      // The letters of those before it must be saved, and leave, before it can be judged.
      lackedRoom = false;
      index--;
      keys.reopen(update.id());
      return false;
    }
    verdicts.add(update, sheddingResults ? withNoLargeResult(verdict) : verdict);
    return endedEarly()
        && !lackedRoom
        && verdicts.weightBytes() <= MAX_VERDICT_BYTES
        && live.stop() == null;
  }

  private static Answer withNoLargeResult(Answer verdict) {
    return verdict instanceof Answer.Confirmed it
            && it.result() instanceof byte[] result
            && result.length > SMALL_RESULT_BYTES
        ? new Answer.Confirmed(it.version(), null)
        : verdict;
  }

  private Answer apply(LiveState live, RecordedUpdate update) {
    if (verdictOnAll != null) {
      return verdictOnAll;
    }
    if (keys.isResent(update)) {
      return VerdictRun.LOST;
    }
    if (!stopped.isEmpty() && stopped.get(latestPosition()) instanceof Answer verdict) {
      return verdict;
    }

    live.setOrigin(update);
    Answer answer = checkingSize ? live.applyAndEncode(update) : live.apply(update, batch, index);
    live.setOrigin(UpdateOrigin.UNKNOWN);
    return verdict(live, update, answer);
  }

  private Answer verdict(LiveState live, RecordedUpdate update, Answer answer) {
    return switch (answer) {
      case Answer.Confirmed it -> it;
      case Answer.Invalid it -> {
        metUnknownMethod |= live.lacks(update);
        yield new Answer.Rejected(it.reason(), false);
      }
      case Answer.Refused it -> {
        metUnknownMethod |= it.equals(LiveState.NEWER_ARGUMENT);
        lackedRoom |= it.equals(LiveState.TOO_MANY_EFFECTS);
        yield new Answer.Rejected(it.reason(), false);
      }
      case Answer rejected -> rejected;
    };
  }
}
