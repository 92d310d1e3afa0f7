package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.shard.Attempt;
import dev.tern.core.shard.Keys;
import dev.tern.core.shard.Memory;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardClock;
import dev.tern.core.shard.Stats;
import dev.tern.core.state.Image;
import dev.tern.core.state.Outcomes;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The receipts of a region that has left, as it bequeaths them and as its heir answers for them.
 */
public final class Estate {
  static final Answer FORGOTTEN =
      new Answer.Invalid(
          Answer.Flaw.NOT_FOUND,
          "this receipt has expired or was not issued here; ask the region that issued it, within 15 minutes of the verdict");

  /** Less than outcomes are kept, by more than a crash can set a shard's clock back. */
  private static final long RECENT_S = Outcomes.KEPT_S - ShardClock.SLACK_S - 5;

  private Estate() {}

  /** Whether an outcome of an update accepted then, had there been one, would still be kept. */
  static boolean recent(long issuedAtS, long nowS) {
    return nowS - issuedAtS < RECENT_S;
  }

  /** What became of a numbered update that is not queued, or null if no epoch journaled it. */
  static @Nullable Answer outcomeOf(
      UpdateReceipt receipt,
      @Nullable Account account,
      @Nullable Runs archived,
      long lowestQueued,
      long version,
      long nowS) {
    long number = receipt.id().sequence();
    boolean recent = recent(receipt.issuedAtS(), nowS);
    if (account == null) {
      return recent || number >= lowestQueued ? null : FORGOTTEN;
    }
    if (account.verdictOn(number, archived) instanceof Answer verdict) {
      return verdict;
    }
    if (!recent && !account.vouchesFor(number, lowestQueued)) {
      return FORGOTTEN;
    }
    return number < account.floor() ? new Answer.Confirmed(version, null) : null;
  }

  /** The leaving shard's clock. It must be bequeathed first, so that it expires before the rest. */
  public static Store.Entry clock(Shard shard) {
    return entry(
        Keys.memoryOfRegion(shard.site().cluster().region()),
        new Answer.Confirmed(shard.clockS(), null));
  }

  /** The memory that stands for a stored copy's accounts, if it has any. */
  public static Optional<Store.Entry> accounts(Shard shard, Store.Entry image) {
    CopyHeader header = CopyHeader.read(Image.load(image.value()).header());
    if (header.accounts().all().isEmpty()) {
      return Optional.empty();
    }
    Output out = new Output();
    header.accounts().write(out);
    byte[] key =
        Keys.memory(Keys.actorOf(image.key()), shard.site().cluster().region(), CallId.NONE);
    return Optional.of(entry(key, new Answer.Confirmed(header.version(), out.toBytes())));
  }

  /** The memory that stands for a page of a copy's archive. */
  public static Optional<Store.Entry> archived(Shard shard, Store.Entry page) {
    VerdictRun run = VerdictRun.read(new Input(page.value()));
    int region = shard.site().cluster().region();
    byte[] key = pageKey(Keys.actorOf(page.key()), region, run.first(), run.confirmed());
    return Optional.of(entry(key, new Answer.Confirmed(0, page.value())));
  }

  /** Answers for a receipt that a region now gone issued. Its journals were empty when it left. */
  public static void inquire(Shard shard, Attempt attempt, UpdateReceipt receipt) {
    shard.site().stats().add(Stats.Event.RECEIPT_INHERITED);
    ActorId actor = receipt.actor();
    int region = receipt.region();
    // The clock expires first, so if it is still there at the end, the rest was too.
    List<byte[]> keys =
        receipt.id().named()
            ? List.of(Keys.memory(actor, region, receipt.id()), Keys.memoryOfRegion(region))
            : List.of(
                Keys.memory(actor, region, CallId.NONE),
                pageKey(actor, region, receipt.id(), true),
                pageKey(actor, region, receipt.id(), false),
                Keys.memoryOfRegion(region));
    List<@Nullable Answer> found = new ArrayList<>();
    recallAll(shard, keys, found, () -> attempt.answerAfterCommit(decide(receipt, found)));
  }

  private static void recallAll(
      Shard shard, List<byte[]> keys, List<@Nullable Answer> found, Runnable then) {
    if (found.size() == keys.size()) {
      then.run();
      return;
    }
    shard
        .memories()
        .recall(
            keys.get(found.size()),
            memory -> {
              found.add(memory == null ? null : memory.answer());
              recallAll(shard, keys, found, then);
            });
  }

  private static Answer decide(UpdateReceipt receipt, List<@Nullable Answer> found) {
    if (receipt.id().named() && found.getFirst() instanceof Answer own) {
      return own;
    }
    if (!(found.getLast() instanceof Answer.Confirmed clock)) {
      return FORGOTTEN;
    }
    if (!(found.getFirst() instanceof Answer.Confirmed copy)) {
      return recent(receipt.issuedAtS(), clock.version()) ? VerdictRun.LOST : FORGOTTEN;
    }
    Runs archived = new Runs();
    for (Answer page : found.subList(1, 3)) {
      if (page instanceof Answer.Confirmed it) {
        Archive.readPage(Objects.requireNonNull(it.result()), archived);
      }
    }
    Accounts accounts = Accounts.read(new Input(Objects.requireNonNull(copy.result())));
    Account account = accounts.find(receipt.id().client());
    Answer outcome =
        outcomeOf(receipt, account, archived, Long.MAX_VALUE, copy.version(), clock.version());
    return outcome == null ? VerdictRun.LOST : outcome;
  }

  /** No numbered update has a memory of its own, so two ids of each span can name its pages. */
  private static byte[] pageKey(ActorId actor, int region, CallId id, boolean confirmations) {
    long number = VerdictRun.spanOf(id.sequence()) + (confirmations ? 1 : 2);
    return Keys.memory(actor, region, CallId.numbered(id.client(), number));
  }

  private static Store.Entry entry(byte[] key, Answer carrier) {
    return new Store.Entry(key, new Memory(0, 0, carrier).toBytes());
  }
}
