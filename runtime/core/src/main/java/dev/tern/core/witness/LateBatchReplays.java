package dev.tern.core.witness;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.cluster.LocalWitness;
import dev.tern.core.link.CommitMark;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Fences a shard. If a cold start has ended its last epoch, the store is first given the batches of
 * that epoch which it lacks and a witness holds.
 *
 * <p>Nobody can tell whether such a batch was confirmed and then lost, or never reached a disk. To
 * apply it is right either way: no epoch has been granted since, so it is only a commit that landed
 * late. The store takes none after the fence.
 */
final class LateBatchReplays {
  private static final int ASK_AGAIN_MS = 100;

  /**
   * A witness that stays silent for so long is out of reach. Any longer, and this host would pass
   * for stalled.
   */
  private static final int PATIENCE_MS = 2000;

  private final Loop loop;
  private final Store store;
  private final CommitMarkGossip exchange;
  private final HeldBatches own;
  private final Map<Long, Replay> asking = new HashMap<>();

  LateBatchReplays(Loop loop, Store store, CommitMarkGossip exchange, HeldBatches own) {
    this.loop = loop;
    this.store = store;
    this.exchange = exchange;
    this.own = own;
  }

  void fence(int shard, long assignment, Consumer<Result<Store.Fence>> done) {
    store.fenceUnlessEnded(shard, assignment, end -> new Replay(end, assignment, done).ask(), done);
  }

  void heard(ShardMessage.Batches answer) {
    if (asking.get(answer.ticket()) instanceof Replay replay
        && answer.witness() < replay.asked.size()) {
      replay.take(answer);
      replay.answered.add(replay.asked.get(answer.witness()));
      if (replay.silent().isEmpty()) {
        replay.finishAsking();
      }
    }
  }

  /** It asks the witnesses, reads the store's last mark, applies what follows that, and fences. */
  private final class Replay {
    final long ticket = exchange.nextRun();
    final long beganMs = loop.millis();
    final Store.Mark end;
    final long assignment;
    final Consumer<Result<Store.Fence>> done;
    final List<LocalWitness> asked = new ArrayList<>();
    final Set<LocalWitness> answered = new HashSet<>();

    /** By the mark that each follows. */
    final Map<CommitMark, LateBatch> batches = new HashMap<>();

    LogVector needs = LogVector.NONE;

    Replay(Store.Mark end, long assignment, Consumer<Result<Store.Fence>> done) {
      this.end = end;
      this.assignment = assignment;
      this.done = done;
      asking.put(ticket, this);
    }

    List<LocalWitness> silent() {
      return exchange.neighbours(Store.groupOf(end.shard(), store.groups())).stream()
          .filter(it -> !answered.contains(it))
          .toList();
    }

    void ask() {
      if (!asking.containsKey(ticket)) {
        return;
      }
      List<LocalWitness> silent = silent();
      if (silent.isEmpty() || loop.millis() - beganMs >= PATIENCE_MS) {
        finishAsking();
        return;
      }
      for (LocalWitness witness : silent) {
        exchange.send(witness, new ShardMessage.AskBatches(ticket, asked.size(), end.shard()));
        asked.add(witness);
      }
      loop.scheduleMs(ASK_AGAIN_MS, this::ask);
    }

    void take(ShardMessage.Batches answer) {
      for (Input in = new Input(answer.batches()); in.remaining() > 0; ) {
        LateBatch batch = LateBatch.read(in);
        if (batch.mark().epoch() == end.epoch()) {
          batches.put(batch.previousMark(), batch);
          needs = needs.merge(LogVector.read(new Input(answer.needs())));
        }
      }
    }

    void finishAsking() {
      asking.remove(ticket);
      take(own.answer(new ShardMessage.AskBatches(ticket, 0, end.shard())));
      if (batches.isEmpty()) {
        store.fence(end.shard(), assignment, done);
        return;
      }
      store.read(
          end,
          StoreKeys.lastMark(),
          unlessFailed(
              row ->
                  applyAfter(
                      row.map(Input::new).map(CommitMark::read).orElse(CommitMark.NONE),
                      end.sequence())));
    }

    void applyAfter(CommitMark last, long sequence) {
      if (!(batches.remove(last) instanceof LateBatch next)) {
        store.fence(end.shard(), assignment, done);
        return;
      }
      if (store.shipping() instanceof Shipping shipping) {
        shipping.see(needs);
      }
      Output commit = new Output();
      Commit.addBatch(
          commit, end.shard(), end.epoch(), sequence + 1, new Output().writeRaw(next.writes()));
      store.commit(
          store.groupOf(end.shard()),
          new Commit(commit.toBytes()),
          unlessFailed(_ -> applyAfter(next.mark(), sequence + 1)));
    }

    /** After a failure the host begins again, since only the store can say how far this came. */
    <T> Consumer<Result<T>> unlessFailed(Consumer<T> then) {
      return result -> {
        switch (result) {
          case Result.Ok<T>(T value) -> then.accept(value);
          case Result.Failed<T> failure -> done.accept(new Result.Failed<>(failure.reason()));
        }
      };
    }
  }
}
