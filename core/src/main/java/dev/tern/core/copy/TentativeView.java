package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.activation.Activation;
import dev.tern.core.port.Loop;
import dev.tern.core.sequencer.Batch;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.Stop;
import dev.tern.core.state.Update;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A confirmed prefix with the region's unresolved updates applied on top.
 *
 * <p>Updates need not commute, so a longer prefix means applying them all again. A short queue is
 * rebased when next used. A long one is rebased on a shadow, in slices and with rests in between,
 * while the view on the older prefix goes on serving. What has been spilled is read back for it, a
 * page at a time.
 *
 * <p>A stop decides nothing here. An update that is stopped as it is accepted counts as one that
 * fails on this view, and is not run here again. If one is stopped twice in rebases, the old view
 * serves on until the prefix covers it. Only with no old view is it left out.
 */
final class TentativeView {
  private static final int SHORT_QUEUE = 128;
  private static final long SLICE_NANOS = 300_000;
  private static final int SLICE_BATCHES = 16;

  /** Rebasing takes at most one part in this many of the loop's time. */
  private static final int REST_FACTOR = 10;

  private static final int LEAST_REST_MS = 50;
  private static final int LONGEST_REST_MS = 1000;

  /** A view is always a little behind while it is rebased. Beyond this, its answers say so. */
  private static final int STALE_AFTER_MS = 1000;

  private static final int MOST_STOPS = 2;
  private static final long NOT_BEHIND = Long.MAX_VALUE;

  private final Shard shard;
  private final Activation activation;
  private final Journal journal;
  private final Supplier<LiveState> prefix;

  private @Nullable LiveState view;
  private long baseVersion;
  private boolean outdated;

  /** When the prefix first grew beyond that of the view, and beyond that of the shadow. */
  private long behindSinceMs = NOT_BEHIND;

  private long shadowBehindSinceMs = NOT_BEHIND;
  private @Nullable Shadow shadow;
  private long restUntilMs = Long.MIN_VALUE;

  /** By position, how often queued updates were stopped. */
  private final Map<Long, Integer> stops = new HashMap<>(0);

  /** How many rebases in a row were stopped. After one, only the background makes another. */
  private int stoppedRebases;

  /** How many updates were given up with no old view. Many make the rests between stops longer. */
  private int leftOut;

  /** The position of an update that the view holds and no rebase could finish, or 0. */
  private long unfinishable;

  /** {@code prefix} gives a new running instance of the confirmed state each time. */
  TentativeView(Shard shard, Activation activation, Journal journal, Supplier<LiveState> prefix) {
    this.shard = shard;
    this.activation = activation;
    this.journal = journal;
    this.prefix = prefix;
  }

  /** The view, with every accepted update applied; or null while a stop leaves none. */
  @Nullable LiveState current() {
    boolean cheap = journal.accepted() - journal.resolved() <= SHORT_QUEUE && !journal.spilled();
    if (stoppedRebases == 0 && (view == null || (outdated && cheap))) {
      Shadow whole = new Shadow();
      whole.advance(Long.MAX_VALUE, Integer.MAX_VALUE);
      whole.takeOver();
    }
    if (view != null && view.stop() != null) {
      view.recover();
    }
    return view;
  }

  /** The confirmed version beneath {@link #current}. */
  long baseVersion() {
    return baseVersion;
  }

  /** For how long {@link #current} has lacked confirmed updates that the copy has, or 0. */
  long staleMs() {
    long behindMs = behindSinceMs == NOT_BEHIND ? 0 : shard.site().loop().millis() - behindSinceMs;
    return behindMs > STALE_AFTER_MS ? behindMs : 0;
  }

  /** Applies an update to a readable view. If it is confirmed there, it must be journaled next. */
  Answer apply(Update update) {
    LiveState state = Objects.requireNonNull(view);
    Batch.Builder batch = journal.joining();
    Answer answer = state.apply(update, batch, batch.count());
    if (state.stop() instanceof Stop stop && stop.during() == Stop.During.METHOD) {
      stops.put(journal.accepted() + 1, MOST_STOPS);
    }
    state.checkpointIfDue();
    return answer;
  }

  /** Applies a batch that is not yet in the journal. */
  void apply(Batch batch) {
    if (current() instanceof LiveState state && !applyTo(state, batch)) {
      view = null;
    }
  }

  /** Says that the confirmed prefix has grown, or that updates have left the queue. */
  void prefixChanged() {
    outdated = true;
    long nowMs = shard.site().loop().millis();
    behindSinceMs = Math.min(behindSinceMs, nowMs);
    shadowBehindSinceMs = Math.min(shadowBehindSinceMs, nowMs);
    if (journal.isEmpty()) {
      view = null;
      shadow = null;
      stops.clear();
      leftOut = 0;
      stoppedRebases = 0;
    } else if (!stops.isEmpty()) {
      stops.keySet().removeIf(position -> position <= journal.resolved());
    }
  }

  /** Starts a rebase in the background, if one is due. */
  void pursue(long nowMs) {
    if (outdated
        && (view != null || stoppedRebases > 0)
        && shadow == null
        && nowMs >= restUntilMs
        && (view == null || journal.contains(unfinishable))) {
      outdated = false;
      Shadow started = new Shadow();
      shadow = started;
      shard.site().stats().add(Stats.Event.SHADOW_REBASE);
      slice(started);
    }
  }

  private void slice(Shadow own) {
    if (shadow != own) {
      return;
    }
    Loop loop = shard.site().loop();
    long startNanos = loop.nanos();
    boolean done = own.advance(startNanos + SLICE_NANOS, SLICE_BATCHES);
    own.spentNanos += loop.nanos() - startNanos;
    if (shadow != own) {
      return;
    }
    if (done) {
      boolean stillOutdated = outdated;
      if (!own.takeOver()) {
        return;
      }
      outdated = stillOutdated;
      activation.changed();
      restUntilMs =
          loop.millis()
              + Math.clamp(
                  REST_FACTOR * own.spentNanos / 1_000_000, LEAST_REST_MS, LONGEST_REST_MS);
    } else if (!(own.next() instanceof Journal.Entry entry)) {
      abandon();
    } else if (own.batchOf(entry) == null) {
      journal.read(entry, batches -> readBack(own, entry, batches));
    } else {
      shard.schedule(0, activation.pinned(() -> slice(own)));
    }
  }

  private void readBack(Shadow own, Journal.Entry wanted, List<Batch> batches) {
    if (shadow != own) {
      return;
    }
    own.readBack.addAll(batches);
    if (own.batchOf(wanted) == null) {
      // It has been resolved and deleted meanwhile, so there is a newer prefix to start from.
      abandon();
    } else {
      shard.site().stats().add(Stats.Event.SPILLED_BATCH_REBASED, batches.size());
      slice(own);
    }
  }

  private void abandon() {
    shadow = null;
    outdated = true;
  }

  /** Returns false if that was stopped. The state is then of no use, and the rebase is put off. */
  private boolean applyTo(LiveState state, Batch batch) {
    if (state.unreadable() == null) {
      batch.forEach((update, index) -> applyTo(state, update, batch, index));
      if (stoppedRebases == 0) {
        state.checkpointIfDue();
      }
    }
    if (!(state.stop() instanceof Stop stop)) {
      return true;
    }
    shard.site().stats().add(Stats.Event.REBASE_STOPPED);
    stoppedRebases = stop.during() == Stop.During.METHOD ? 1 : stoppedRebases + 1;
    int doublings = Math.min(stoppedRebases + Math.clamp(leftOut - 2, 0, 4), 10);
    restUntilMs = shard.site().loop().millis() + ((long) LEAST_REST_MS << doublings);
    abandon();
    return false;
  }

  private void applyTo(LiveState state, Update update, Batch batch, int index) {
    long position = batch.first() + index;
    if (state.stop() == null && (stops.isEmpty() || stops.getOrDefault(position, 0) < MOST_STOPS)) {
      state.apply(update, batch, index);
      if (state.stop() instanceof Stop stop && stop.during() == Stop.During.METHOD) {
        if (stops.merge(position, 1, Integer::sum) == MOST_STOPS) {
          leftOut += view == null ? 1 : 0;
          unfinishable = view == null ? 0 : position;
        }
      }
    }
  }

  /** The next view, being built. */
  private final class Shadow {
    private final LiveState state = prefix.get();
    private final long version = state.version();
    private Journal.@Nullable Entry applied;
    long spentNanos;

    /** Spilled batches, which are kept only until they have been applied. */
    final ArrayDeque<Batch> readBack = new ArrayDeque<>(0);

    Shadow() {
      shadowBehindSinceMs = NOT_BEHIND;
    }

    /** Applies batches until the time or count runs out, and returns whether none is left. */
    boolean advance(long endNanos, int batches) {
      for (Journal.Entry entry = next(); entry != null; entry = next()) {
        Batch batch = batchOf(entry);
        if (batch == null
            || batches-- == 0
            || (applied != null && shard.site().loop().nanos() > endNanos)) {
          return false;
        }
        if (!applyTo(state, batch)) {
          return false;
        }
        applied = entry;
      }
      // The chain ends at a resolved entry if the journal ran dry of closed batches meanwhile.
      return applied == null || applied.last == journal.closedThrough();
    }

    @Nullable Batch batchOf(Journal.Entry entry) {
      while (!readBack.isEmpty() && readBack.element().first() < entry.first) {
        readBack.remove();
      }
      Batch read = readBack.peek();
      return read != null && read.first() == entry.first ? read : entry.batch;
    }

    /** Returns false if a stop has spoiled the shadow, so that the old view stays. */
    boolean takeOver() {
      Batch open = journal.openBatch();
      if (state.stop() != null || (open != null && !applyTo(state, open))) {
        return false;
      }
      stoppedRebases = 0;
      leftOut = 0;
      unfinishable = 0;
      view = state;
      baseVersion = version;
      behindSinceMs = shadowBehindSinceMs;
      outdated = false;
      shadow = null;
      return true;
    }

    Journal.@Nullable Entry next() {
      return applied == null ? journal.oldest() : applied.next;
    }
  }
}
