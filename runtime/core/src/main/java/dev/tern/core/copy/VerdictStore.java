package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Check;
import dev.tern.core.NumberedKey;
import dev.tern.core.Pooling;
import dev.tern.core.activation.Activation;
import dev.tern.core.call.CallMessage.Track;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.call.VerdictRun.Kind;
import dev.tern.core.copy.VerdictArchive.Excerpt;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Peer;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.RecordedUpdate;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps the verdicts on a region's numbered updates of one actor, and finds them again. */
final class VerdictStore {
  static final Answer TOO_MANY_CLIENTS =
      new Answer.Refused(
          Answer.Cause.OVERLOADED,
          "too many clients have updated this actor lately; share clients, or use an idempotency key");

  /** Of those whose account is in the header, for together they must fit a batch. */
  private static final int MOST_CLIENTS = 100_000;

  /** A cut-off copy has no other reason to be saved, which moves its accounts to pages. */
  private static final int CLIENTS_A_SAVE = 16_384;

  /** The accounts share room in the header for this many verdicts, or two each if that is more. */
  private static final int VERDICTS_IN_HEADER = 65_536;

  /** Bounds the work that one {@link Track} makes. The client asks again for the rest. */
  private static final int PAGES_A_TRACK = 32;

  private static final int VERDICTS_A_TRACK = PAGES_A_TRACK * VerdictRun.SPAN;
  private static final int RUNS_A_TRACK = 1024;

  /** What a track holds while it waits for the archive, beyond its own weight. */
  private static final int READING_BYTES = 3000;

  private static final Answer LATE_REPEAT =
      new Answer.InDoubt("this is a late repeat of a call that its client has finished with");

  private final Shard shard;
  private final ActorId id;
  private final QueuedIds queued;
  private final VerdictDelivery deliveries;
  private final Activation activation;
  private final VerdictArchive archive;
  private final PooledKeys keys;
  private final CopyCheckpointer saves;
  private final VerdictArchiveSweep sweep;
  private final RecentClients recent;
  private final CopyPages.PagesOfTable pages;
  private final LongSupplier judgingTimeS;
  private VerdictTable accounts = new VerdictTable(1);

  /** Whether any account had pages in the archive at the last save. */
  private boolean hasArchive;

  VerdictStore(
      Shard shard,
      ActorId id,
      Activation activation,
      QueuedIds queued,
      VerdictDelivery deliveries,
      CopyCheckpointer saves,
      VerdictArchiveSweep sweep,
      RecentClients recent,
      CopyPages.PagesOfTable pages) {
    this.shard = shard;
    this.id = id;
    this.activation = activation;
    this.queued = queued;
    this.deliveries = deliveries;
    this.archive = new VerdictArchive(shard, id, activation, saves::soon);
    this.keys = new PooledKeys(shard, id, activation, sweep, saves::soon);
    this.saves = saves;
    this.sweep = sweep;
    this.recent = recent;
    this.pages = pages;
    this.judgingTimeS = () -> InheritedReceipts.judgingTimeS(shard);
  }

  void restore(VerdictTable stored) {
    accounts = stored;
    accounts.overflowsTo(pages::find);
    hasArchive = stored.anyArchived();
  }

  /** The header may be older than the journal, and lack the dates of its updates. */
  void restore(UpdateBatch journaled) {
    long nowS = shard.clockS();
    journaled.forEach(
        (update, _) -> {
          if (!update.id().named()) {
            ClientVerdicts account = accounts.touch(update.id().client(), nowS, judgingTimeS);
            account.noteDate(update.bornMs());
            if (Pooling.numbers(update.id())) {
              account.notePooled();
            }
            noteMethod(update);
          }
        });
  }

  /** Notes what an update in the journal calls. Only a key can come back with another method. */
  void noteMethod(RecordedUpdate update) {
    if (NumberedKey.spells(update.id())
        && accounts.find(update.id().client()) instanceof ClientVerdicts account) {
      account.noteMethod(update.id().sequence(), update.method());
    }
  }

  /** Lists the key of a pooled update that is joining the journal. */
  void list(KeyPage.Entry entry, long nowS) {
    shard.host().stats().add(HostStats.Event.UPDATE_POOLED);
    keys.add(entry, accounts.touch(entry.number().client(), nowS, judgingTimeS).notePooled());
  }

  /** See {@link PooledKeys#open}. */
  PooledKeys.@Nullable Lookup openPage(Pooling.Page page) {
    return keys.open(
        page,
        queued.lowest(page.pool()) != Long.MAX_VALUE
            || (accounts.peek(page.pool()) instanceof ClientVerdicts it && it.mayHaveKeyPages()));
  }

  /** Whether an update may have come under this id itself, or been given a verdict under it. */
  boolean mayHave(CallId call) {
    return queued.contains(call)
        || (accounts.peek(call.client()) instanceof ClientVerdicts it
            && it.mayKnow(call.sequence()));
  }

  /**
   * Whether an update is known to be in the journal, or to have left it by the sequencer's word.
   */
  boolean wasJournaled(CallId call) {
    return queued.contains(call)
        || (accounts.find(call.client()) instanceof ClientVerdicts account
            && switch (account.verdictOn(call.sequence(), null)) {
              case Answer.Confirmed _ -> true;
              case Answer.Rejected it -> !it.lost();
              case null, default -> false;
            });
  }

  /** Has what has expired of the archive deleted, which a save does. */
  void tidy() {
    if (hasArchive) {
      saves.soon();
    }
  }

  void dropResults() {
    accounts.all().forEach(it -> it.shed(Long.MAX_VALUE));
  }

  /** Earlier builds kept a copy that had an archive awake, by a mark in the outbox. */
  void dropOutboxMark() {
    if (hasArchive) {
      sweep.notePages();
      shard.delete(StoreKeys.outbox(StoreKeys.Role.COPY, id));
    }
  }

  /** Whether a client has an account, or may open one. */
  boolean admits(long client) {
    int count = accounts.all().size();
    if (count < CLIENTS_A_SAVE || accounts.inHeader(client)) {
      return true;
    }
    saves.soon();
    return count < MOST_CLIENTS;
  }

  @Nullable ClientVerdicts account(long client) {
    return accounts.find(client);
  }

  int accountsInHeader() {
    return accounts.all().size();
  }

  RecentClients recent() {
    return recent;
  }

  /** Whether a client may have an account that matters, though the copy has not been loaded. */
  boolean mayKnow(long client) {
    return recent.mayInclude(id, client);
  }

  boolean isQueued(CallId call) {
    return queued.contains(call);
  }

  /** Notes a client's floor, and the connection that its verdicts go to. */
  ClientVerdicts hear(long client, long floor, Peer from, long nowS) {
    ClientVerdicts account = accounts.touch(client, nowS, judgingTimeS);
    recent.add(id, client, nowS);
    account.raiseFloor(floor);
    account.peer = from;
    return account;
  }

  /** Whether all that is known of an update is in memory, so that it needs no {@link #lookUp}. */
  boolean atHand(CallId call) {
    return !hasArchive
        || !(accounts.find(call.client()) instanceof ClientVerdicts account)
        || !account.mayHaveArchived(call.sequence());
  }

  /**
   * What to tell a call whose {@link #lookUp} would wait behind too many reads, or overdue ones. It
   * would be held long after it was answered, and had given its memory back to the host's budget.
   */
  @Nullable Answer refusalOfLookUp(CallId call) {
    boolean overdue = archive.overdue();
    if (!(overdue || archive.swamped()) || atHand(call)) {
      return null;
    }
    return overdue ? StreamQueues.LOOKUP_GIVEN_UP : PooledKeys.TOO_MANY_READS;
  }

  /** Gives what the archive holds around an update, at once if that is nothing. */
  void lookUp(CallId call, Consumer<@Nullable VerdictRuns> then) {
    if (!atHand(call) && accounts.find(call.client()) instanceof ClientVerdicts account) {
      archive.read(account, call.sequence(), 1, excerpt -> then.accept(excerpt.runs));
    } else {
      then.accept(null);
    }
  }

  /**
   * What a call that is not queued is told if it has been seen before, or null if it should run.
   */
  static @Nullable Answer recall(
      ClientVerdicts account, long number, @Nullable VerdictRuns archived) {
    return number < account.floor() ? LATE_REPEAT : account.verdictOn(number, archived);
  }

  /** What became of an update that is not queued, or null if it was lost. */
  @Nullable Answer outcomeOf(UpdateReceipt receipt, @Nullable VerdictRuns archived) {
    long client = receipt.id().client();
    return InheritedReceipts.outcomeOf(
        receipt,
        accounts.find(client),
        archived,
        queued.lowest(client),
        InheritedReceipts.judgingTimeS(shard));
  }

  /** Records a run and queues it for its client. The copy must be saved afterwards. */
  void decide(VerdictRun run, int actorsEra) {
    long nowS = shard.clockS();
    ClientVerdicts account = accounts.touch(run.first().client(), nowS, judgingTimeS);
    recent.add(id, account.client, nowS);
    pinIfBequeathing(account);
    queued.remove(run.first(), run.count());
    if (run.kind() == Kind.LOST) {
      // No attempt at it may have come yet, so its own date is not known.
      account.noteDate(shard.forgotten().dateMs());
    }
    if (run.confirmed()) {
      Topology topology = shard.host().cluster().topology();
      int era = topology.era();
      account.confirmingIn(actorsEra, era == 0 || topology.recovering() ? 0 : era);
    }
    account.add(run);
    deliveries.add(run, account);
  }

  /** Sends a client the verdicts that it asks for, as far as there are any. */
  void track(Track track, Peer from) {
    if (track.onlyFloor() ? accounts.find(track.client()) == null : !admits(track.client())) {
      return;
    }
    long floor = track.onlyFloor() ? track.from() : 0;
    ClientVerdicts account = hear(track.client(), floor, from, shard.clockS());
    if (track.onlyFloor()) {
      saves.soon();
      return;
    }
    if (account.tracking) {
      return;
    }
    long start = Math.max(0, track.from());
    if (wouldBeKept(track, account, start)) {
      answer(track, account, start);
    } else {
      answerLate(track, account, start);
    }
  }

  /** Its account may have been closed since. The client asks again for what lies beyond a span. */
  private void answerLate(Track track, ClientVerdicts account, long start) {
    int bytes = READING_BYTES + track.weightBytes();
    shard.tracking().take(bytes);
    account.tracking = true;
    Consumer<VerdictRuns> then =
        untaken -> {
          shard.tracking().take(-bytes);
          account.tracking = false;
          untaken.list().stream()
              .filter(run -> run.end() > start)
              .forEach(run -> deliveries.add(run, account));
          if (untaken.holding(start) == null && accounts.find(account.client) == account) {
            answer(track, account, start);
          }
          deliveries.release();
        };
    new UntakenVerdicts(shard, id)
        .recall(CallId.numbered(account.client, start), activation.pinned(then));
  }

  private void answer(Track track, ClientVerdicts account, long start) {
    if (start < account.forgottenBelow()) {
      long count = Math.min(account.forgottenBelow() - start, VerdictRun.SPAN);
      CallId first = CallId.numbered(track.client(), start);
      deliveries.add(VerdictRun.bare(Kind.UNKNOWN, first, (int) count), account);
    }
    replay(track, account, start, null);
    deliveries.release();
  }

  /** The accounts as they are to be saved, once what they need not hold has gone elsewhere. */
  VerdictTable prepareSave() {
    long nowS = shard.clockS();
    // A sealed shard keeps everything, so that its heir can tell what it would have known.
    boolean forgets = !shard.sealed();
    pages.save(
        () -> {
          accounts.all().removeIf(it -> forgets && closeInHeader(it, nowS));
          if (pages.wants(accounts.all().size())) {
            accounts.moveTo(
                pages, it -> queued.lowest(it) != Long.MAX_VALUE, shard.host().scratch());
          }
        },
        client -> closeInPage(client, nowS));
    int share =
        Math.clamp(
            VERDICTS_IN_HEADER / (accounts.all().size() + 1), 2, ClientVerdicts.MOST_IN_HEADER);
    int mostInHeader = shard.host().budgets().queued().exceeded() ? 0 : share;
    for (ClientVerdicts account : accounts.all()) {
      pinIfBequeathing(account);
      List<VerdictRun> overflow = account.takeOverflow(mostInHeader);
      if (!overflow.isEmpty()) {
        archive.add(overflow);
        sweep.notePages();
      }
      if (forgets && account.hasArchived()) {
        archive.sweep(account);
        if (account.pool instanceof PoolTerms pool) {
          keys.sweep(account, pool, account.closing(nowS, queued.lowest(account.client)));
        }
      }
    }
    accounts.shedResults();
    accounts.shedMethods();
    hasArchive = accounts.anyArchived();
    return accounts;
  }

  /**
   * The header and the pages are bequeathed one by one, by each owner in turn, and the heir may be
   * left with any mixture of them. So a verdict that it may have in a header moves to no page.
   */
  private void pinIfBequeathing(ClientVerdicts account) {
    if (shard.meta().bequeathing()) {
      account.pin();
    }
  }

  /** An earlier record in a page must go with the account, or it would stand for it again. */
  private boolean closeInHeader(ClientVerdicts account, long nowS) {
    if ((pages.frozen() && pages.find(account.client) != null) || !tidy(account, nowS)) {
      return false;
    }
    pages.remove(account.client);
    return true;
  }

  /** An account whose record has expired is closed, or else stays in the header. */
  private void closeInPage(long client, long nowS) {
    if (accounts.find(client) instanceof ClientVerdicts account && tidy(account, nowS)) {
      accounts.remove(client);
    }
  }

  private boolean tidy(ClientVerdicts account, long nowS) {
    long lowestQueued = queued.lowest(account.client);
    if (account.closing(nowS, lowestQueued) && !shard.forgotten().tryForget(account.bornMs())) {
      account.touch(nowS);
    }
    if (account.closing(nowS, lowestQueued)) {
      new UntakenVerdicts(shard, id).keep(UntakenVerdicts.Source.HEADER, account.untaken());
    }
    return account.tidy(nowS, lowestQueued);
  }

  private void replay(Track track, ClientVerdicts account, long start, @Nullable Excerpt excerpt) {
    // The track may have waited among many, for the copy or for its archive.
    if (shard.host().budgets().tracking().exceeded()) {
      return;
    }
    VerdictRuns archived = excerpt == null ? null : excerpt.runs;
    long last = Math.min(track.to(), Long.MAX_VALUE - 1);
    long number = Math.max(start, account.floor());
    int runs = 0;
    for (int steps = 0;
        number <= last && steps < VERDICTS_A_TRACK && runs < RUNS_A_TRACK;
        steps++) {
      long endOfQueued = queued.endOfRun(CallId.numbered(account.client, number));
      if (endOfQueued > number || retried(track, number)) {
        number = Math.max(endOfQueued, number + 1);
        continue;
      }
      VerdictRun run = account.holding(number, archived);
      if (run != null) {
        deliveries.add(run, account);
      } else if (account.mayHaveArchived(number) && (excerpt == null || number >= excerpt.end)) {
        if (excerpt == null) {
          replayFromArchive(track, account, number);
        }
        break;
      } else if (shard.backlog() != null
          || (number >= track.laterFrom() && !wouldBeKept(track, account, number))) {
        break;
      } else {
        run = missing(track, account, archived, number, last);
        decide(run, /* actorsEra= */ 0);
        saves.beforeTelling();
      }
      runs++;
      steps += run.count() - 1;
      number = run.end();
    }
  }

  private void replayFromArchive(Track track, ClientVerdicts account, long start) {
    int bytes = READING_BYTES + track.weightBytes();
    shard.tracking().take(bytes);
    account.tracking = true;
    archive.read(
        account,
        start,
        PAGES_A_TRACK,
        excerpt -> {
          shard.tracking().take(-bytes);
          account.tracking = false;
          if (accounts.find(account.client) == account) {
            replay(track, account, start, excerpt);
            deliveries.release();
          }
        });
  }

  /** The verdict on a number that left no trace, and on the like that follow it in its span. */
  private VerdictRun missing(
      Track track, ClientVerdicts account, @Nullable VerdictRuns archived, long start, long last) {
    Check.that(
        account.verdictOn(start, archived) == null,
        "a confirmation's result was dropped before its client's floor had passed it");
    long end = start + 1;
    while (end <= last
        && end % VerdictRun.SPAN != 0
        && end != track.laterFrom()
        && !queued.contains(CallId.numbered(account.client, end))
        && account.holding(end, archived) == null
        && !retried(track, end)) {
      end++;
    }
    boolean lost = wouldBeKept(track, account, start);
    shard.host().stats().add(HostStats.Event.UPDATE_LOST, lost ? end - start : 0);
    shard.host().stats().add(HostStats.Event.OUTCOME_FORGOTTEN, lost ? 0 : end - start);
    // Unknown is kept too, or an account that has grown since would seem to vouch for them.
    return VerdictRun.bare(
        lost ? Kind.LOST : Kind.UNKNOWN,
        CallId.numbered(account.client, start),
        (int) (end - start));
  }

  /** Whether an update would have a record, had it been journaled. */
  private boolean wouldBeKept(Track track, ClientVerdicts account, long number) {
    return InheritedReceipts.recent(track.issuedAtS(), InheritedReceipts.judgingTimeS(shard))
        || account.vouchesFor(number, track.issuedAtS(), queued.lowest(account.client));
  }

  private static boolean retried(Track track, long number) {
    return Collections.binarySearch(track.except(), number) >= 0;
  }
}
