package dev.tern.core.sequencer;

import dev.tern.core.Check;
import dev.tern.core.activation.Activation;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Results;
import dev.tern.core.link.ShardMessage.ResultsStored;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.WriteWindow;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Makes a sequencer's verdicts durable ahead of the save that confirms them, so that no one commit
 * is large. They count only once a saved header's position covers them.
 *
 * <p>Pages go into this shard's outbox. But while a busy region has a backlog, or this store lags,
 * they go to that region's own store, and only their bare ranges are logged here. The save then
 * waits until the region has stored them, or else until they are logged here after all. So no crash
 * loses a confirmed result.
 */
final class UnsavedVerdicts {
  /** A region is busy if it gets so many full pages in one save. */
  private static final int BUSY_PAGES = 16;

  /** So many take no longer to store than any call does. */
  private static final int FEW_BYTES = 1 << 10;

  private static final int STORED_WITHIN_MS = 1000;

  /**
   * After a region has kept all the others waiting, its results are logged here for a while. That
   * doubles up to this, if it does so again as soon.
   */
  private static final int LONGEST_DISTRUST_MS = 10_000;

  /** A region that is leaving gives few verdicts ahead, so that they soon fit a handover. */
  private static final int MAX_OWED_BYTES_WHEN_LEAVING = 512 << 10;

  private enum Standing {
    /** It is small, or bare, and goes with the save. */
    UNWRITTEN,
    LOGGED,
    SENT,
    /** Its region's store has it, and that region's standby may not. */
    WRITTEN_THERE,
    /** Its region did not say in time that it has stored it. */
    OVERDUE
  }

  private static final class Page {
    final CopyProgress to;
    final Pages among;
    VerdictPage verdicts;
    @Nullable VerdictPage bare;
    Standing standing = Standing.UNWRITTEN;
    long dueMs;

    Page(CopyProgress to, VerdictPage verdicts) {
      this.to = to;
      this.among = to.unsaved;
      this.verdicts = verdicts;
    }
  }

  /** One region's verdicts between two checkpoints. */
  static final class Pages {
    long weightBytes;

    /** Without the results that are on their way to the region, or there. */
    long heldBytes;

    int runs;
    private final List<Page> closed = new ArrayList<>(0);
    private final List<VerdictPage> filling = new ArrayList<>(0);
    private int fillingBytes;

    /** Whether any has waited so long, or would for this store, that a round trip adds little. */
    private boolean late;

    /** How many pages are durable nowhere, and too large to go with the save. */
    private int unsecured;
  }

  private final Shard shard;
  private final Activation activation;
  private final List<CopyProgress> followers;
  private final Runnable advanced;
  private final WriteWindow window = new WriteWindow();
  private final SequencedMap<Long, Page> sent = new LinkedHashMap<>(0);
  private final ArrayDeque<Page> overdue = new ArrayDeque<>(0);
  private boolean watching;

  /** Whether ordering stood still for the last save, so that the next should await no region. */
  private boolean stoodStill;

  /**
   * {@code advanced} runs when there may be more room, or the checkpoint may be {@link #secured}.
   */
  UnsavedVerdicts(
      Shard shard, Activation activation, List<CopyProgress> followers, Runnable advanced) {
    this.shard = shard;
    this.activation = activation;
    this.followers = followers;
    this.advanced = advanced;
  }

  boolean hasRoomFor(CopyProgress to) {
    return !to.isOverdrawn()
        && !(to.storesResults ? to.ownStore : window).full()
        && (!shard.sealed() || to.owedBytes() <= MAX_OWED_BYTES_WHEN_LEAVING);
  }

  /**
   * Counts a batch's verdicts among those of all the loop's sequencers, and returns whether to
   * order no more until the next commit. Each of many backlogs then has one batch in a commit. One
   * that is alone is left to its own window.
   */
  boolean mustGiveWay(CopyProgress to, int bytes) {
    return bytes > FEW_BYTES && !to.storesResults && shard.pipeline().addVerdicts(bytes, window);
  }

  /** Takes the verdicts on a batch, which follow on from its region's last. */
  void add(CopyProgress to, UpdateBatch batch, VerdictPage verdicts, int runs) {
    Pages pages = to.unsaved;
    pages.filling.add(verdicts);
    pages.fillingBytes += verdicts.weightBytes();
    pages.weightBytes += verdicts.weightBytes();
    pages.heldBytes += verdicts.weightBytes();
    pages.runs += runs;
    if (pages.fillingBytes >= pageBytes()) {
      Page page = close(to);
      pages.late = pages.late || window.full() || isLate(batch);
      to.storesResults =
          (to.storesResults || (isBusy(pages) && pages.late)) && !stoodStill && send(page);
      if (!to.storesResults) {
        log(page);
      }
    }
  }

  /** Sets the verdicts so far aside for the next {@link #save}. */
  void checkpoint(boolean standsStill) {
    stoodStill = standsStill;
    for (CopyProgress to : followers) {
      if (!to.unsaved.filling.isEmpty()) {
        close(to);
      }
      to.storesResults &= isBusy(to.unsaved) && to.unsaved.late;
      if (!to.unsaved.closed.isEmpty()) {
        to.saving = to.unsaved;
        to.unsaved = new Pages();
      }
    }
  }

  void take(CopyProgress from, ResultsStored news) {
    if (!(sent.get(news.ticket()) instanceof Page page) || page.to != from) {
      return;
    }
    long nowMs = shard.host().loop().millis();
    if (news.fate() == ResultsStored.Fate.DECLINED) {
      distrust(from, nowMs);
      giveUpOnLate();
      return;
    }
    boolean advances =
        page.standing == Standing.SENT
            && from.ownStore.confirmed(page.verdicts.weightBytes(), nowMs);
    page.standing = Standing.WRITTEN_THERE;
    if (news.fate() == ResultsStored.Fate.SAFE) {
      sent.remove(news.ticket());
      shard.host().stats().add(HostStats.Event.RESULTS_STORED_AHEAD, page.verdicts.count());
      page.verdicts = Objects.requireNonNull(page.bare);
      page.standing = Standing.UNWRITTEN;
      advances |= --page.among.unsecured == 0;
    }
    if (advances) {
      advanced.run();
    }
  }

  /** Whether all the checkpoint's results would outlive this host, if it were saved now. */
  boolean secured() {
    for (CopyProgress to : followers) {
      if (to.saving != null && to.saving.unsecured > 0) {
        return false;
      }
    }
    return true;
  }

  /** Makes the checkpoint's verdicts count, along with the open batch. They must be pushed next. */
  void save() {
    for (CopyProgress to : followers) {
      if (to.saving instanceof Pages pages) {
        to.saving = null;
        to.unpushed = new ArrayList<>(pages.closed.size());
        for (Page page : pages.closed) {
          to.unpushed.add(page.verdicts);
          to.saved(page.verdicts);
          if (page.standing == Standing.UNWRITTEN) {
            to.unwritten.add(page.verdicts);
          } else {
            Check.that(
                page.standing == Standing.LOGGED, "results were confirmed that no store has");
          }
        }
      }
    }
  }

  /** Takes back the verdicts given since the last checkpoint. */
  void revert() {
    for (CopyProgress to : followers) {
      drop(to.unsaved);
      to.unsaved = new Pages();
    }
  }

  /** Takes back those of the checkpoint. */
  void abandon() {
    for (CopyProgress to : followers) {
      if (to.saving != null) {
        drop(to.saving);
        to.saving = null;
      }
    }
  }

  private void drop(Pages pages) {
    sent.values().removeIf(page -> page.among == pages);
    overdue.removeIf(page -> page.among == pages);
    for (Page page : pages.closed) {
      if (page.standing == Standing.LOGGED) {
        shard.delete(page.verdicts.key(activation.id()));
      } else if (page.standing == Standing.SENT) {
        page.to.ownStore.givenUp(page.verdicts.weightBytes());
      }
    }
  }

  private boolean isBusy(Pages pages) {
    return pages.weightBytes > (long) BUSY_PAGES * pageBytes();
  }

  private boolean isLate(UpdateBatch batch) {
    long ageMs = shard.host().regionClock().nowMs() - batch.cursor().next().wallMs();
    return ageMs >= shard.host().thresholds().resultsAheadAfterMs();
  }

  private int pageBytes() {
    return shard.host().thresholds().verdictPageBytes();
  }

  private static Page close(CopyProgress to) {
    Page page = new Page(to, VerdictPage.join(to.unsaved.filling));
    to.unsaved.filling.clear();
    to.unsaved.fillingBytes = 0;
    to.unsaved.closed.add(page);
    return page;
  }

  private void log(Page page) {
    page.standing = Standing.LOGGED;
    shard.put(page.verdicts.key(activation.id()), page.verdicts.bytes());
    int bytes = page.verdicts.weightBytes();
    window.written(bytes, shard.host().loop().millis());
    shard.afterCommit(
        activation.pinned(
            () -> {
              if (window.confirmed(bytes, shard.host().loop().millis())) {
                logOverdue();
              }
            }));
  }

  /** Sends a page to its region, if that is worthwhile and likely to work. */
  private boolean send(Page page) {
    int here = shard.host().cluster().region();
    int there = page.to.region;
    long nowMs = shard.host().loop().millis();
    if (there == here
        || nowMs < page.to.mayStoreResultsAtMs
        || shard.sealed()
        || !shard.reaches(there)) {
      return false;
    }
    byte[] whole = page.verdicts.bytes();
    long ticket = shard.nextTicket();
    VerdictPage bare =
        page.verdicts.bare(new VerdictPage.Original(here, ticket, Push.checksum(whole)));
    if (whole.length - bare.bytes().length < pageBytes() / 2
        || !shard.send(there, new Results(activation.id(), here, ticket, whole))) {
      return false;
    }
    page.bare = bare;
    page.standing = Standing.SENT;
    page.dueMs = nowMs + STORED_WITHIN_MS;
    page.among.unsecured++;
    page.among.heldBytes -= bare.weightBytes() - bare.heldBytes();
    sent.put(ticket, page);
    page.to.ownStore.written(bare.weightBytes(), nowMs);
    watch(nowMs);
    return true;
  }

  private void watch(long nowMs) {
    if (!watching && !sent.isEmpty()) {
      watching = true;
      shard.schedule(
          sent.firstEntry().getValue().dueMs - nowMs,
          activation.pinned(
              () -> {
                watching = false;
                giveUpOnLate();
              }));
    }
  }

  private static void distrust(CopyProgress region, long nowMs) {
    region.storesResults = false;
    if (nowMs >= region.mayStoreResultsAtMs) {
      boolean again = region.mayStoreResultsAtMs > nowMs - LONGEST_DISTRUST_MS;
      region.distrustMs =
          again ? Math.min(2 * region.distrustMs, LONGEST_DISTRUST_MS) : STORED_WITHIN_MS;
      region.mayStoreResultsAtMs = nowMs + region.distrustMs;
    }
  }

  private void giveUpOnLate() {
    long nowMs = shard.host().loop().millis();
    for (Iterator<Page> pages = sent.values().iterator(); pages.hasNext(); ) {
      Page page = pages.next();
      if (page.dueMs <= nowMs) {
        distrust(page.to, nowMs);
      }
      if (nowMs < page.to.mayStoreResultsAtMs) {
        VerdictPage bare = Objects.requireNonNull(page.bare);
        page.among.heldBytes += bare.weightBytes() - bare.heldBytes();
        if (page.standing == Standing.SENT) {
          page.to.ownStore.givenUp(bare.weightBytes());
        }
        page.standing = Standing.OVERDUE;
        overdue.add(page);
        pages.remove();
      }
    }
    watch(nowMs);
    logOverdue();
  }

  private void logOverdue() {
    while (!overdue.isEmpty() && !window.full()) {
      if (shard.batchFull()) {
        shard.afterCommit(activation.pinned(this::logOverdue));
        return;
      }
      Page page = overdue.remove();
      shard.host().stats().add(HostStats.Event.RESULTS_LOGGED_LATE, page.verdicts.count());
      page.among.unsecured--;
      log(page);
    }
    advanced.run();
  }
}
