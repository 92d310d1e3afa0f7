package dev.tern.core.shard;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.cluster.DateLeaps;
import dev.tern.core.directory.Topology;
import dev.tern.core.state.ClientOutcomes;
import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;

/** What a shard stores about itself, as of its open batch. Every change saves the clock too. */
public final class ShardMeta {
  /** A batch that leaves anyway saves the clock this often, which bounds what a crash loses. */
  private static final int CLOCK_SAVE_S = 30;

  /** A shorter lull leaves a receipt recent for the 15 minutes that are promised. */
  private static final int LONG_LULL_S = 180;

  /** Short of the slack, so that epochs which write in the same second can each raise the cap. */
  private static final int LEAST_CAP_AHEAD_S = ShardClock.SLACK_S - 10;

  /** No sweep has deleted the outcome of a receipt that was this young when the clock was saved. */
  private static final long KEPT_BEFORE_SAVE_S =
      ClientOutcomes.KEPT_S - ShardClock.SLACK_S - CLOCK_SAVE_S;

  private static final long AFTER_OUTAGE_S = 15 * 60;

  /**
   * A time in which the shard wrote nothing. No update that was written before it has a receipt of
   * a later time than {@code lastReceiptS}.
   */
  record Lull(long lastReceiptS, long toS) {}

  /**
   * The value under {@link StoreKeys#META}.
   *
   * @param hasMemories whether it has ever stored a memory or a page of a copy's archive, which
   *     expire and must be swept
   * @param heir once the shard is sealed, the region that gets all it holds; otherwise 0
   * @param topologyVersion the least that a host must know of to open the shard
   * @param estateFetched whether it has the outcomes of its region's previous incarnation
   * @param receiptCapS the latest time that a receipt may bear until the next save. Each epoch that
   *     writes raises it, so that its receipts can be told from those of the epochs before.
   * @param earlierCapS what that was for those earlier epochs
   * @param lulls the long ones that ended within the time that outcomes are kept, oldest first
   * @param restoreWindow opened by the latest restore that the shard took part in
   * @param writtenOffS no receipt of this time or earlier leads to a withdrawal
   * @param outageCountsUntilS see {@link #latelyApart}
   * @param unnotedMarksUntilS see {@link #mayHaveUnnotedMarks}
   * @param coldStart see {@link #trustedColdStart}
   * @param forgottenThroughMs see {@link #forgottenThroughMs}
   * @param keysForgottenThroughMs see {@link #keysForgottenThroughMs}
   * @param dateMs that of a call made when this was saved, or 0
   * @param leaps see {@link #leaps}
   * @param seenLeaps see {@link #seenLeaps}
   */
  record Stored(
      long clockS,
      boolean hasMemories,
      int heir,
      long topologyVersion,
      boolean estateFetched,
      long receiptCapS,
      long earlierCapS,
      List<Lull> lulls,
      RestoreWindow restoreWindow,
      long writtenOffS,
      long outageCountsUntilS,
      long unnotedMarksUntilS,
      ExpiredTaskDays forgottenDays,
      LossWindow lossWindow,
      long coldStart,
      long forgottenThroughMs,
      long keysForgottenThroughMs,
      long dateMs,
      DateLeaps leaps,
      DateLeaps seenLeaps,
      ExpiryTerms expiryTerms) {
    static final Stored FRESH =
        new Stored(
            1,
            false,
            0,
            0,
            false,
            1 + LEAST_CAP_AHEAD_S,
            0,
            List.of(),
            RestoreWindow.UNKNOWN,
            0,
            0,
            0,
            ExpiredTaskDays.NONE,
            LossWindow.NONE,
            0,
            0,
            0,
            0,
            DateLeaps.NONE,
            DateLeaps.NONE,
            ExpiryTerms.UNKNOWN);

    static Stored read(Input in) {
      long clockS = in.readVarLong();
      return new Stored(
          clockS,
          in.readBoolean(),
          in.readVarInt(),
          in.readVarLong(),
          in.readBoolean(),
          in.readVarLong(),
          in.readVarLong(),
          in.readList(it -> new Lull(it.readVarLong(), it.readVarLong())),
          beforeHolds(RestoreWindow.read(in), in),
          in.remaining() > 0 ? in.readVarLong() : Math.max(0, clockS - KEPT_BEFORE_SAVE_S),
          // And format 4 here.
          in.remaining() > 0 ? in.readVarLong() : 0,
          in.remaining() > 0 ? in.readVarLong() : clockS + CLOCK_SAVE_S + ClientOutcomes.KEPT_S,
          in.remaining() > 0 ? ExpiredTaskDays.read(in) : ExpiredTaskDays.NONE,
          in.remaining() > 0 ? LossWindow.read(in) : LossWindow.NONE,
          // And format 5 here.
          in.remaining() > 0 ? in.readLong() : 0,
          in.remaining() > 0 ? in.readVarLong() : 0,
          in.remaining() > 0 ? in.readVarLong() : 0,
          in.remaining() > 0 ? in.readVarLong() : 0,
          in.remaining() > 0 ? DateLeaps.read(in) : DateLeaps.NONE,
          in.remaining() > 0 ? DateLeaps.read(in) : DateLeaps.NONE,
          // And format 6 here.
          in.remaining() > 0 ? ExpiryTerms.read(in) : ExpiryTerms.UNKNOWN);
    }

    /** Disk formats before 4 end here. Up to format 7, a list of running backups follows. */
    private static RestoreWindow beforeHolds(RestoreWindow window, Input in) {
      if (in.remaining() > 0) {
        in.readList(Input::readLong);
      }
      return window;
    }

    private Stored writtenOff() {
      return new Stored(
          clockS,
          hasMemories,
          heir,
          topologyVersion,
          estateFetched,
          receiptCapS,
          earlierCapS,
          lulls,
          restoreWindow,
          receiptCapS,
          outageCountsUntilS,
          unnotedMarksUntilS,
          forgottenDays,
          lossWindow,
          coldStart,
          forgottenThroughMs,
          keysForgottenThroughMs,
          dateMs,
          leaps,
          seenLeaps,
          expiryTerms);
    }

    byte[] toBytes() {
      return new Output()
          .writeVarLong(clockS)
          .writeBoolean(hasMemories)
          .writeVarLong(heir)
          .writeVarLong(topologyVersion)
          .writeBoolean(estateFetched)
          .writeVarLong(receiptCapS)
          .writeVarLong(earlierCapS)
          .writeList(lulls, (it, to) -> to.writeVarLong(it.lastReceiptS()).writeVarLong(it.toS()))
          .writeRaw(restoreWindow.toBytes())
          .writeVarLong(0)
          .writeVarLong(writtenOffS)
          .writeVarLong(outageCountsUntilS)
          .writeVarLong(unnotedMarksUntilS)
          .writeRaw(forgottenDays.toBytes())
          .writeRaw(lossWindow.toBytes())
          .writeLong(coldStart)
          .writeVarLong(forgottenThroughMs)
          .writeVarLong(keysForgottenThroughMs)
          .writeVarLong(dateMs)
          .writeRaw(leaps.write(new Output()).toBytes())
          .writeRaw(seenLeaps.write(new Output()).toBytes())
          .writeRaw(expiryTerms.toBytes())
          .toBytes();
    }
  }

  private final Shard shard;
  private final ShardClock clock;

  private final StoredCopies storedCopies;
  private final ChangeLogs changeLogs;
  private Stored stored = Stored.FRESH;
  private long writtenOffS;
  private ExpiredTaskDays forgottenDays = ExpiredTaskDays.NONE;
  private LossWindow lossWindow = LossWindow.NONE;
  private long coldStart;
  private long forgottenThroughMs;
  private long keysForgottenThroughMs;
  private DateLeaps leaps = DateLeaps.NONE;
  private DateLeaps seenLeaps = DateLeaps.NONE;
  private ExpiryTerms expiryTerms = ExpiryTerms.UNKNOWN;
  private boolean savedInEpoch;
  private boolean copiesHeld;

  ShardMeta(Shard shard, ShardClock clock) {
    this.shard = shard;
    this.clock = clock;
    this.storedCopies = new StoredCopies(shard);
    this.changeLogs = new ChangeLogs(shard);
  }

  /** The time that a new epoch would start from, in a shard that holds these entries. */
  public static long clockIn(List<Store.Entry> entries) {
    return storedIn(entries).clockS();
  }

  /** How many losses such a shard had accepted when it last wrote. */
  public static long lossesIn(List<Store.Entry> entries) {
    return storedIn(entries).lossWindow().losses();
  }

  /** What a backup holds of such a count. */
  public static List<Store.Entry> rowsOf(long losses) {
    byte[] count = new Output().writeVarLong(losses).toBytes();
    return losses == 0 ? List.of() : List.of(new Store.Entry(StoreKeys.acceptedLosses(), count));
  }

  /** What a backup of such a shard holds of its {@link ForgottenCalls}. */
  public static List<Store.Entry> forgottenIn(List<Store.Entry> entries) {
    Stored stored = storedIn(entries);
    return ForgottenCalls.entries(
        stored.forgottenThroughMs(), stored.keysForgottenThroughMs(), stored.leaps());
  }

  /**
   * The row by which a shard of these rows writes off all its receipts so far. One that has left no
   * trace is then not called lost.
   */
  public static Store.Entry writingOffReceipts(NavigableMap<byte[], byte[]> rowsByKey) {
    Stored stored =
        rowsByKey.get(StoreKeys.META) instanceof byte[] it
            ? Stored.read(new Input(it))
            : Stored.FRESH;
    return new Store.Entry(StoreKeys.META, stored.writtenOff().toBytes());
  }

  static Stored storedIn(List<Store.Entry> entries) {
    return StoppedStore.valueIn(entries, StoreKeys.META)
        .map(value -> Stored.read(new Input(value)))
        .orElse(Stored.FRESH);
  }

  public StoredCopies storedCopies() {
    return storedCopies;
  }

  public ChangeLogs changeLogs() {
    return changeLogs;
  }

  /** Adds the clock to the open batch, if it is more than so far ahead of what was last saved. */
  public void saveClockIfAheadS(long mostS) {
    if (clock.nowS() - stored.clockS() > mostS) {
      save(stored.hasMemories(), stored.heir(), stored.topologyVersion());
    }
  }

  /** Whether the copies issue no receipt, because their region is about to have left. */
  public boolean copiesClosed() {
    return heir() != 0 && (copiesHeld || bequeathing());
  }

  /** Whether they are closed for good, so that the heir may have some of their records. */
  public boolean bequeathing() {
    return heir() != 0 && !shard.flags().has(ShardFlags.Flag.COPIES_STAY);
  }

  /** Closes a sealed shard's copies or opens them again, for this epoch only. */
  public void holdCopies(boolean held) {
    copiesHeld = held;
  }

  /** From this batch on, and in every later epoch, the shard takes no new actor. */
  public void seal(int heir) {
    if (heir() == 0) {
      shard.flags().raise(ShardFlags.Flag.COPIES_STAY);
    }
    save(stored.hasMemories(), heir, stored.topologyVersion());
  }

  /** From this batch on, no host serves the shard that has not heard of this topology. */
  public void bindTo(Topology topology) {
    save(stored.hasMemories(), stored.heir(), topology.version());
  }

  /** As {@link #bindTo}, for a topology in which an attempt at a restore has begun. */
  public void joinRestore(Topology topology) {
    RestoreWindow window = stored.restoreWindow().reopened(topology.era(), clock.nowS());
    save(stored.hasMemories(), heir(), topology.version(), stored.estateFetched(), window);
  }

  /** Whether an actor of this era may have lost the record of a call that can still be repeated. */
  public boolean restoredLately(int era) {
    return stored.restoreWindow().covers(era, clock.nowS());
  }

  /**
   * Whether an accepted loss may have taken such a record. No other region knows of that, so no
   * actor leaves meanwhile.
   */
  public boolean lostLately() {
    return lossWindow.covers(clock.nowS());
  }

  /** Whether one has ever been accepted, so that the shard may hold an actor that has moved on. */
  public boolean hasAcceptedLoss() {
    return lossWindow.losses() > 0;
  }

  /** Whether a loss may have been accepted since then. With it, the clock went back to a save. */
  boolean lostSince(long timeS) {
    return lossWindow.follows(timeS - CLOCK_SAVE_S);
  }

  /** The cold start of its store group under which the shard's past was last checked, or 0. */
  public long trustedColdStart() {
    return coldStart;
  }

  /** From this batch on, the shard's past counts as checked until the group's next cold start. */
  public void trustColdStart(long id) {
    if (id != coldStart) {
      coldStart = id;
      save(stored.hasMemories(), stored.heir(), stored.topologyVersion());
    }
  }

  public ExpiryTerms expiryTerms() {
    return expiryTerms;
  }

  /** Takes this host's terms of expiry. If no stored actor can mind, they wait for any batch. */
  public void noteExpiryTerms(Collection<ActorType<?>> types) {
    List<ExpiryTerms.TermOfType> before = expiryTerms.terms();
    expiryTerms = expiryTerms.under(types);
    if (!expiryTerms.terms().equals(before) && !stored.equals(Stored.FRESH)) {
      shard.schedule(0, () -> save(stored.hasMemories(), stored.heir(), stored.topologyVersion()));
    }
  }

  public boolean aheadOf(Topology topology) {
    return stored.topologyVersion() > topology.version();
  }

  public boolean estateFetched() {
    return stored.estateFetched();
  }

  public void markEstateFetched() {
    save(stored.hasMemories(), heir(), stored.topologyVersion(), true, stored.restoreWindow());
  }

  /**
   * The time itself, or if it lies in a long lull, the last that is on the receipt of any update
   * written before the lull.
   */
  public long beforeAnyLull(long timeS) {
    for (Lull lull : lullsUntil(clock.nowS())) {
      if (timeS < lull.toS()) {
        return Math.min(timeS, lull.lastReceiptS());
      }
    }
    return timeS;
  }

  /** The latest time that a receipt of an earlier epoch may bear. */
  public long earlierReceiptCapS() {
    return savedInEpoch ? stored.earlierCapS() : stored.receiptCapS();
  }

  public long writtenOffS() {
    return writtenOffS;
  }

  /** From this batch on, and in every later epoch, receipts up to this time are written off. */
  public void writeOff(long throughS) {
    if (throughS > writtenOffS) {
      writtenOffS = throughS;
      save(stored.hasMemories(), stored.heir(), stored.topologyVersion());
    }
  }

  public ExpiredTaskDays forgottenDays() {
    return forgottenDays;
  }

  /** From this batch on, and in every later epoch, these days are forgotten too. */
  void forget(ExpiredTaskDays days) {
    if (!forgottenDays.with(days).equals(forgottenDays)) {
      forgottenDays = forgottenDays.with(days);
      save(stored.hasMemories(), stored.heir(), stored.topologyVersion());
    }
  }

  /** A call that was born by this time may have had an outcome that the shard has forgotten. */
  public long forgottenThroughMs() {
    return forgottenThroughMs;
  }

  /** Raises that time, from this batch on and in every later epoch. */
  public void forgetThrough(long bornMs) {
    if (bornMs > forgottenThroughMs) {
      forgottenThroughMs = bornMs;
      save(stored.hasMemories(), stored.heir(), stored.topologyVersion());
    }
  }

  /** The same for the keys of the shard's sequencers. */
  public long keysForgottenThroughMs() {
    return keysForgottenThroughMs;
  }

  void forgetKeysThrough(long bornMs) {
    if (bornMs > keysForgottenThroughMs) {
      keysForgottenThroughMs = bornMs;
      save(stored.hasMemories(), stored.heir(), stored.topologyVersion());
    }
  }

  /** The leaps that may lie between a call whose outcome is here and a repeat of its key. */
  public DateLeaps leaps() {
    return leaps;
  }

  void learn(DateLeaps more) {
    DateLeaps all = leaps.with(more);
    if (!all.equals(leaps)) {
      leaps = all;
      if (stored.hasMemories()) {
        save(true, stored.heir(), stored.topologyVersion());
      }
    }
  }

  /**
   * Those that a node has seen. The others may be only the time for which the shard was idle or
   * closed, and would have every shard that heard of them keep its outcomes longer.
   */
  DateLeaps seenLeaps() {
    return seenLeaps;
  }

  /** Saves even where there is no outcome, since the first call may be another region's. */
  void learnSeen(DateLeaps more) {
    DateLeaps all = seenLeaps.with(more);
    if (!all.equals(stored.seenLeaps())) {
      seenLeaps = all;
      leaps = leaps.with(more);
      save(stored.hasMemories(), stored.heir(), stored.topologyVersion());
    }
  }

  /** Whether a region is out of reach, or was in the last quarter of an hour, under any epoch. */
  public boolean latelyApart() {
    return clock.nowS() < outageCountsUntilS();
  }

  /** Whether a copy may still have a stream's mark from a disk format that kept no note of it. */
  public boolean mayHaveUnnotedMarks() {
    return clock.nowS() <= stored.unnotedMarksUntilS();
  }

  private long outageCountsUntilS() {
    Cluster cluster = shard.host().cluster();
    long untilS = stored.outageCountsUntilS();
    for (Topology.Region region : cluster.topology().regions()) {
      if (!region.standing().gone() && region.id() != cluster.region()) {
        long endedAtMs = cluster.outageEndedAtMs(region.id(), shard.number());
        long agoS =
            shard.reaches(region.id()) ? (shard.host().loop().millis() - endedAtMs) / 1000 : 0;
        untilS = Math.max(untilS, clock.nowS() - agoS + AFTER_OUTAGE_S);
      }
    }
    return untilS;
  }

  void restore(Stored found) {
    stored = found;
    writtenOffS = found.writtenOffS();
    forgottenDays = found.forgottenDays();
    coldStart = found.coldStart();
    expiryTerms = found.expiryTerms();
    forgottenThroughMs = found.forgottenThroughMs();
    keysForgottenThroughMs = found.keysForgottenThroughMs();
    long dateMs = shard.forgotten().dateMs();
    // The clocks were set back. Before that, they may have dated repeats long after the last save.
    seenLeaps =
        found.dateMs() > dateMs + DateLeaps.SLACK_MS
            ? found.seenLeaps().with(dateMs, found.dateMs() + DateLeaps.KEY_LASTS_MS)
            : found.seenLeaps();
    // Every node may have restarted since, so that none can tell a leap from the time that passed.
    leaps =
        found.hasMemories() && found.dateMs() != 0
            ? found.leaps().with(found.dateMs(), dateMs)
            : found.leaps();
    clock.startAt(found.clockS(), found.receiptCapS());
    lossWindow = found.lossWindow().after(shard.acceptedLosses(), clock.nowS());
    if (!lossWindow.equals(found.lossWindow())) {
      forgottenDays = forgottenDays.withLossAt(shard.host().loop().wallMs());
    }
  }

  int heir() {
    return stored.heir();
  }

  public boolean hasMemories() {
    return stored.hasMemories();
  }

  public void markHasMemories() {
    if (!stored.hasMemories()) {
      save(true, stored.heir(), stored.topologyVersion());
    }
  }

  /** Says that a batch with writes is about to be sealed. */
  void joinBatch() {
    saveClockIfAheadS(savedInEpoch ? CLOCK_SAVE_S - 1 : -1);
  }

  private void save(boolean hasMemories, int heir, long topologyVersion) {
    save(hasMemories, heir, topologyVersion, stored.estateFetched(), stored.restoreWindow());
  }

  private List<Lull> lullsUntil(long nowS) {
    List<Lull> lulls = new ArrayList<>(stored.lulls());
    lulls.removeIf(it -> nowS - it.toS() > ClientOutcomes.KEPT_S);
    if (nowS - stored.clockS() > LONG_LULL_S) {
      // An update that one epoch answered and lost may have been repeated to the next.
      long lastReceiptS = Math.max(stored.clockS() + CLOCK_SAVE_S, stored.earlierCapS());
      lulls.add(new Lull(lastReceiptS, nowS));
    }
    return List.copyOf(lulls);
  }

  private void save(
      boolean hasMemories,
      int heir,
      long topologyVersion,
      boolean estateFetched,
      RestoreWindow window) {
    long nowS = clock.nowS();
    long earlierCapS = earlierReceiptCapS();
    long capS = Math.clamp(earlierCapS + 1, nowS + LEAST_CAP_AHEAD_S, nowS + ShardClock.SLACK_S);
    Stored next =
        new Stored(
            nowS,
            hasMemories,
            heir,
            topologyVersion,
            estateFetched,
            capS,
            earlierCapS,
            lullsUntil(nowS),
            window,
            writtenOffS,
            outageCountsUntilS(),
            stored.unnotedMarksUntilS(),
            forgottenDays,
            lossWindow,
            coldStart,
            forgottenThroughMs,
            keysForgottenThroughMs,
            shard.forgotten().dateMs(),
            leaps,
            seenLeaps,
            expiryTerms);
    savedInEpoch = true;
    stored = next;
    shard.put(StoreKeys.META, next.toBytes());
    shard.afterCommit(() -> clock.confirmed(next.clockS(), capS));
  }
}
