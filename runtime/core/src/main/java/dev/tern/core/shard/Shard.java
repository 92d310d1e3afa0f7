package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.Limits;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.budget.HostBudgets;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One shard under one epoch. When the epoch ends the object is dropped, with all that it held. */
public final class Shard {
  private static final Logger LOG = LoggerFactory.getLogger(Shard.class);
  private static final int READ_RETRY_MS = 50;
  private static final long SLOW_READ_NANOS = 10_000_000;
  private static final int KEPT_BUFFER_BYTES = 16 << 10;

  /** A batch must fit one message. This leaves room for the largest save that may yet join it. */
  private static final int FULL_BATCH_BYTES = 12 << 20;

  private static final int MAX_BATCH_BYTES = Limits.MESSAGE_BYTES - (6 << 20);

  private final HostContext host;
  private final PipelineChoice pipeline;
  private final int number;
  private final long epoch;
  private final int token;
  private final Consumer<Shard> onLost;
  private final EpochLease lease;
  private final ShardClock clock;
  private final ShardMeta meta;
  private final ShardWitnesses witnesses;
  private final MissedPushes missedPushes;
  private final ShardExit exit;
  private final BudgetShare tracking;
  private final ScheduledTurns scheduled = new ScheduledTurns(this::run);
  private final OutcomeStore outcomes = new OutcomeStore(this);
  private final ForgottenCalls forgotten = new ForgottenCalls(this);
  private final ShardFlags flags = new ShardFlags(this);
  private final StagedValue staged = new StagedValue(this);
  private final List<Runnable> beforeCommit = new ArrayList<>();
  private Output writes = new Output();
  private boolean touched;
  private PendingWork.@Nullable Postponed lateCommit;
  private long sealedSequence;
  private boolean sealedWrites;
  private long confirmedSequence;
  private final StoppedRuns stoppedRuns = new StoppedRuns(this);
  private boolean closed;
  private long lastTicket;

  private @Nullable Consumer<ActorId> changeListener;
  private Predicate<ShardMessage.AboutActor> offerListener = _ -> false;

  /**
   * {@code onLost} runs if the store refuses the epoch, or a turn fails and memory is not to be
   * trusted.
   */
  public Shard(
      HostContext host,
      IntFunction<CommitPipeline> pipelines,
      int number,
      Store.Fence fence,
      Consumer<Shard> onLost) {
    Check.that(fence.epoch() != Store.DECLINED, "a shard was opened without an epoch");
    this.host = host;
    this.pipeline = new PipelineChoice(host.store(), number, pipelines);
    this.number = number;
    this.epoch = fence.epoch();
    this.token = fence.token();
    this.onLost = onLost;
    this.lease = new EpochLease(host, number, this::touch);
    this.clock = new ShardClock(host.loop());
    this.meta = new ShardMeta(this, clock);
    this.witnesses = host.marks().witnessesOf(this, fence.coldStart());
    this.exit = new ShardExit(this);
    this.missedPushes = new MissedPushes(this);
    this.tracking = new BudgetShare(host.budgets().tracking());
  }

  /** Reads what the shard stores about itself, and finds whose entries lie in its outbox. */
  public void open(Consumer<List<Outbox.Sender>> opened) {
    Outbox.survey(
        this,
        (stored, senders) -> {
          meta.restore(stored);
          witnesses.consult(
              () -> {
                staged.dropLeftovers();
                forgotten.announce();
                outcomes.open(stored.hasMemories());
                forgotten.watchLeaps();
                opened.accept(senders);
              });
        });
  }

  /** Sets the one listener for {@link #changed}. It must not call the actor in the same turn. */
  public void onChange(Consumer<ActorId> listener) {
    changeListener = listener;
  }

  /** Says that a query of the actor may now give another result. */
  public void changed(ActorId actor) {
    if (host.standby().viewsMustSurvive(actor)) {
      exit.changed(actor);
    }
    if (changeListener != null) {
      changeListener.accept(actor);
    }
  }

  public HostContext host() {
    return host;
  }

  public int number() {
    return number;
  }

  public long epoch() {
    return epoch;
  }

  /** See {@link dev.tern.core.store.EpochToken}. */
  public int token() {
    return token;
  }

  /** How often its group has gone on from an older copy, by an operator's word. */
  public long acceptedLosses() {
    return epoch() / Store.EPOCHS_BETWEEN_LOSSES;
  }

  public ForgottenCalls forgotten() {
    return forgotten;
  }

  public OutcomeStore outcomes() {
    return outcomes;
  }

  public StagedValue staged() {
    return staged;
  }

  public EpochLease lease() {
    return lease;
  }

  public ShardExit exit() {
    return exit;
  }

  public ShardMeta meta() {
    return meta;
  }

  public ShardWitnesses witnesses() {
    return witnesses;
  }

  /** This epoch's part of {@link HostBudgets#tracking}. */
  public BudgetShare tracking() {
    return tracking;
  }

  public ShardClock clock() {
    return clock;
  }

  public long clockS() {
    return clock.nowS();
  }

  /** A number above all that this shard has given out, in any epoch. */
  public long nextTicket() {
    return ticketBeforeEpoch() + ++lastTicket;
  }

  /** The tickets of this epoch are above this, and all earlier ones below. */
  public long ticketBeforeEpoch() {
    return epoch << 36;
  }

  public MissedPushes missedPushes() {
    return missedPushes;
  }

  /** The region that inherits this shard, or 0 unless it is sealed. */
  public int heir() {
    return meta.heir();
  }

  public boolean sealed() {
    return meta.heir() != 0;
  }

  public CommitPipeline pipeline() {
    return touched ? pipeline.current() : pipeline.follow();
  }

  /** Null if the store is keeping up; otherwise the refusal for work that needs it. */
  public Answer.@Nullable Refused storeTrouble() {
    return pipeline().stalled() ? StoreRefusals.SILENT : backlog();
  }

  /** Null unless an actor that is not in memory should stay unloaded for now. */
  public Answer.@Nullable Refused loadTrouble() {
    return host.reads().swamped() ? StoreRefusals.TOO_MANY_LOADS : storeTrouble();
  }

  /** Null unless so many writes wait for the store that even tentative ones must be refused. */
  public Answer.@Nullable Refused backlog() {
    return host.budgets().unconfirmed().exceeded() || batchFull()
        ? StoreRefusals.TOO_MANY_WRITES
        : null;
  }

  /** Whether whatever can wait for the next batch should. */
  public boolean batchFull() {
    return writes.size() > FULL_BATCH_BYTES;
  }

  /** Reads where the next write will go. The result means nothing. */
  public int prefetchBatch() {
    byte[] batch = writes.array();
    int last = batch.length - 1;
    int at = writes.size();
    return batch[Math.min(at, last)]
        + batch[Math.min(at + 64, last)]
        + batch[Math.min(at + 128, last)];
  }

  public void put(byte[] key, byte[] value) {
    write(Commit.Operation.PUT, key, value, value.length);
  }

  public ShardFlags flags() {
    return flags;
  }

  public void delete(byte[] key) {
    write(Commit.Operation.DELETE, key, key, 0);
  }

  /** Adds a deletion that nothing waits for. For a while it asks for no commit of its own. */
  public void deleteLater(byte[] key) {
    Commit.addWrite(writes, Commit.Operation.DELETE, key, key, 0);
    if (lateCommit == null && !touched) {
      lateCommit =
          host.chores()
              .addLater(
                  _ -> {
                    run(this::touch);
                    return false;
                  });
    }
  }

  /** Adds a write to the open batch. */
  public void write(Commit.Operation operation, byte[] key, byte[] value, int valueLength) {
    if (writes.size() + key.length + valueLength > MAX_BATCH_BYTES) {
      // Better to lose this epoch than to block the lane, and all its shards, for ever.
      throw new IllegalStateException("a batch has grown too large for the store");
    }
    Commit.addWrite(writes, operation, key, value, valueLength);
    touch();
    pipeline().grew(key.length + valueLength);
  }

  /** Counts bytes that will join the open batch as it is sealed, if there is room for them. */
  public boolean expectWrite(int bytes) {
    // What is turned away costs its sender more to keep and repeat, so this is not quick to do it.
    ByteBudget writes = host.budgets().unconfirmed();
    if (writes.exceeded() && writes.usedBytes() > host.budgets().pool().mostBytes() / 8) {
      return false;
    }
    touch();
    pipeline().grew(bytes);
    return true;
  }

  /** Names the commit that writes now go into. */
  public long openCommit() {
    return pipeline().openCommit() + pipeline.commitOffset();
  }

  /**
   * Runs the task just before the open batch is sealed, so that it can write once for many turns.
   */
  public void beforeCommit(Runnable task) {
    beforeCommit.add(task);
    touch();
  }

  /**
   * Holds an output at the gate until all written so far is durable, and the epoch was current at
   * some time after now. If the shard is lost first, the output never runs.
   */
  public void afterCommit(Runnable output) {
    pipeline().hold(this, output);
    touch();
  }

  /** As {@link #afterCommit}, for an output that need not wait for what is still unconfirmed. */
  public void afterCheck(Runnable output) {
    pipeline().holdRead(this, output);
  }

  /** Runs a turn once the outputs that are now held, at either gate, have had their chance. */
  public void afterOutputs(Runnable turn) {
    afterCommit(pipeline.awaitsCheck() ? () -> afterCheck(turn) : turn);
  }

  /** Returns false if the shard is in that check already. */
  boolean joinCheck(long check) {
    return pipeline.joinCheck(check);
  }

  /** Sends a message to this shard's owner in a region. It waits for no commit. */
  public boolean send(int region, ShardMessage message) {
    return send(region, message, message.restsOnNothing());
  }

  /** The same, where the sender knows better than {@link ShardMessage#restsOnNothing}. */
  public boolean send(int region, ShardMessage message, boolean restsOnNothing) {
    return witnesses.cleared(region) && exit.send(region, message, restsOnNothing);
  }

  /** Sets the one listener for {@link #offer}. */
  public void onOffer(Predicate<ShardMessage.AboutActor> listener) {
    offerListener = listener;
  }

  /** Returns whether this very shard took a message in this turn. It may rest on the open batch. */
  public boolean offer(ShardMessage.AboutActor message) {
    return !host.standby().orderMustSurvive(message.actor()) && offerListener.test(message);
  }

  public boolean reaches(int region) {
    return witnesses.cleared(region) && host.links().reachable(region, number);
  }

  /** Reads what is confirmed, trying for as long as the shard is held. */
  public void read(byte[] key, Consumer<Optional<byte[]>> then) {
    read(key, CallAttempt.NO_PLACE, then);
  }

  /** The same, for a call that may have to {@linkplain CallAttempt#place wait its turn}. */
  public void read(byte[] key, int place, Consumer<Optional<byte[]>> then) {
    long slowFromNanos = host.loop().nanos() + SLOW_READ_NANOS;
    host.reads().began();
    Consumer<Result<Optional<byte[]>>> done =
        result -> {
          host.stats().add(HostStats.Event.READ_SLOW, host.loop().nanos() > slowFromNanos ? 1 : 0);
          host.reads().ended(() -> resume(result, then, () -> read(key, then)));
        };
    pipeline().loads().add(place, answer -> host.store().read(mark(), key, answer), done);
  }

  /** Scans what is confirmed in {@code [from, to)}, trying for as long as the shard is held. */
  public void scan(byte[] from, byte[] to, int maxBytes, Consumer<Store.Page> then) {
    host.store()
        .scan(
            mark(),
            from,
            to,
            maxBytes,
            result -> resume(result, then, () -> scan(from, to, maxBytes, then)));
  }

  /**
   * As {@link #scan}, a few at a time, for pages that any number of clients may ask for at once.
   */
  public void scanInTurn(byte[] from, byte[] to, int maxBytes, Consumer<Store.Page> then) {
    Consumer<Result<Store.Page>> done =
        result -> resume(result, then, () -> scanInTurn(from, to, maxBytes, then));
    pipeline().scans().add(answer -> host.store().scan(mark(), from, to, maxBytes, answer), done);
  }

  public StoppedRuns stoppedRuns() {
    return stoppedRuns;
  }

  /** Runs a turn later, unless the shard is lost by then. */
  public void schedule(long delayMs, Runnable turn) {
    host.loop().scheduleMs(delayMs, scheduled.add(turn));
  }

  /**
   * Runs a turn, unless the shard is lost. A turn that fails may have left memory ahead of the open
   * batch, so the shard is given up, and the next epoch starts from what the store holds.
   */
  public void run(Runnable turn) {
    if (closed) {
      return;
    }
    try {
      turn.run();
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  /** Gives up the epoch, because what is in memory can no longer be trusted. */
  public void fail(Throwable cause) {
    LOG.error(
        "shard {} failed in epoch {}, and will be reloaded from the store", number, epoch, cause);
    host.stats().add(HostStats.Event.SHARD_CRASHED);
    lose();
  }

  /** Ends the epoch here. What is not yet sealed is never written. */
  public void close() {
    closed = true;
    scheduled.close();
    forgotten.close();
    try {
      tracking.end();
      outcomes.discard();
    } catch (Check.Failed e) {
      fail(e);
    }
  }

  public boolean closed() {
    return closed;
  }

  void finishBatch() {
    for (int i = 0; i < beforeCommit.size(); i++) {
      run(beforeCommit.get(i));
    }
    beforeCommit.clear();
    try {
      if (writes.size() > 0) {
        meta.joinBatch();
      }
      witnesses.finishBatch(writes.size() > 0, sealedSequence + 1);
      // It may be lost without harm, so it needs no mark.
      missedPushes.unsaved().finishBatch();
    } catch (RuntimeException | Error e) {
      // Otherwise the commit would never be sealed, for any shard of the lane.
      fail(e);
    }
  }

  /** Adds the open batch to a commit, and returns whether it has any write. */
  boolean sealBatch(Output commit) {
    boolean wrote = writes.size() > 0 && !closed;
    if (!closed) {

      Commit.addBatch(commit, number, epoch, token, wrote ? ++sealedSequence : 0, writes);
    }
    writes =
        writes.array().length > KEPT_BUFFER_BYTES
            ? new Output(KEPT_BUFFER_BYTES)
            : writes.truncate(0);
    touched = false;
    sealedWrites = wrote;
    // Asked for while the batch was being finished, and too late for it.
    if (!beforeCommit.isEmpty() && !closed) {
      touch();
    }
    return wrote;
  }

  long sealedSequence() {
    return sealedSequence;
  }

  /** The number of the batch last sealed, or 0 if that had no write. */
  long writtenSequence() {
    return sealedWrites ? sealedSequence : 0;
  }

  void confirmed(long sequence, long sealedNanos) {
    Check.that(
        confirmedSequence <= sequence && sequence <= sealedSequence,
        "a batch was confirmed out of order, or before it was sealed");
    lease.confirmed(sealedNanos);
    confirmedSequence = sequence;
    witnesses.confirmed(sequence);
  }

  public void fencedOut() {
    if (!closed) {
      host.stats().add(HostStats.Event.SHARD_FENCED_OUT);
      lose();
    }
  }

  private void lose() {
    close();
    onLost.accept(this);
  }

  /** Has the open commit check this epoch, even if it writes nothing here. */
  void touch() {
    if (!touched) {
      pipeline.joinOpenCommit().touch(this);
      touched = true;
      if (lateCommit != null) {
        lateCommit.cancel();
        lateCommit = null;
      }
    }
  }

  private Store.Mark mark() {
    return new Store.Mark(number, epoch, token, confirmedSequence);
  }

  /**
   * A failed read waits for a fence check: that spares a store that is down, and notices a lost
   * epoch.
   */
  private <T> void resume(Result<T> result, Consumer<T> then, Runnable again) {
    switch (result) {
      case Result.Ok<T> ok -> run(() -> then.accept(ok.value()));
      case Result.Failed<T> _ ->
          schedule(
              READ_RETRY_MS,
              () -> {
                witnesses.readFailed();
                afterCommit(again);
              });
    }
  }
}
