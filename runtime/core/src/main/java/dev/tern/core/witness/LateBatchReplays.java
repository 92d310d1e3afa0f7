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
import java.util.LinkedHashMap;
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
  private static final int GATHER_MS = 1;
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
  private final Map<Long, Inquiry> asking = new HashMap<>();

  /** By the group whose witnesses they will ask. */
  private final Map<Integer, Inquiry> gathering = new HashMap<>();

  LateBatchReplays(Loop loop, Store store, CommitMarkGossip exchange, HeldBatches own) {
    this.loop = loop;
    this.store = store;
    this.exchange = exchange;
    this.own = own;
  }

  void fence(int shard, long assignment, Consumer<Result<Store.Fence>> done) {
    store.fenceUnlessEnded(
        shard,
        assignment,
        end ->
            gathering
                .computeIfAbsent(Store.groupOf(shard, store.groups()), Inquiry::new)
                .replays
                .put(shard, new Replay(end, assignment, done)),
        done);
  }

  void heard(ShardMessage.Batches answer) {
    if (asking.get(answer.ticket()) instanceof Inquiry inquiry
        && answer.witness() < inquiry.asked.size()) {
      inquiry.take(answer);
      inquiry.answered.add(inquiry.asked.get(answer.witness()));
      if (inquiry.silent().isEmpty()) {
        inquiry.finish();
      }
    }
  }

  /** One question to each witness, for all the shards that a moment has found ended. */
  private final class Inquiry {
    final long ticket = exchange.nextRun();
    final long beganMs = loop.millis();
    final int group;
    final Map<Integer, Replay> replays = new LinkedHashMap<>();
    final List<LocalWitness> asked = new ArrayList<>();
    final Set<LocalWitness> answered = new HashSet<>();

    Inquiry(int group) {
      this.group = group;
      asking.put(ticket, this);
      loop.scheduleMs(
          GATHER_MS,
          () -> {
            gathering.remove(group);
            ask();
          });
    }

    List<LocalWitness> silent() {
      return exchange.neighbours(group).stream().filter(it -> !answered.contains(it)).toList();
    }

    void ask() {
      if (!asking.containsKey(ticket)) {
        return;
      }
      List<LocalWitness> silent = silent();
      if (silent.isEmpty() || loop.millis() - beganMs >= PATIENCE_MS) {
        finish();
        return;
      }
      for (LocalWitness witness : silent) {
        exchange.send(witness, question());
        asked.add(witness);
      }
      loop.scheduleMs(ASK_AGAIN_MS, this::ask);
    }

    ShardMessage.AskBatches question() {
      return new ShardMessage.AskBatches(ticket, asked.size(), List.copyOf(replays.keySet()));
    }

    void take(ShardMessage.Batches answer) {
      for (Input in = new Input(answer.batches()); in.remaining() > 0; ) {
        LogVector needs = LogVector.read(in.readSlice());
        for (LateBatch batch : in.readList(LateBatch::read)) {
          if (replays.get(batch.shard()) instanceof Replay replay) {
            replay.take(batch, needs);
          }
        }
      }
    }

    void finish() {
      asking.remove(ticket);
      take(own.answer(question()));
      replays.values().forEach(Replay::start);
    }
  }

  /** It reads the store's last mark of one shard, applies what follows that, and fences. */
  private final class Replay {
    final Store.Mark end;
    final long assignment;
    final Consumer<Result<Store.Fence>> done;

    /** By the mark that each follows. */
    final Map<CommitMark, LateBatch> batches = new HashMap<>();

    LogVector needs = LogVector.NONE;

    Replay(Store.Mark end, long assignment, Consumer<Result<Store.Fence>> done) {
      this.end = end;
      this.assignment = assignment;
      this.done = done;
    }

    void take(LateBatch batch, LogVector ofCommit) {
      if (batch.mark().epoch() == end.epoch()) {
        batches.put(batch.previousMark(), batch);
        needs = needs.merge(ofCommit);
      }
    }

    void start() {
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
          commit,
          end.shard(),
          end.epoch(),
          end.token(),
          sequence + 1,
          new Output().writeRaw(next.writes()));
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
