package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Pooling;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.port.Peer;
import dev.tern.core.state.ClientOutcomes;
import dev.tern.core.state.KeyMethods;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import it.unimi.dsi.fastutil.longs.LongSortedSets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a copy knows of one client's numbered updates.
 *
 * <p>A confirmation's result is kept until the client's floor passes it. That the update was
 * confirmed, and any other verdict, is kept for a whole term more. So every verdict has a record
 * for a term, however long it took to come, and the floor says nothing of how an update ended. A
 * {@linkplain Pooling pool}'s results are kept for that term too.
 */
final class ClientVerdicts {
  /** An account with more verdicts than this moves them from the header to the archive. */
  static final int MOST_IN_HEADER = 64;

  /** Larger results stay in the header, where they can be shed, so that a page is bounded too. */
  private static final int MOST_ARCHIVED_BYTES_EACH = 8 << 10;

  private static final long NONE = Long.MAX_VALUE;

  /** Flags of a stored account. Disk formats before 7 have only the first. */
  private static final int HAS_ARCHIVE = 1;

  private static final int HAS_ERA = 2;
  private static final int HAS_METHODS = 4;
  private static final int IS_POOL = 8;

  private static final int HAS_DECIDED = 1;
  private static final int HAS_OPENING_TIME = 2;

  /** The numbers among which one kind of page may lie in the archive. */
  static final class Extent {
    final boolean confirmations;
    long start;
    long end;
    boolean sweeping;

    /** From this number on, every span is known to have a page. It is not saved. */
    long denseFrom = NONE;

    Extent(boolean confirmations) {
      this.confirmations = confirmations;
    }

    boolean isEmpty() {
      return start >= end;
    }

    boolean overlaps(long from, long to) {
      return !isEmpty() && start < to && from < end;
    }

    private void cover(VerdictRun run) {
      boolean empty = isEmpty();
      if (empty || denseFrom == NONE || VerdictRun.spanOf(run.start()) - VerdictRun.SPAN >= end) {
        denseFrom =
            empty ? VerdictRun.spanOf(run.start()) : VerdictRun.spanOf(Math.max(end, run.start()));
      }
      start = Math.min(empty ? NONE : start, VerdictRun.spanOf(run.start()));
      end = Math.max(empty ? 0 : end, run.end());
    }
  }

  final long client;
  final VerdictRuns runs = new VerdictRuns();
  private final ConfirmedRanges confirmed = new ConfirmedRanges();
  final Extent archivedConfirmations = new Extent(true);
  final Extent archivedOthers = new Extent(false);

  /** The client's latest connection. Like the flag after it, it is not saved. */
  @Nullable Peer peer;

  boolean tracking;

  /** The first numbers of the runs and ranges that stay in the header, once there are such. */
  private @Nullable LongSortedSet pinned;

  /** By their first numbers, the runs that the {@link KeptResults} store. They are not saved. */
  private @Nullable NavigableMap<Long, VerdictRun> aside;

  /** The {@link InheritedReceipts#judgingTimeS} of its opening, or 0 before disk format 7. */
  private long openedAtS;

  private long expiresAtS;
  private long floor;
  private long bornMs;

  /** The lowest number that the sequencer has decided since this account was opened. */
  private long decidedFrom = NONE;

  /** Where the floor stood a term or more ago, and where it stood when the present term began. */
  private long forgottenBelow;

  private long termFloor;
  private long termBeganS;

  /** The era in which the last confirmation came. */
  private int era;

  /**
   * Confirmations below this number may be of an earlier one, and a restore of the actor followed.
   */
  private long undoneBelow;

  /** Null unless the client's numbers are spelled by keys. */
  private @Nullable KeyMethods methods;

  /** Null unless the client is a gateway's pool. */
  @Nullable PoolTerms pool;

  ClientVerdicts(long client) {
    this.client = client;
  }

  void noteOpening(long judgingTimeS) {
    openedAtS = Math.max(0, judgingTimeS);
  }

  long floor() {
    return floor;
  }

  long forgottenBelow() {
    return forgottenBelow;
  }

  long expiresAtS() {
    return expiresAtS;
  }

  void touch(long nowS) {
    expiresAtS = nowS + ClientOutcomes.KEPT_S;
  }

  /** The date of the client's latest call, or 0. */
  long bornMs() {
    return bornMs;
  }

  void noteDate(long dateMs) {
    bornMs = Math.max(bornMs, dateMs);
  }

  void raiseFloor(long to) {
    floor = Math.max(floor, to);
    if (methods != null) {
      methods.forgetBelow(floor);
    }
  }

  /** Says that the client is a pool, and has had a key listed. */
  PoolTerms notePooled() {
    pool = pool == null ? new PoolTerms() : pool;
    pool.mayHavePages = true;
    return pool;
  }

  boolean mayHaveKeyPages() {
    return pool != null && pool.mayHavePages;
  }

  /** Whether a call of this number could be anything but the first. */
  boolean mayKnow(long number) {
    return number < floor || mayHaveArchived(number) || verdictOn(number, null) != null;
  }

  void noteMethod(long number, int method) {
    methods = methods == null ? new KeyMethods() : methods;
    methods.add(number, method);
  }

  boolean usedForOtherMethod(long number, int method) {
    return methods != null && methods.contradicts(number, method);
  }

  int methodRanges() {
    return methods == null ? 0 : methods.rangeCount();
  }

  void forgetMethods() {
    methods = null;
  }

  /**
   * Comes before a confirmation is added.
   *
   * @param settledEra of the cluster, which no later restore of the actor can have
   */
  void confirmingIn(int actorsEra, int settledEra) {
    if (era < actorsEra) {
      undoneBelow = Math.max(undoneBelow, confirmed.end());
    }
    era = Math.max(era, Math.max(actorsEra, settledEra));
  }

  /** Whether a restore of the actor to this era may have undone a number's confirmation. */
  boolean outdatedIn(int laterEra, long number) {
    return era < laterEra || number < undoneBelow;
  }

  void add(VerdictRun run) {
    if (Pooling.numbers(run.first())) {
      notePooled();
    }
    if (run.confirmed() || run.kind() == VerdictRun.Kind.REJECTED) {
      decidedFrom = Math.min(decidedFrom, run.start());
    }
    if (run.confirmed()) {
      confirmed.add(run);
    }
    runs.add(run);
  }

  /**
   * Whether an update of this number would have left a trace here, had it been journaled. An
   * account is closed all at once and never while it has an update queued, so that is so from the
   * first update that it knows of. But numbers may come in any order, so an update that was already
   * old at the opening may have been an earlier account's.
   */
  boolean vouchesFor(long number, long issuedAtS, long lowestQueued) {
    return number >= Math.min(decidedFrom, lowestQueued)
        && number >= forgottenBelow
        && InheritedReceipts.recent(issuedAtS, openedAtS);
  }

  boolean hasHeard(VerdictRun run) {
    return run.end() <= floor;
  }

  /** Holds a confirmed run that has been recorded, and leaves it out of what is saved. */
  void keepAside(VerdictRun run) {
    runs.list().reversed().remove(run);
    aside = aside == null ? new TreeMap<>() : aside;
    aside.put(run.start(), run);
  }

  /** Has such a run saved as any other, and says so, unless its client has heard it. */
  boolean takeBack(VerdictRun run) {
    if (aside != null && aside.remove(run.start()) != null && aside.isEmpty()) {
      aside = null;
    }
    if (!hasHeard(run)) {
      runs.add(run);
    }
    return !hasHeard(run);
  }

  boolean hasRunsAside() {
    return aside != null;
  }

  boolean hasArchived() {
    return !archivedConfirmations.isEmpty() || !archivedOthers.isEmpty() || mayHaveKeyPages();
  }

  boolean mayHaveArchived(long number) {
    return archivedConfirmations.overlaps(number, number + 1)
        || archivedOthers.overlaps(number, number + 1);
  }

  /** The run of a number, among the account's own and those that were read from the archive. */
  @Nullable VerdictRun holding(long number, @Nullable VerdictRuns archived) {
    if (aside != null
        && aside.floorEntry(number) instanceof Map.Entry<Long, VerdictRun> kept
        && number < kept.getValue().end()) {
      return kept.getValue();
    }
    VerdictRun run = runs.holding(number);
    return run != null || archived == null ? run : archived.holding(number);
  }

  /** The verdict that is on record for a number, or null if there is none. */
  @Nullable Answer verdictOn(long number, @Nullable VerdictRuns archived) {
    VerdictRun run = holding(number, archived);
    if (run == null && archived != null) {
      run = archived.rangeHolding(number);
    }
    return run == null ? confirmed.verdictOn(number) : run.verdictOn(number);
  }

  /** Below which number nothing of this kind need be kept. */
  long obsoleteBelow(boolean confirmations) {
    return confirmations && pool == null ? floor : forgottenBelow;
  }

  /** Whether its client has been silent for a term, and has no update queued. */
  boolean closing(long nowS, long lowestQueued) {
    return expiresAtS < nowS && lowestQueued == NONE && aside == null;
  }

  /**
   * The account's own runs that its client has not said it has heard. A pool has none: its players
   * ask by their keys, whose pages are gone by then.
   */
  List<VerdictRun> untaken() {
    return runs.list().stream().filter(run -> pool == null && run.end() > floor).toList();
  }

  /** Drops what need no longer be kept, and returns whether the whole account can go. */
  boolean tidy(long nowS, long lowestQueued) {
    if (closing(nowS, lowestQueued)) {
      // The floor rises so that the archive is swept.
      runs.list().forEach(run -> raiseFloor(run.end()));
      raiseFloor(Math.max(archivedConfirmations.end, archivedOthers.end));
      forgottenBelow = floor;
      termFloor = floor;
    } else if (pool != null) {
      forgottenBelow = Math.max(forgottenBelow, pool.advance(nowS, Math.min(floor, lowestQueued)));
    } else if (nowS - termBeganS >= ClientOutcomes.KEPT_S) {
      forgottenBelow = termFloor;
      termFloor = Math.max(termFloor, Math.min(floor, lowestQueued));
      termBeganS = nowS;
    }
    runs.list().removeIf(run -> run.end() <= obsoleteBelow(run.confirmed()));
    confirmed.forgetBelow(forgottenBelow);
    return closing(nowS, lowestQueued) && !hasArchived();
  }

  /** Keeps out of the archive what the account holds at the first call. */
  void pin() {
    if (pinned == null) {
      LongSortedSet starts = new LongAVLTreeSet();
      runs.list().forEach(run -> starts.add(run.start()));
      confirmed.forEachStart(starts::add);
      pinned = starts;
    }
  }

  /** Takes out the runs that belong in the archive, if the account holds more than so many. */
  List<VerdictRun> takeOverflow(int mostVerdicts) {
    long verdicts = 0;
    for (VerdictRun run : runs.list()) {
      verdicts += run.count();
    }
    List<VerdictRun> taken = new ArrayList<>(0);
    LongSortedSet staying = pinned == null ? LongSortedSets.EMPTY_SET : pinned;
    if (verdicts > mostVerdicts) {
      Predicate<VerdictRun> fits =
          run ->
              !staying.contains(run.start())
                  && run.payloads().length <= run.count() * MOST_ARCHIVED_BYTES_EACH;
      runs.list().stream().filter(fits).forEach(taken::add);
      runs.list().removeIf(fits);
    }
    if (confirmed.count() > mostVerdicts + 1) {
      confirmed.moveShortTo(taken, client, staying);
    }
    taken.forEach(run -> (run.confirmed() ? archivedConfirmations : archivedOthers).cover(run));
    return taken;
  }

  long payloadBytes() {
    long bytes = 0;
    for (VerdictRun run : runs.list()) {
      bytes += run.payloads().length;
    }
    return bytes;
  }

  /** Drops results and reasons, oldest first, and returns how many bytes that freed. */
  long shed(long wantedBytes) {
    long freedBytes = 0;
    for (int i = 0; i < runs.list().size() && freedBytes < wantedBytes; i++) {
      VerdictRun run = runs.list().get(i);
      freedBytes += run.payloads().length;
      runs.list().set(i, run.withoutPayloads());
    }
    return freedBytes;
  }

  static ClientVerdicts read(Input in) {
    ClientVerdicts account = new ClientVerdicts(in.readLong());
    account.expiresAtS = in.readVarLong();
    account.floor = in.readVarLong();
    int parts = in.readByte();
    account.openedAtS = (parts & HAS_OPENING_TIME) != 0 ? in.readVarLong() : 0;
    account.decidedFrom = (parts & HAS_DECIDED) != 0 ? in.readVarLong() : NONE;
    account.forgottenBelow = in.readVarLong();
    account.termFloor = in.readVarLong();
    account.termBeganS = in.readVarLong();
    int flags = in.readByte();
    if ((flags & HAS_ERA) != 0) {
      account.era = in.readVarInt();
      account.undoneBelow = in.readVarLong();
    }
    if ((flags & HAS_ARCHIVE) != 0) {
      for (Extent extent : account.extents()) {
        extent.start = in.readVarLong();
        extent.end = in.readVarLong();
      }
    }
    account.methods = (flags & HAS_METHODS) != 0 ? KeyMethods.read(in, account.floor) : null;
    account.pool = (flags & IS_POOL) != 0 ? PoolTerms.read(in) : null;
    account.confirmed.readFrom(in);
    for (int left = in.readCount(); left > 0; left--) {
      account.runs.add(VerdictRun.read(in));
    }
    return account;
  }

  void write(Output out) {
    out.writeLong(client).writeVarLong(expiresAtS).writeVarLong(floor);
    out.writeByte(HAS_OPENING_TIME | (decidedFrom == NONE ? 0 : HAS_DECIDED))
        .writeVarLong(openedAtS);
    if (decidedFrom != NONE) {
      out.writeVarLong(decidedFrom);
    }
    out.writeVarLong(forgottenBelow).writeVarLong(termFloor).writeVarLong(termBeganS);
    out.writeByte(
        (hasArchived() ? HAS_ARCHIVE : 0)
            | (era == 0 ? 0 : HAS_ERA)
            | (methods == null ? 0 : HAS_METHODS)
            | (pool == null ? 0 : IS_POOL));
    if (era != 0) {
      out.writeVarLong(era).writeVarLong(undoneBelow);
    }
    if (hasArchived()) {
      extents().forEach(extent -> out.writeVarLong(extent.start).writeVarLong(extent.end));
    }
    if (methods != null) {
      methods.write(out, floor);
    }
    if (pool != null) {
      pool.write(out);
    }
    confirmed.write(out);
    out.writeList(runs.list(), VerdictRun::write);
  }

  List<Extent> extents() {
    return List.of(archivedConfirmations, archivedOthers);
  }
}
