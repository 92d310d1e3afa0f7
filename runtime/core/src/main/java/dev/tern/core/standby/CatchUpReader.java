package dev.tern.core.standby;

import dev.tern.core.port.Loop;
import dev.tern.core.store.LogVector;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log for a standby that is far behind, in {@link PrunedSpan}s where that halves what is
 * sent. All that leaves the region waits for it meanwhile, and most of what a hot actor writes is
 * replaced within a second. See journal/catching-up.md.
 *
 * <p>A pruned span has only entries whose needs in other groups are stored already. So any
 * promotion that finds it applies all of it, and its positions count as any others do.
 */
final class CatchUpReader {
  /** A holder that is less behind has too little to gain. */
  private static final int BEHIND_MS = 1000;

  /** A span has no more than so many times its bound of the log, so that the first leaves soon. */
  private static final int MOST_GAIN = 8;

  private static final int SLOW_SPAN_MS = 2000;

  /** After an attempt that came to nothing, so many times as much is sent as it is. */
  private static final int PLAIN_PARTS = 4;

  /** So much is read in one turn. */
  private static final int SLICE_BYTES = 2 << 20;

  /** One span in the making. */
  private static final class Draft {
    final long after;
    final long mostBytes;
    final PrunedSpan pruned = new PrunedSpan();

    /** Null while it has nothing. */
    @Nullable LogPoint end;

    long readBytes;
    boolean done;

    Draft(long after, long mostBytes) {
      this.after = after;
      this.mostBytes = mostBytes;
    }
  }

  private final Loop loop;
  private final ShippedLog log;
  private final int group;
  private final int foundingGroups;
  private final Supplier<LogVector> stored;
  private final Runnable ready;
  private @Nullable Draft draft;

  /** So much is sent as it is, before the next attempt. */
  private long plainBytes;

  /**
   * The most that the holder has taken in a second, which bounds a span. One that was much longer
   * on its way would have the holder taken for silent.
   */
  private long mostTakenBytes;

  private long second;
  private long takenInSecond;

  /** {@code ready} runs, in a turn of its own, once a span that was asked for can be read. */
  CatchUpReader(ShippedGroup shipped, Supplier<LogVector> stored, Runnable ready) {
    this.loop = shipped.loop();
    this.log = shipped.log();
    this.group = shipped.number();
    this.foundingGroups = shipped.plan().groups();
    this.stored = stored;
    this.ready = ready;
  }

  /** Whether it is making a span that follows the position, and so has none to {@link #read}. */
  boolean isBusyAfter(long after, long lagMs) {
    if (draft != null && draft.after != after) {
      draft = null;
    }
    if (draft == null && lagMs > BEHIND_MS && plainBytes <= 0) {
      Draft begun =
          new Draft(
              after, Math.clamp(mostTakenBytes, HolderFeed.SPAN_BYTES, log.windowBytes() * 3L / 4));
      draft = begun;
      loop.schedule(0, () -> extend(begun));
    }
    return draft != null && !draft.done;
  }

  /** As {@link LogSpans#read}, but a pruned span may pass {@code maxBytes}. */
  @Nullable LogSpan read(long after, int maxBytes) {
    Draft made = draft;
    draft = null;
    if (made != null && 2 * made.pruned.keptBytes() < made.readBytes && made.end != null) {
      return new LogSpan(after, made.end, made.pruned.entries());
    }
    plainBytes = made == null ? plainBytes : PLAIN_PARTS * Math.max(made.readBytes, SLICE_BYTES);
    LogSpan span = log.read(after, maxBytes);
    plainBytes -= span == null ? 0 : span.sizeBytes();
    return span;
  }

  /** Notes what became of a span of so many bytes. */
  void answered(long bytes, boolean taken, long leftAtMs) {
    long nowMs = loop.millis();
    if (bytes > 2L * HolderFeed.SPAN_BYTES && (!taken || nowMs - leftAtMs > SLOW_SPAN_MS)) {
      mostTakenBytes = 0;
    } else if (taken) {
      takenInSecond = bytes + (second == Math.floorDiv(nowMs, 1000) ? takenInSecond : 0);
      second = Math.floorDiv(nowMs, 1000);
      mostTakenBytes = Math.max(mostTakenBytes, takenInSecond);
    }
  }

  private void extend(Draft it) {
    if (it != draft) {
      return;
    }
    it.done = !addSlice(it);
    if (it.done) {
      ready.run();
    } else {
      loop.schedule(0, () -> extend(it));
    }
  }

  /** Returns whether another may follow. */
  private boolean addSlice(Draft it) {
    long through = it.end == null ? it.after : it.end.position();
    int sliceBytes = (int) Math.min(SLICE_BYTES, it.mostBytes / 4);
    if (!(log.read(through, sliceBytes) instanceof LogSpan slice)) {
      return false;
    }
    LogPoint end = slice.through();
    LogVector met = stored.get().raised(group, end.position(), end.history());
    if (!slice.entries().stream().allMatch(entry -> met.covers(needsOf(entry)))) {
      return false;
    }
    slice.entries().forEach(entry -> it.pruned.add(entry, needsOf(entry), log.commitAt(entry)));
    it.end = end;
    it.readBytes += slice.sizeBytes();
    return end.position() < log.end()
        && it.pruned.keptBytes() < it.mostBytes
        && it.readBytes < MOST_GAIN * it.mostBytes;
  }

  private LogVector needsOf(ShippedEntry entry) {
    return entry.needs().foundedWith(foundingGroups);
  }
}
