package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Pooling;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Topology;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardClock;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.StoredOutcome;
import dev.tern.core.state.ClientOutcomes;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of a region that has left, as it bequeaths them and as its heir answers for them.
 *
 * <p>The pieces of an estate expire one by one, so a missing piece proves nothing by itself. The
 * leaver's clock comes last, dated from before the first piece, and while that date is recent all
 * the rest is still there. Only then is an update that left no trace called lost.
 */
public final class InheritedReceipts {
  static final Answer FORGOTTEN = UpdateReceipt.EXPIRED;

  /** Less than outcomes are kept, by more than a crash can set a shard's clock back. */
  static final long RECENT_S = ClientOutcomes.KEPT_S - ShardClock.SLACK_S - 5;

  /** Well short of a term, so that no sweep can have begun on what came with the clock. */
  private static final long WHOLE_S = ClientOutcomes.KEPT_S - 180;

  /**
   * The ids of a span below this one name other memories, the last a {@link StreamWatermarks} note.
   */
  private static final int ID_OF_ACCOUNTS = 7;

  private static final int ID_OF_KEY_PAGE = 8;

  /**
   * In a clock, in place of a method: its region's closed copies gave numbered keys their aliases.
   * Before disk format 7 they did not.
   */
  private static final int GAVE_ALIASES = 1;

  private InheritedReceipts() {}

  /** Whether an outcome of an update accepted then, had there been one, would still be kept. */
  static boolean recent(long issuedAtS, long nowS) {
    return nowS - issuedAtS < RECENT_S;
  }

  /** Runs {@code then} unless a receipt of a region that has left may lead to a withdrawal. */
  static void unlessAnyMayBeWithdrawn(Shard shard, Runnable then) {
    List<byte[]> keys =
        shard.host().cluster().topology().regions().stream()
            .map(it -> StoreKeys.memoryOfRegion(it.id()))
            .toList();
    List<@Nullable StoredOutcome> clocks = new ArrayList<>();
    recallAll(
        shard,
        keys,
        clocks,
        () -> {
          if (clocks.stream().noneMatch(it -> it != null && recent(it.keptAtS(), shard.clockS()))) {
            then.run();
          }
        });
  }

  /** What a receipt says of a key's outcome. A caller would go on asking about a doubt. */
  static Answer forReceipt(StoredOutcome outcome) {
    return outcome.answer() instanceof Answer.InDoubt ? FORGOTTEN : outcome.answer();
  }

  /** The same, where the key may have been used for another method since. */
  static Answer forReceipt(StoredOutcome outcome, UpdateReceipt receipt) {
    return outcome.mayBeOf(receipt.method()) ? forReceipt(outcome) : FORGOTTEN;
  }

  /** What became of a numbered update that is not queued, or null if no epoch journaled it. */
  static @Nullable Answer outcomeOf(
      UpdateReceipt receipt,
      @Nullable ClientVerdicts account,
      @Nullable VerdictRuns archived,
      long lowestQueued,
      long nowS) {
    long number = receipt.id().sequence();
    boolean recent = recent(receipt.issuedAtS(), nowS);
    // An account knows nothing of its client's pooled keys, whose page may have expired.
    boolean mayVouch = receipt.page() == null;
    if (account == null) {
      return recent || (mayVouch && number >= lowestQueued) ? null : FORGOTTEN;
    }
    if (recorded(account, number, archived) instanceof Answer verdict) {
      return verdict;
    }
    boolean wouldBeKept = recent && number >= account.forgottenBelow();
    return wouldBeKept
            || (mayVouch && account.vouchesFor(number, receipt.issuedAtS(), lowestQueued))
        ? null
        : FORGOTTEN;
  }

  /** What became of a pooled update that is listed, and not queued. It was never lost. */
  static Answer outcomeOfPooled(
      @Nullable ClientVerdicts pool, CallId number, @Nullable VerdictRuns archived) {
    Answer verdict =
        pool != null && pool.holding(number.sequence(), archived) instanceof VerdictRun run
            ? run.verdictOn(number.sequence())
            : null;
    return verdict == null || verdict instanceof Answer.InDoubt ? FORGOTTEN : verdict;
  }

  /**
   * The time against which a shard's receipts are {@link #recent}. A receipt that was issued in a
   * lull bears too early a time, but its update cannot have been journaled before the lull ended.
   * None is recent that has been written off.
   */
  static long judgingTimeS(Shard shard) {
    long oldS = shard.meta().beforeAnyLull(shard.clockS() - RECENT_S);
    long writtenOffS = shard.meta().writtenOffS();
    // 0 says that none has been, as on a young shard.
    return (writtenOffS == 0 ? oldS : Math.max(oldS, writtenOffS)) + RECENT_S;
  }

  /** The leaving shard's clock, to be bequeathed last. {@code beganS} is on the heir's clock. */
  public static Store.Entry clock(Shard shard, long beganS) {
    StoredOutcome clock =
        new StoredOutcome(beganS, GAVE_ALIASES, new Answer.Confirmed(judgingTimeS(shard), null));
    return new Store.Entry(
        StoreKeys.memoryOfRegion(shard.host().cluster().region()), clock.toBytes());
  }

  /** The memory that stands for a stored copy's accounts, if it has any. */
  public static Optional<Store.Entry> accounts(Shard shard, Store.Entry image) {
    CopyHeader header = CopyHeader.read(StoredState.load(image.value()).header());
    return accounts(StoreKeys.actorOf(image.key()), shard.host().cluster().region(), header);
  }

  static Optional<Store.Entry> accounts(ActorId actor, int region, CopyHeader header) {
    if (header.accounts().all().isEmpty()) {
      return Optional.empty();
    }
    Output out = new Output();
    header.accounts().write(out);
    byte[] key = StoreKeys.memory(actor, region, CallId.NONE);
    return Optional.of(entry(key, new Answer.Confirmed(header.version(), out.toBytes())));
  }

  /** The memory that stands for a page of a copy's archive. */
  public static Optional<Store.Entry> archived(Shard shard, Store.Entry page) {
    return archived(shard.host().cluster().region(), page);
  }

  static Optional<Store.Entry> archived(int region, Store.Entry page) {
    ActorId actor = StoreKeys.actorOf(page.key());
    Answer carrier = new Answer.Confirmed(0, page.value());
    if (StoreKeys.keyPageOf(page.key()) instanceof Pooling.Page name) {
      return Optional.of(entry(keyPageKey(actor, region, name), carrier));
    }
    return switch (StoreKeys.tableOfPage(page.key())) {
      case null -> {
        VerdictRun run = VerdictRun.read(new Input(page.value()));
        yield Optional.of(entry(pageKey(actor, region, run.first(), run.confirmed()), carrier));
      }
      case ACCOUNTS ->
          Optional.of(
              entry(accountsKey(actor, region, StoreKeys.numberOfPage(page.key())), carrier));
      case STREAM_MARKS -> Optional.empty();
    };
  }

  /** The same, for the stored clock of an earlier leaver, if that still vouches for its estate. */
  public static Optional<Store.Entry> inheritedClock(Shard shard, Store.Entry stored, long beganS) {
    boolean own = StoreKeys.regionOfMemory(stored.key()) == shard.host().cluster().region();
    return !own && whole(shard, StoredOutcome.read(stored.value()))
        ? Optional.of(keptSince(stored, beganS))
        : Optional.empty();
  }

  /** A clock as old as the first piece that came with it, so that it stops vouching in time. */
  static Store.Entry keptSince(Store.Entry clock, long beganS) {
    StoredOutcome time = StoredOutcome.read(clock.value());
    return new Store.Entry(
        clock.key(), new StoredOutcome(beganS, time.method(), time.answer()).toBytes());
  }

  /** Finds the clocks of those regions that still vouch for all that came with them. */
  static void recallClocks(Shard shard, IntPredicate regions, Consumer<List<Store.Entry>> then) {
    List<byte[]> keys =
        shard.host().cluster().topology().regions().stream()
            .filter(it -> regions.test(it.id()))
            .map(it -> StoreKeys.memoryOfRegion(it.id()))
            .toList();
    List<@Nullable StoredOutcome> found = new ArrayList<>();
    recallAll(
        shard,
        keys,
        found,
        () -> {
          List<Store.Entry> clocks = new ArrayList<>();
          for (int i = 0; i < keys.size(); i++) {
            if (found.get(i) instanceof StoredOutcome clock && whole(shard, clock)) {
              clocks.add(new Store.Entry(keys.get(i), clock.toBytes()));
            }
          }
          then.accept(clocks);
        });
  }

  /**
   * Makes the idempotency keys among another region's memories this region's own, so that a repeat
   * here gets the first outcome. A key that was also used here keeps its outcome here.
   */
  public static void adoptKeys(Shard shard, int region, List<Store.Entry> memories, Runnable then) {
    int[] unread = {1};
    Runnable read =
        () -> {
          if (--unread[0] == 0) {
            then.run();
          }
        };
    for (Store.Entry entry : memories) {
      byte[] key = entry.key();
      if (!StoreKeys.isMemoryOfRegion(key)
          && StoreKeys.regionOfMemory(key) == region
          && StoreKeys.callOfMemory(key).named()) {
        unread[0]++;
        adopt(
            shard,
            StoreKeys.actorOf(key),
            StoreKeys.callOfMemory(key),
            StoredOutcome.read(entry.value()),
            read);
      }
    }
    read.run();
  }

  /**
   * Answers for a receipt that a region now gone issued. Its journals were empty when it left.
   *
   * @param untraced is told of a named update, or the repeat of a numbered key, that left no trace
   *     there. Its key is this region's now, so the copy here is asked. It is given the time, on
   *     the shard's clock, before which a sequencer that has no trace either proves the update
   *     lost.
   */
  public static void inquire(
      Shard shard, CallAttempt attempt, UpdateReceipt receipt, LongConsumer untraced) {
    shard.host().stats().add(HostStats.Event.RECEIPT_INHERITED);
    if (receipt.id().named() || !(receipt.page() instanceof Pooling.Page name)) {
      recallFor(shard, receipt, found -> answer(shard, attempt, receipt, found, untraced));
      return;
    }
    shard
        .outcomes()
        .recall(
            keyPageKey(receipt.actor(), receipt.region(), name),
            page -> {
              if (page != null
                  && new KeyPage(name).read(carriedBy(page)).find(receipt.id())
                      instanceof KeyPage.Entry first) {
                recallFor(
                    shard,
                    receipt.withId(first.number()),
                    found ->
                        attempt.answerAfterCommit(pooledOutcome(shard, receipt, first, found)));
              } else {
                recallFor(
                    shard, receipt, found -> answer(shard, attempt, receipt, found, untraced));
              }
            });
  }

  /** Finds the memories that may tell of a receipt's id, and last its region's clock. */
  private static void recallFor(
      Shard shard, UpdateReceipt receipt, Consumer<List<@Nullable StoredOutcome>> then) {
    ActorId actor = receipt.actor();
    int region = receipt.region();
    byte[] clockKey = StoreKeys.memoryOfRegion(region);
    List<byte[]> keys =
        receipt.id().named()
            ? List.of(StoreKeys.memory(actor, region, receipt.id()), clockKey)
            : List.of(
                StoreKeys.memory(actor, region, CallId.NONE),
                pageKey(actor, region, receipt.id(), true),
                pageKey(actor, region, receipt.id(), false),
                accountsKey(actor, region, RecordPages.pageOf(receipt.id().client())),
                clockKey);
    List<@Nullable StoredOutcome> found = new ArrayList<>();
    recallAll(shard, keys, found, () -> then.accept(found));
  }

  private static Answer pooledOutcome(
      Shard shard, UpdateReceipt asked, KeyPage.Entry first, List<@Nullable StoredOutcome> found) {
    CallId number = first.number();
    ClientVerdicts pool = accountIn(found, number.client());
    Answer verdict = outcomeOfPooled(pool, number, archivedIn(found));
    if (asked.isOfRepeat() && first.method() != asked.method()) {
      return StoredOutcome.OTHER_METHOD;
    }
    // Unlike a receipt, a repeat is told whether the update stands.
    boolean mayBeUndone =
        asked.isOfRepeat()
            && verdict instanceof Answer.Confirmed
            && pool != null
            && pool.outdatedIn(shard.host().cluster().topology().era(), number.sequence());
    return mayBeUndone ? FORGOTTEN : verdict;
  }

  /** Whether all that came with a region's clock is still kept. */
  private static boolean whole(Shard shard, StoredOutcome clock) {
    return shard.clockS() - clock.keptAtS() < WHOLE_S;
  }

  private static void adopt(
      Shard shard, ActorId actor, CallId call, StoredOutcome theirs, Runnable then) {
    byte[] key = StoreKeys.memory(actor, shard.host().cluster().region(), call);
    shard
        .outcomes()
        .recall(
            key,
            own -> {
              if (own == null && !(theirs.answer() instanceof Answer.Tentative)) {
                shard.host().stats().add(HostStats.Event.KEY_ADOPTED);
                shard.outcomes().keep(key, theirs.arrivingAt(shard.clockS()));
              }
              then.run();
            });
  }

  static void recallAll(
      Shard shard, List<byte[]> keys, List<@Nullable StoredOutcome> found, Runnable then) {
    if (found.size() == keys.size()) {
      then.run();
      return;
    }
    shard
        .outcomes()
        .recall(
            keys.get(found.size()),
            memory -> {
              found.add(memory);
              recallAll(shard, keys, found, then);
            });
  }

  private static void answer(
      Shard shard,
      CallAttempt attempt,
      UpdateReceipt receipt,
      List<@Nullable StoredOutcome> found,
      LongConsumer untraced) {
    Cluster cluster = shard.host().cluster();
    Topology topology = cluster.topology();
    // A backup may have caught an estate half bequeathed.
    Long leftAtS =
        found.getLast() instanceof StoredOutcome clock
                && whole(shard, clock)
                && !topology.passesLoss(receipt.region())
                && clock.answer() instanceof Answer.Confirmed it
            ? it.version()
            : null;
    if (!receipt.id().named()) {
      Answer outcome = numberedOutcome(receipt, found, leftAtS, topology.era());
      if (!receipt.isOfRepeat() && FORGOTTEN.equals(outcome)) {
        UntakenVerdicts.recall(shard, receipt, attempt::answerAfterCommit);
      } else if (outcome != null || !receipt.isOfRepeat()) {
        attempt.answerAfterCommit(Objects.requireNonNullElse(outcome, VerdictRun.LOST));
      } else if (found.getLast() instanceof StoredOutcome clock && clock.method() == GAVE_ALIASES) {
        untraced.accept(clock.keptAtS() + RECENT_S);
      } else {
        attempt.answerAfterCommit(FORGOTTEN);
      }
    } else if (found.getFirst() instanceof StoredOutcome own) {
      attempt.answerAfterCommit(forReceipt(own, receipt));
    } else {
      boolean wouldBeKept = leftAtS != null && recent(receipt.issuedAtS(), leftAtS);
      untraced.accept(
          wouldBeKept ? Objects.requireNonNull(found.getLast()).keptAtS() + RECENT_S : 0);
    }
  }

  /**
   * {@code leftAtS} is the leaver's clock, or null if part of its estate may be missing. The result
   * is null if the update left no trace, and would have.
   */
  private static @Nullable Answer numberedOutcome(
      UpdateReceipt receipt, List<@Nullable StoredOutcome> found, @Nullable Long leftAtS, int era) {
    VerdictRuns archived = archivedIn(found);
    ClientVerdicts account = accountIn(found, receipt.id().client());
    if (receipt.isOfRepeat() && account != null) {
      long number = receipt.id().sequence();
      if (account.usedForOtherMethod(number, receipt.method())) {
        return StoredOutcome.OTHER_METHOD;
      }
      // Unlike a receipt, a repeat is told whether the update stands.
      if (number < account.floor()
          || (account.outdatedIn(era, number)
              && account.verdictOn(number, archived) instanceof Answer.Confirmed)) {
        return FORGOTTEN;
      }
    }
    if (leftAtS == null) {
      Answer recorded =
          account == null ? null : recorded(account, receipt.id().sequence(), archived);
      return Objects.requireNonNullElse(recorded, FORGOTTEN);
    }
    return outcomeOf(receipt, account, archived, Long.MAX_VALUE, leftAtS);
  }

  private static VerdictRuns archivedIn(List<@Nullable StoredOutcome> found) {
    VerdictRuns archived = new VerdictRuns();
    for (StoredOutcome page : found.subList(1, 3)) {
      if (page != null) {
        VerdictArchive.readPage(carriedBy(page), archived);
      }
    }
    return archived;
  }

  private static @Nullable ClientVerdicts accountIn(
      List<@Nullable StoredOutcome> found, long client) {
    VerdictTable accounts =
        found.getFirst() instanceof StoredOutcome ofHeader
            ? VerdictTable.read(new Input(carriedBy(ofHeader)))
            : new VerdictTable(1);
    if (found.get(3) instanceof StoredOutcome page) {
      RecordPages pages = new RecordPages();
      pages.restore(RecordPages.pageOf(client), carriedBy(page));
      accounts.overflowsTo(pages::find);
    }
    return accounts.find(client);
  }

  /**
   * A client is told of a forgotten outcome as a doubt, which a caller would go on asking about.
   */
  private static @Nullable Answer recorded(
      ClientVerdicts account, long number, @Nullable VerdictRuns archived) {
    Answer verdict = account.verdictOn(number, archived);
    // A range has no exact version, so it will not do for a client that has yet to take its
    // verdict.
    boolean taken = number < account.floor() && number >= account.forgottenBelow();
    boolean inexact = verdict != null && account.holding(number, archived) == null;
    return verdict instanceof Answer.InDoubt || (inexact && !taken) ? FORGOTTEN : verdict;
  }

  static byte[] carriedBy(StoredOutcome memory) {
    return Objects.requireNonNull(((Answer.Confirmed) memory.answer()).result());
  }

  /** No numbered update has a memory of its own, so two ids of each span can name its pages. */
  private static byte[] pageKey(ActorId actor, int region, CallId id, boolean confirmations) {
    long number = VerdictRun.spanOf(id.sequence()) + (confirmations ? 1 : 2);
    return StoreKeys.memory(actor, region, CallId.numbered(id.client(), number));
  }

  private static byte[] keyPageKey(ActorId actor, int region, Pooling.Page page) {
    long number = page.second() * VerdictRun.SPAN + ID_OF_KEY_PAGE;
    return StoreKeys.memory(actor, region, CallId.numbered(page.pool(), number));
  }

  private static byte[] accountsKey(ActorId actor, int region, int page) {
    return StoreKeys.memory(actor, region, CallId.numbered(page, ID_OF_ACCOUNTS));
  }

  private static Store.Entry entry(byte[] key, Answer carrier) {
    return new Store.Entry(key, new StoredOutcome(0, 0, carrier).toBytes());
  }
}
