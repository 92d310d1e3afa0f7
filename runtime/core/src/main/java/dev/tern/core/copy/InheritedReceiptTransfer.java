package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.cluster.Cluster;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.Backoff;
import dev.tern.core.link.ShardMessage.EstatePage;
import dev.tern.core.link.ShardMessage.FetchEstate;
import dev.tern.core.shard.ExpiredTaskDays;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.JoinedScan;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.ClientOutcomes;
import dev.tern.core.state.StoredState;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Brings a shard the {@link InheritedReceipts} of the region that last bore its region's name, from
 * that region's heir. To its clients the name is one region, so its keys and receipts must hold on.
 * With them comes what that region had itself inherited, or fetched of still earlier bearers.
 */
public final class InheritedReceiptTransfer {
  public static final Answer PENDING =
      new Answer.Refused(
          Answer.Cause.REGION_UNREACHABLE,
          "this region has joined again, and is fetching its receipts from its heir; try again");

  private static final int PAGE_BYTES = 512 << 10;

  private final Shard shard;
  private final Cluster cluster;
  private final int previous;
  private final Backoff retry = new Backoff();
  private boolean pending;

  /** The region that is being asked, and since when. */
  private int heir;

  private long beganS;
  private byte[] from = StoredState.NO_BYTES;

  /** The issuers whose clocks have come with every page so far. They are kept with the last. */
  private BitSet whole = new BitSet();

  /** Of the page that is asked for, or 0 while one is being stored. */
  private long ticket;

  /** Starts fetching, if there is anything to fetch. */
  public InheritedReceiptTransfer(Shard shard) {
    this.shard = shard;
    this.cluster = shard.host().cluster();
    this.previous = cluster.topology().previousIncarnation(cluster.region());
    this.pending = previous != 0 && !shard.meta().estateFetched();
    if (pending) {
      shard.host().chores().add(this::pursue);
    }
  }

  /** Whether the shard cannot yet answer for that region's receipts. */
  public boolean pending() {
    return pending;
  }

  /** Whether this is one of the regions whose receipts are fetched. */
  public boolean isFrom(int region) {
    return cluster.topology().passedThroughEarlierIncarnation(region, cluster.region());
  }

  /** The heir's part. From here on it must know that the name has a new bearer. */
  public void serve(int asker, FetchEstate request) {
    Topology topology = cluster.topology();
    if (topology.region(asker) == null
        || topology.successor(request.region()) != cluster.region()
        || shard.storeTrouble() != null) {
      return;
    }
    byte[] start = request.from().length == 0 ? StoreKeys.memories() : request.from();
    shard.meta().bindTo(topology);
    IntPredicate issuers = it -> topology.passedThroughEarlierIncarnation(it, asker);
    shard.afterCommit(
        () ->
            InheritedReceipts.recallClocks(
                shard,
                issuers,
                earlier ->
                    JoinedScan.run(
                        shard,
                        start,
                        StoreKeys.beyond(StoreKeys.memories()),
                        PAGE_BYTES,
                        it -> reply(asker, request, issuers, regionsOf(earlier), it))));
  }

  public void take(EstatePage page) {
    if (!pending || page.ticket() != ticket || shard.batchFull()) {
      return;
    }
    ticket = 0;
    List<Store.Entry> clocks =
        page.memories().stream().filter(InheritedReceiptTransfer::isClock).toList();
    if (from.length == 0) {
      whole = regionsOf(clocks);
    }
    whole.and(regionsOf(clocks));
    for (Store.Entry entry : page.memories()) {
      if (!isClock(entry)) {
        shard.outcomes().inherit(List.of(entry));
      } else if (page.next().length == 0 && whole.get(StoreKeys.regionOfMemory(entry.key()))) {
        shard.outcomes().inherit(List.of(InheritedReceipts.keptSince(entry, beganS)));
      }
    }
    InheritedReceipts.adoptKeys(shard, previous, page.memories(), () -> stored(page.next()));
  }

  private void stored(byte[] next) {
    if (next.length == 0) {
      shard.host().stats().add(HostStats.Event.ESTATE_FETCHED);
      finish();
    } else {
      shard.afterCommit(() -> askFrom(next));
    }
  }

  /**
   * A page bears the clocks that vouched both before and after it was read. One that a bequest
   * brought meanwhile would vouch for records which the scan had already passed.
   */
  private void reply(
      int asker, FetchEstate request, IntPredicate issuers, BitSet earlier, Store.Page page) {
    List<Store.Entry> estate = new ArrayList<>(page.entries());
    estate.removeIf(
        it ->
            StoreKeys.isMemoryOfRegion(it.key())
                || !issuers.test(StoreKeys.regionOfMemory(it.key())));
    if (!page.more()) {
      estate.addAll(shard.forgotten().entries());
    }
    byte[] next =
        page.more() ? StoreKeys.after(page.entries().getLast().key()) : StoredState.NO_BYTES;
    InheritedReceipts.recallClocks(
        shard,
        earlier::get,
        clocks -> {
          estate.addAll(clocks);
          shard.send(asker, new EstatePage(request.ticket(), estate, next));
        });
  }

  private static boolean isClock(Store.Entry entry) {
    return StoreKeys.isMemoryOfRegion(entry.key()) && !ExpiredTaskDays.areIn(entry);
  }

  private static BitSet regionsOf(List<Store.Entry> clocks) {
    BitSet regions = new BitSet();
    clocks.forEach(it -> regions.set(StoreKeys.regionOfMemory(it.key())));
    return regions;
  }

  private boolean pursue(long nowMs) {
    shard.run(() -> askIfDue(nowMs));
    return pending && !shard.closed();
  }

  private void askIfDue(long nowMs) {
    if (!pending || (ticket == 0 && heir != 0)) {
      return;
    }
    Topology topology = cluster.topology();
    if (shard.clockS() > ClientOutcomes.KEPT_S || topology.passesLoss(previous)) {
      // The outcomes have outlived their promise, or were destroyed with a region.
      finish();
    } else if (heir != topology.successor(previous)) {
      heir = topology.successor(previous);
      beganS = shard.clockS();
      askFrom(StoredState.NO_BYTES);
    } else if (!shard.reaches(heir)) {
      retry.expedite();
    } else if (retry.fire(nowMs)) {
      shard.send(heir, new FetchEstate(ticket, previous, from));
    }
  }

  private void askFrom(byte[] key) {
    from = key;
    ticket = shard.nextTicket();
    retry.expedite();
    askIfDue(shard.host().loop().millis());
  }

  private void finish() {
    pending = false;
    shard.meta().markEstateFetched();
  }
}
