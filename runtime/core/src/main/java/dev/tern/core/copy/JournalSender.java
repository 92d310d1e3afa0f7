package dev.tern.core.copy;

import dev.tern.core.ActorId;
import dev.tern.core.link.HostLink;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Received;
import dev.tern.core.link.ShardMessage.Submit;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.LinkFlow;
import dev.tern.core.shard.Shard;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Sends a {@link Journal}'s stored batches to the sequencer, as far as its host has room. */
final class JournalSender extends LinkFlow {
  /** So much may await its verdicts whatever the room, which is enough for a quiet actor. */
  private static final int ASSURED_BYTES = 64 << 10;

  /** A backlog may have so many times the room that stays free, so another always finds some. */
  private static final int TIMES_FREE = 8;

  /** With much room, spilled batches are read so far ahead. */
  private static final int READ_AHEAD_BYTES = 2 << 20;

  private static final int READ_AHEAD_BATCHES = 256;

  private enum State {
    SENDING,
    /** An empty batch is next. The sequencer answers it with what it has. */
    ASKING,
    /** The sequencer had no room, so nothing leaves until it gives a verdict or has had time. */
    REFUSED,
    CLOSED
  }

  private final Journal journal;
  private final Subscription subscription;
  private final SendRate rate = new SendRate();
  private State state = State.SENDING;
  private Journal.@Nullable Entry unsent;
  private long storedThrough;

  /** Counts the times that it has gone back, so that one gap has it do so once. */
  private int round;

  private boolean refilling;

  JournalSender(Shard shard, ActorId id, Journal journal, Subscription subscription) {
    super(shard, id, false);
    this.journal = journal;
    this.subscription = subscription;
  }

  /** Notes the journal's newest batch. */
  void added(Journal.Entry entry) {
    if (entry == journal.head()) {
      answered();
    }
    unsent = unsent == null ? entry : unsent;
  }

  void stored(Journal.Entry entry) {
    storedThrough = Math.max(storedThrough, entry.last);
  }

  /**
   * Returns whether a sequencer in this shard has taken the newest batch, which is not yet stored.
   */
  boolean offer(Journal.Entry newest, UpdateBatch batch) {
    int mostUpdates = shard.host().thresholds().updatesAtOnce();
    if (newest != journal.head() || batch.count() > mostUpdates || !subscription.offer(batch)) {
      return false;
    }
    unsent = null;
    return true;
  }

  boolean sendsNext(Journal.Entry entry) {
    return entry == unsent;
  }

  void take(Received news) {
    // Such a sequencer was restored from a backup, and first has to skip what it lacks.
    if (news.round() != round || news.position() < journal.resolved()) {
      return;
    }
    if (news.reason() != Received.Reason.KNOWN) {
      forgetSent();
      enter(news.reason() == Received.Reason.NO_ROOM ? State.REFUSED : State.SENDING);
    }
    skipThrough(news.position());
    send();
  }

  /** Says that the updates up to a position have their verdicts. */
  void resolved(long position) {
    skipThrough(position);
    answered();
    enter(State.SENDING);
    send();
  }

  /** Sends on, or looks into what was sent if there has been no progress for too long. */
  void pursue(long nowMs) {
    send();
    if (link() instanceof HostLink link && !hasRoom()) {
      link.askForRoom();
    }
    if ((unsent != journal.head() || state == State.REFUSED) && isOverdue(nowMs)) {
      boolean small = journal.totalBytes() <= REPEATED_BYTES;
      enter(small || state == State.REFUSED ? State.SENDING : State.ASKING);
      if (small) {
        forgetSent();
      }
      wake();
    }
  }

  /** A sequencer that has the first batch already says how far to skip. */
  void rewind() {
    forgetSent();
    enter(State.SENDING);
    send();
  }

  void send() {
    if (journal.head() == null) {
      return;
    }
    if (resumeTowards(subscription.region())) {
      forgetSent();
      enter(State.SENDING);
    }
    release(storedThrough);
    wake();
    if (journal.spilled() && readsAhead()) {
      readAhead();
    }
  }

  void close() {
    state = State.CLOSED;
  }

  @Override
  public int nextBytes() {
    if (state != State.SENDING || shard.closed()) {
      return state == State.ASKING && !shard.closed() ? 1 : 0;
    }
    if (unsent == null
        || unsent.last > cleared()
        || !hasRoom()
        || !rate.allows(shard.host().loop().millis())) {
      return 0;
    }
    if (unsent.batch == null) {
      refill(unsent);
      return 0;
    }
    return unsent.sizeBytes;
  }

  @Override
  protected ShardMessage next() {
    UpdateBatch batch;
    if (state == State.ASKING) {
      state = State.SENDING;
      batch =
          new UpdateBatch.Builder(unsent != null ? unsent.first : journal.closedThrough() + 1)
              .build();
    } else {
      Journal.Entry entry = Objects.requireNonNull(unsent);
      batch = Objects.requireNonNull(entry.batch).after(journal.resolved());
      rate.sent(entry.sizeBytes, journal.totalBytes(), journal.grewForMs());
      journal.sent(entry);
      unsent = entry.next;
    }
    return new Submit(id, subscription.number(), round, batch.bytes());
  }

  private void enter(State next) {
    state = state == State.CLOSED ? state : next;
  }

  /** Other links are told of the same room, so one has at most half of it on its way. */
  private boolean hasRoom() {
    long unresolvedBytes = unsent == null ? 0 : journal.bytesBefore(unsent);
    return unresolvedBytes < ASSURED_BYTES
        || (link() instanceof HostLink link
            && unresolvedBytes < TIMES_FREE * link.roomBytes()
            && 2 * link.flyingBytes() < link.roomBytes());
  }

  private boolean readsAhead() {
    return link() instanceof HostLink link
        && link.roomBytes() >= READ_AHEAD_BYTES
        && !shard.host().budgets().queued().exceeded();
  }

  private void skipThrough(long position) {
    while (unsent != null && unsent.last <= position) {
      unsent = unsent.next;
    }
  }

  private void forgetSent() {
    if (unsent != journal.head()) {
      shard.host().stats().add(HostStats.Event.BATCH_RESENT);
    }
    unsent = journal.head();
    round++;
  }

  private void readAhead() {
    Journal.Entry entry = unsent;
    int bytes = 0;
    for (int i = 0; entry != null && i < READ_AHEAD_BATCHES && bytes < READ_AHEAD_BYTES; i++) {
      if (entry.batch == null) {
        refill(entry);
        return;
      }
      bytes += entry.sizeBytes;
      entry = entry.next;
    }
  }

  private void refill(Journal.Entry from) {
    if (!refilling) {
      refilling = true;
      journal.refill(
          from,
          readsAhead() ? READ_AHEAD_BYTES : Journal.REFILL_BYTES,
          () -> {
            refilling = false;
            send();
          });
    }
  }
}
