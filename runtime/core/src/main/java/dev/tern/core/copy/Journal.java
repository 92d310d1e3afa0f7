package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.activation.Activation;
import dev.tern.core.call.LackOfTime;
import dev.tern.core.link.ShardMessage.AtWork;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Received;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.store.Store;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A region's unresolved updates of one actor, in batches. Each batch is stored in the outbox before
 * it is sent, and its bytes are dropped from memory when too many wait.
 */
final class Journal {
  /** Beyond this, new updates are refused. */
  private static final long MAX_BYTES = 2L << 30;

  private static final int MAX_RESIDENT_BYTES = 32 << 20;
  private static final int BATCH_BYTES = 64 << 10;

  private static final int SHORT_UPDATES = 16;
  static final int REFILL_BYTES = 512 << 10;

  /** What stays in memory of a batch that has been spilled. */
  private static final int ENTRY_BYTES = 64;

  /** One batch. */
  static final class Entry {
    final long first;
    final long last;
    final int sizeBytes;
    final long closedAtMs;
    @Nullable UpdateBatch batch;
    @Nullable Entry next;

    /** The size of all the batches that this copy has had before it. */
    private long offsetBytes;

    /** Whether it has been kept out of the store, because its verdicts may join the open batch. */
    boolean withheld;

    Entry(UpdateBatch batch, long nowMs) {
      this.closedAtMs = nowMs;
      this.first = batch.first();
      this.last = batch.last();
      this.sizeBytes = batch.bytes().length;
      this.batch = batch;
    }

    /** One that is only in the store. */
    Entry(long first, long last, int sizeBytes, long nowMs) {
      this.closedAtMs = nowMs;
      this.first = first;
      this.last = last;
      this.sizeBytes = sizeBytes;
    }
  }

  private final Shard shard;
  private final ActorId id;
  private final Activation activation;
  private final JournalSender sender;
  private final QueuedIds ids = new QueuedIds();
  private final StreamWatermarks marks = new StreamWatermarks();

  private final BacklogThrottle throttle = new BacklogThrottle();

  private @Nullable Entry oldest;
  private @Nullable Entry newest;

  private UpdateBatch.@Nullable Builder open;

  /** Positions: of the last update with a verdict, and of the last one accepted. */
  private long resolved;

  private long accepted;

  /** Of the last update that the shown prefix contains, and of the last deleted from the store. */
  private long contained;

  private long trimmed;

  /** The first positions of resolved batches that are still in the store. */
  private final LongArrayList obsolete = new LongArrayList();

  private long entries;
  private long totalBytes;
  private long residentBytes;

  Journal(Shard shard, ActorId id, Activation activation, Subscription link) {
    this.shard = shard;
    this.id = id;
    this.activation = activation;
    this.sender = new JournalSender(shard, id, this, link);
  }

  void startAt(long position) {
    resolved = position;
    accepted = position;
  }

  long resolved() {
    return resolved;
  }

  long accepted() {
    return accepted;
  }

  /** The position of the last update that is not in the open batch. */
  long closedThrough() {
    return open == null ? accepted : open.first() - 1;
  }

  boolean isEmpty() {
    return accepted == resolved;
  }

  /** Whether it is sent at once, and rebased on demand. */
  boolean isShort() {
    return accepted - resolved <= SHORT_UPDATES && totalBytes < BATCH_BYTES && !spilled();
  }

  /** Null if another update may be added; otherwise why not. */
  Answer.@Nullable Refused refusal() {
    long nowMs = shard.host().loop().millis();
    throttle.storeLags(shard.exit().lagMs(), nowMs);
    if (totalBytes > MAX_BYTES
        || (throttle.refuses(accepted - resolved, waitedMs(), nowMs)
            && !shard.pipeline().stalled())) {
      return LackOfTime.OF_SEQUENCER;
    }
    return shard.backlog();
  }

  /** Whether each update must ask for {@link #refusal}, and not only the first of a run. */
  boolean throttled() {
    return throttle.engaged();
  }

  /** Notes that the sequencer is ordering, though no verdict has come of that yet. */
  void sequencerAtWork() {
    throttle.sequencerAtWork(accepted - resolved, waitedMs(), shard.host().loop().millis());
  }

  /** How long the oldest unresolved batch has been with this host. */
  long waitedMs() {
    return oldest == null ? 0 : shard.host().loop().millis() - oldest.closedAtMs;
  }

  boolean spilled() {
    return residentBytes < totalBytes;
  }

  long residentBytes() {
    return residentBytes;
  }

  long totalBytes() {
    return totalBytes;
  }

  /** The time from the oldest batch to the newest. */
  long grewForMs() {
    return oldest == null || newest == null ? 0 : newest.closedAtMs - oldest.closedAtMs;
  }

  /** The size of the unresolved batches before one. */
  long bytesBefore(Entry entry) {
    return oldest == null ? 0 : entry.offsetBytes - oldest.offsetBytes;
  }

  /** The first batch that is not wholly resolved. */
  @Nullable Entry head() {
    return oldest;
  }

  /** The memory that spilling does not free. */
  long indexBytes() {
    return ENTRY_BYTES * entries + ids.weightBytes();
  }

  StreamWatermarks marks() {
    return marks;
  }

  QueuedIds ids() {
    return ids;
  }

  /** The first batch that the shown prefix does not contain. */
  @Nullable Entry oldest() {
    Entry entry = oldest;
    while (entry != null && contains(entry.last)) {
      entry = entry.next;
    }
    return entry;
  }

  /** The position of the last update that the shown prefix contains. */
  long contained() {
    return contained;
  }

  void containedThrough(long position) {
    contained = position;
  }

  /** Whether the shown prefix contains an update, which may yet await its verdict. */
  boolean contains(long position) {
    return position <= contained;
  }

  /** The updates accepted since the newest entry. */
  @Nullable UpdateBatch openBatch() {
    return open == null ? null : open.build();
  }

  /** Takes up a batch that an earlier epoch journaled. The first may be resolved in part. */
  void restore(UpdateBatch batch) {
    Check.that(
        Math.max(batch.first(), resolved + 1) == accepted + 1 && batch.last() > accepted,
        "a stored journal has a gap, or a batch twice");
    batch.after(accepted).forEach((update, _) -> note(update));
    marks.restore(batch.trailer());
    journaled(link(batch));
  }

  /** Closes the open batch, and gives the place and size of each batch, and the ids in them. */
  byte[] writeIndex() {
    closeBatch();
    Output out = new Output().writeVarLong(oldest == null ? 0 : oldest.first).writeVarLong(entries);
    for (Entry entry = oldest; entry != null; entry = entry.next) {
      out.writeVarLong(entry.last - entry.first).writeVarLong(entry.sizeBytes);
    }
    ids.write(out);
    return out.toBytes();
  }

  /** Takes up the unresolved of those batches as spilled ones, without reading them. */
  void restoreIndex(Input in) {
    long first = in.readVarLong();
    long nowMs = shard.host().loop().millis();
    for (int left = in.readCount(); left > 0; left--) {
      Entry entry = new Entry(first, first + in.readVarLong(), in.readVarInt(), nowMs);
      if (entry.last > resolved) {
        sender.stored(link(entry));
      }
      first = entry.last + 1;
    }
    shard.host().stats().addBacklog(first - 1 - accepted);
    accepted = first - 1;
    ids.restore(in);
  }

  /** The batch that the next update will join. */
  UpdateBatch.Builder joining() {
    if (open == null) {
      open = new UpdateBatch.Builder(accepted + 1, newest == null ? 0 : newest.sizeBytes);

      shard.beforeCommit(activation.pinned(this::closeForCommit));
    }
    return open;
  }

  void add(RecordedUpdate update) {
    UpdateBatch.Builder batch = joining();
    batch.add(update);
    note(update);
    throttle.accepted();
    if (batch.sizeBytes() >= BATCH_BYTES) {
      closeBatch();
    }
  }

  /** Notes a push, and whether it brought verdicts. */
  void pushed(Push push, boolean progress) {
    throttle.storeLags(push.storeLagMs(), shard.host().loop().millis());
    if (progress) {
      sender.answered();
    }
  }

  void take(AtWork news) {
    long nowMs = shard.host().loop().millis();
    throttle.storeLags(news.storeLagMs(), nowMs);
    throttle.sequencerAtWork(accepted - resolved, waitedMs(), nowMs);
  }

  void take(Received news) {
    throttle.storeLags(news.storeLagMs(), shard.host().loop().millis());
    sender.take(news);
  }

  /** Forgets the batches up to a position, whose ids the caller has taken out. */
  void resolve(long position) {
    if (position == resolved) {
      return;
    }
    Check.that(position > resolved, "an update lost its verdict");
    shard.host().stats().addBacklog(resolved - position);
    throttle.resolved(
        position - resolved, accepted - resolved, waitedMs(), shard.host().loop().millis());
    resolved = position;
    for (; oldest != null && oldest.last <= position; oldest = oldest.next) {
      if (oldest.last > trimmed) {
        obsolete.add(oldest.first);
      }
      entries--;
      totalBytes -= oldest.sizeBytes;
      reside(oldest.batch == null ? 0 : -oldest.sizeBytes);
    }
    newest = oldest == null ? null : newest;
    sender.resolved(position);
  }

  /** Deletes batches up to a position, in the batch that saves their verdicts and their state. */
  void trim(long position) {
    for (Entry entry = oldest; entry != null && entry.last <= position; entry = entry.next) {
      if (!entry.withheld) {
        obsolete.add(entry.first);
      }
    }
    trimmed = position;
    obsolete.forEach(first -> shard.delete(key(first)));
    obsolete.clear();
  }

  /** Sends on, or again from the oldest batch if nothing has been resolved for too long. */
  void pursue(long nowMs, boolean reachable) {
    if (!reachable) {
      throttle.interrupt();
    }
    sender.pursue(nowMs);
  }

  /** Sends all again, to a sequencer in a new place. */
  void sequencerMoved() {
    throttle.interrupt();
    rewind();
  }

  void rewind() {
    sender.rewind();
  }

  /** Reads some stored batches, from an entry's on. One that has been resolved may be missing. */
  void read(Entry from, int bytes, Consumer<List<UpdateBatch>> then) {
    shard.scan(
        key(from.first),
        key(Long.MAX_VALUE),
        bytes,
        activation.<Store.Page>pinned(
            page ->
                then.accept(
                    page.entries().stream().map(it -> UpdateBatch.of(it.value())).toList())));
  }

  void discard() {
    sender.close();
    reside(-residentBytes);
    shard.host().stats().addBacklog(resolved - accepted);
  }

  private void note(RecordedUpdate update) {
    accepted++;
    shard.host().stats().addBacklog(1);
    if (!update.id().named()) {
      ids.add(update.id());
    }
  }

  private void closeBatch() {
    if (takeOpen() instanceof UpdateBatch batch) {
      store(link(batch), batch);
    }
  }

  /** A batch that gets its verdicts in this very commit need not be stored. */
  private void closeForCommit() {
    if (!(takeOpen() instanceof UpdateBatch batch)) {
      return;
    }
    Entry entry = link(batch);
    entry.withheld = sender.offer(entry, batch);
    if (entry.withheld) {
      shard.beforeCommit(activation.pinned(() -> store(entry, batch)));
    } else {
      store(entry, batch);
    }
  }

  private @Nullable UpdateBatch takeOpen() {
    UpdateBatch batch = open == null ? null : open.close(marks::writeRaised);
    open = null;
    return batch == null || batch.count() == 0 ? null : batch;
  }

  private void store(Entry entry, UpdateBatch batch) {
    if (entry.last <= trimmed) {
      return;
    }
    entry.withheld = false;
    shard.put(key(batch.first()), batch.bytes());
    shard.afterCommit(
        activation.pinned(
            () -> {
              journaled(entry);
              sender.send();
            }));
  }

  private Entry link(UpdateBatch batch) {
    reside(batch.bytes().length);
    return link(new Entry(batch, shard.host().loop().millis()));
  }

  private Entry link(Entry entry) {
    if (newest == null) {
      oldest = entry;
    } else {
      newest.next = entry;
      entry.offsetBytes = newest.offsetBytes + newest.sizeBytes;
    }
    newest = entry;
    sender.added(entry);
    entries++;
    totalBytes += entry.sizeBytes;
    return entry;
  }

  private void journaled(Entry entry) {
    sender.stored(entry);
    spillIf(!sender.sendsNext(entry) && (residentBytes > MAX_RESIDENT_BYTES || crowded()), entry);
  }

  private boolean crowded() {
    return shard.host().budgets().queued().exceeded();
  }

  private void spillIf(boolean wanted, Entry entry) {
    if (wanted) {
      entry.batch = null;
      reside(-entry.sizeBytes);
      shard.host().stats().add(HostStats.Event.BATCH_SPILLED);
    }
  }

  /** Says that a batch has left, so that its bytes are needed less. */
  void sent(Entry entry) {
    spillIf(crowded(), entry);
  }

  /** Takes about so many bytes of spilled batches back into memory. */
  void refill(Entry from, int bytes, Runnable then) {
    read(
        from,
        bytes,
        batches -> {
          Entry entry = from;
          for (UpdateBatch batch : batches) {
            while (entry.first < batch.first() && entry.next != null) {
              entry = entry.next;
            }
            if (entry.first == batch.first() && entry.batch == null && entry.last > resolved) {
              entry.batch = batch;
              reside(entry.sizeBytes);
            }
          }
          then.run();
        });
  }

  private void reside(long bytes) {
    residentBytes += bytes;
    shard.host().budgets().queued().take(bytes);
  }

  private byte[] key(long first) {
    return StoreKeys.outbox(StoreKeys.Role.COPY, id, 0, first);
  }
}
