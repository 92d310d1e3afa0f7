package dev.tern.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tern.core.copy.StoppedCopy;
import dev.tern.core.directory.Topology;
import dev.tern.core.recovery.RecoveryRequest;
import dev.tern.core.recovery.RecoveryResponse;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.sequencer.VerdictPage;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Has a restored sequencer order one stopped copy's journal, for as long as it gets further. */
final class JournalReplay {
  private static final int PARCEL_BYTES = 256 << 10;

  /** So that the verdicts on one parcel fit in its sequencer, with reasons of any length. */
  private static final int PARCEL_UPDATES = 2000;

  /** Each lasts for seconds, so this outlasts a failover of the store. */
  private static final int MOST_FRUITLESS_ASKS = 8;

  private final RecoveryClient envoy;
  private final Topology.Region region;
  private final long session;
  private final StoppedCopy copy;
  private final NavigableMap<Long, VerdictPage> verdicts = new TreeMap<>();

  JournalReplay(RecoveryClient envoy, Topology.Region region, long session, StoppedCopy copy) {
    this.envoy = envoy;
    this.region = region;
    this.session = session;
    this.copy = copy;
  }

  /** Completes with whether every update has its verdict. */
  CompletableFuture<Boolean> run() {
    return orderFrom(0, 0);
  }

  List<VerdictPage> verdicts() {
    return List.copyOf(verdicts.values());
  }

  /** No parcel follows one that is unfinished, since the sequencer would skip to it. */
  private CompletableFuture<Boolean> orderFrom(int first, int fruitlessAsks) {
    if (first == copy.journal().size() || fruitlessAsks == MOST_FRUITLESS_ASKS) {
      return completedFuture(first == copy.journal().size());
    }
    List<UpdateBatch> parcel = parcelFrom(first);
    RecoveryRequest order = new RecoveryRequest.Order(session, copy.actor(), copy.region(), parcel);
    return envoy
        .ask(region, copy.actor().shard(), order)
        .thenCompose(
            answer -> {
              RecoveryResponse.Verdicts given = (RecoveryResponse.Verdicts) answer;
              int before = verdicts.size();
              given.pages().forEach(page -> verdicts.put(page.first(), page));
              return given.all()
                  ? orderFrom(first + parcel.size(), 0)
                  : orderFrom(first, verdicts.size() > before ? 0 : fruitlessAsks + 1);
            });
  }

  private List<UpdateBatch> parcelFrom(int first) {
    int end = first;
    long beyond = copy.journal().get(first).first() + PARCEL_UPDATES;
    for (int bytes = 0;
        end < copy.journal().size()
            && bytes < PARCEL_BYTES
            && copy.journal().get(end).first() < beyond;
        end++) {
      bytes += copy.journal().get(end).bytes().length;
    }
    return copy.journal().subList(first, end);
  }
}
