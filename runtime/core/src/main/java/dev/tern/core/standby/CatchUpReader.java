package dev.tern.core.standby;

import dev.tern.core.port.Loop;
import dev.tern.core.store.LogVector;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Prunes the log that a standby lacks while it is away or far behind, and makes a {@link PrunedRun}
 * of it where that halves what is sent. All that leaves the region waits for the standby meanwhile,
 * and most of what a hot actor writes is replaced within a second. See journal/catching-up.md.
 *
 * <p>A run has only entries whose needs in other groups are stored already. So any promotion that
 * finds it applies all of it, and its positions count as any others do. Until they are stored the
 * log is sent as it is, so no two groups wait for each other.
 */
final class CatchUpReader {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUpReader.class);
  private static final int LOGGED_BYTES = 64 << 20;

  /** A holder that is less behind has too little to gain. */
  private static final int BEHIND_MS = 1000;

  /** A standby applies a run in one step. */
  private static final int LONGEST_RUN_BYTES = 128 << 20;

  /** After an attempt that came to nothing, so many times as much is sent as it is. */
  private static final int PLAIN_PARTS = 4;

  /**
   * What is sent beside a draft is in the way of the run, and of the groups that it waits for. So
   * only one part in so many of that may be on its way.
   */
  private static final int TRICKLE_PARTS = 4;

  private static final int FEW_ENTRIES = 128;

  /** So much is read in one turn. */
  private static final int SLICE_BYTES = 1 << 20;

  /** One run in the making. */
  private static final class Draft {
    final long after;
    final PrunedSpan pruned = new PrunedSpan();
    LogPoint end;
    long readBytes;

    /** How much of the log has been sent as it is since it was begun. */
    long passedBytes;

    boolean reading;

    /** Whether the log no longer has what follows. */
    boolean stuck;

    /** Whether the feed has had room for it. It then takes on no needs that are not stored. */
    boolean wanted;

    Draft(long after) {
      this.after = after;
      this.end = new LogPoint(after, 0);
    }

    boolean halves() {
      return 2 * pruned.keptBytes() < readBytes - passedBytes;
    }
  }

  private final Loop loop;
  private final ShippedLog log;
  private final ShippedGroup group;
  private final long mostBytes;
  private final Supplier<LogVector> stored;
  private final Runnable ready;
  private @Nullable Draft draft;

  /** It is kept until the standby holds it. */
  private @Nullable PrunedRun run;

  /** So much is sent as it is, before the next attempt. */
  private long plainBytes;

  /** Or less, once so many entries are unsent. A short draft has little but its last second. */
  private long retryBeyond = Long.MAX_VALUE;

  /** {@code ready} runs, in a turn of its own, when there may be more to send. */
  CatchUpReader(ShippedGroup group, Supplier<LogVector> stored, Runnable ready) {
    this.loop = group.loop();
    this.log = group.log();
    this.group = group;
    this.stored = stored;
    this.ready = ready;
    long share = log.runBytes() / Math.max(2, group.plan().allGroups());
    this.mostBytes = Math.clamp(share, log.windowBytes() * 3L / 4, LONGEST_RUN_BYTES);
  }

  /**
   * Begins a draft of what follows a position, or reads on. Call it whenever anything has changed.
   *
   * @param hasRoom whether the feed could send now
   */
  void follow(long sent, long lagMs, boolean hasRoom) {
    long after = runAfter(sent) instanceof PrunedRun it ? it.whole().through().position() : sent;
    if (draft != null
        && (after < draft.after || (after > draft.end.position() && !draft.reading))) {
      draft = null;
    }
    boolean due = plainBytes <= 0 || log.end() - after > retryBeyond;
    if (draft == null && lagMs > BEHIND_MS && due && after < log.end()) {
      draft = new Draft(after);
      read(draft);
    } else if (draft instanceof Draft it && !it.reading) {
      it.wanted |= hasRoom && after == sent;
      if ((it.wanted || isFull(it)) && !it.halves()) {
        giveUp(it);
      } else if (it.wanted ? isStored(it) : !isFull(it) && it.end.position() < log.end()) {
        read(it);
      }
    }
  }

  /** The run that has what follows a position, if there is one. */
  @Nullable PrunedRun runAfter(long sent) {
    return run != null && run.goesOnFrom(sent) ? run : null;
  }

  /** How much may be on its way when more of the log is sent as it is. */
  long plainWindow(int windowBytes) {
    if (draft == null) {
      return windowBytes;
    }
    return draft.reading && draft.wanted
        ? 0
        : Math.min(windowBytes, 1 + draft.passedBytes / TRICKLE_PARTS);
  }

  void sentPlain(long bytes) {
    plainBytes -= bytes;
    if (draft != null) {
      draft.passedBytes += bytes;
    }
  }

  /** Notes how the standby stands. {@code resuming} says that what was on its way may be lost. */
  void heard(StandbyHeader header, boolean resuming) {
    if (run != null && header.through().position() >= run.whole().through().position()) {
      run = null;
    } else if (run != null && resuming) {
      run.resumeAt(header);
    }
  }

  /** Says that the standby no longer answers. Whatever the last attempt gave, there is time now. */
  void lostTouch() {
    plainBytes = 0;
    if (draft != null) {
      draft.wanted = false;
    }
  }

  void close() {
    draft = null;
    run = null;
  }

  private void giveUp(Draft it) {
    draft = null;
    retryBeyond =
        isFull(it) ? Long.MAX_VALUE : 2 * Math.max(FEW_ENTRIES, it.end.position() - it.after);
    plainBytes = PLAIN_PARTS * Math.max(it.readBytes - it.passedBytes, 2L * SLICE_BYTES);
  }

  private void read(Draft it) {
    it.reading = true;
    loop.schedule(0, () -> readOn(it));
  }

  private void readOn(Draft it) {
    if (it != draft) {
      return;
    }
    if (!isFull(it) && it.end.position() < log.end() && addSlice(it)) {
      read(it);
      return;
    }
    it.reading = false;
    if (it.wanted && it.halves() && isStored(it)) {
      draft = null;
      plainBytes = 0;
      LogSpan whole = new LogSpan(it.after, it.end, it.pruned.entries());
      run = new PrunedRun(whole, group.plan().term(), loop.random());
      if (it.readBytes > LOGGED_BYTES) {
        LOG.info(
            "a standby of group {} is sent {} MiB for {} MiB of its log",
            group.number(),
            whole.sizeBytes() >> 20,
            it.readBytes >> 20);
      }
    }
    ready.run();
  }

  /** Returns whether it did. */
  private boolean addSlice(Draft it) {
    if (!(log.read(it.end.position(), SLICE_BYTES) instanceof LogSpan slice)) {
      it.stuck = true;
      return false;
    }
    LogVector met = storedWith(slice.through());
    if (it.wanted && !slice.entries().stream().allMatch(entry -> met.covers(needsOf(entry)))) {
      return false;
    }
    slice.entries().forEach(entry -> it.pruned.add(entry, needsOf(entry), log.commitAt(entry)));
    it.end = slice.through();
    it.readBytes += slice.sizeBytes();
    return true;
  }

  private boolean isFull(Draft it) {
    return it.stuck || it.pruned.keptBytes() >= mostBytes;
  }

  private boolean isStored(Draft it) {
    return storedWith(it.end).covers(it.pruned.needs());
  }

  private LogVector storedWith(LogPoint own) {
    return stored.get().raised(group.number(), own.position(), own.history());
  }

  private LogVector needsOf(ShippedEntry entry) {
    return entry.needs().foundedWith(group.plan().groups());
  }
}
