package dev.tern.core.copy;

import dev.tern.core.link.Backoff;
import dev.tern.core.link.ShardMessage.Received;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import org.jspecify.annotations.Nullable;

/**
 * Sends a {@link Journal}'s stored batches to the sequencer, as far as its credit goes. Silence may
 * only mean a slow link, so more than a little is repeated only once the sequencer has said that it
 * lacks it.
 */
final class JournalSender {
  /** A backlog leaves a little at a time. Each commit, each answer and each chore sends more. */
  private static final int SENT_BYTES_A_TURN = 512 << 10;

  /** With much credit, spilled batches are read so far ahead. */
  private static final int READ_AHEAD_BYTES = 2 << 20;

  private static final int READ_AHEAD_BATCHES = 256;

  /** A journal of no more costs about as much to repeat as to ask after. */
  private static final int REPEATED_BYTES = 1 << 10;

  private final Shard shard;
  private final Journal journal;
  private final Subscription link;
  private final Backoff retry = new Backoff();
  private final SendRate rate = new SendRate();

  /** The batches from the first of these up to the second are on their way. */
  private Journal.@Nullable Entry unreceived;

  private Journal.@Nullable Entry unsent;
  private long flyingBytes;
  private long highestReceived;
  private int creditBytes;
  private long creditEndsMs = Long.MIN_VALUE;
  private boolean refilling;

  /** Whether it awaits word of what has arrived. More would be sent in vain, behind a gap. */
  private boolean asking;

  JournalSender(Shard shard, Journal journal, Subscription link) {
    this.shard = shard;
    this.journal = journal;
    this.link = link;
  }

  /** Notes the journal's newest batch. */
  void added(Journal.Entry entry) {
    if (entry == journal.head()) {
      retry.restart(entry.closedAtMs);
    }
    unreceived = unreceived == null ? entry : unreceived;
    unsent = unsent == null ? entry : unsent;
  }

  /**
   * Returns whether a sequencer in this shard has taken the newest batch, which is not yet stored.
   */
  boolean offer(Journal.Entry newest, UpdateBatch batch) {
    int mostUpdates = shard.host().thresholds().updatesAtOnce();
    if (newest != unreceived || batch.count() > mostUpdates || !link.offer(batch)) {
      return false;
    }
    flyingBytes += newest.sizeBytes;
    unsent = null;
    return true;
  }

  boolean sendsNext(Journal.Entry entry) {
    return entry == unsent;
  }

  void take(Received news) {
    asking = false;
    // Such a sequencer was restored from a backup, and first has to skip what it lacks.
    if (news.position() < journal.resolved()) {
      return;
    }
    long nowMs = shard.host().loop().millis();
    if (news.dropped()) {
      forgetSent();
    }
    if (news.position() > highestReceived) {
      highestReceived = news.position();
      retry.restart(nowMs);
    }
    skipThrough(news.position());
    creditBytes = news.creditBytes();
    creditEndsMs = nowMs + Received.CREDIT_LASTS_MS;
    send();
  }

  /** Says that verdicts have come, so that nothing need be sent again for a while. */
  void progressed() {
    asking = false;
    if (unreceived == journal.head()) {
      creditBytes = Math.max(creditBytes, Received.FREE_BYTES);
    }
    retry.restart(shard.host().loop().millis());
  }

  /** Says that the sequencer has all up to a position. */
  void skipThrough(long position) {
    for (; unreceived != null && unreceived.last <= position; unreceived = unreceived.next) {
      if (unreceived == unsent) {
        unsent = unreceived.next;
      } else {
        flyingBytes -= unreceived.sizeBytes;
      }
    }
  }

  /** Sends on, or looks into what was sent if there has been no progress for too long. */
  void pursue(long nowMs, boolean reachable) {
    if (!reachable) {
      retry.expedite();
    } else if (unsent != journal.head() && retry.wasDueAt(nowMs - heldMs()) && retry.fire(nowMs)) {
      repeatOrAsk();
    } else {
      send();
    }
  }

  /** Without credit only a little is repeated, before the sequencer says what it has. */
  void rewind() {
    asking = false;
    forgetSent();
    creditEndsMs = Long.MIN_VALUE;
    send();
  }

  void send() {
    if (unsent == null || asking) {
      return;
    }
    long nowMs = shard.host().loop().millis();
    long limitBytes = Math.min(allowedBytes(nowMs), flyingBytes + SENT_BYTES_A_TURN);
    while (unsent != null && unsent.journaled && flyingBytes < limitBytes && rate.allows(nowMs)) {
      if (unsent.batch == null) {
        refill(unsent, nowMs);
        return;
      }
      if (!link.submit(unsent.batch.after(journal.resolved()))) {
        return;
      }
      flyingBytes += unsent.sizeBytes;
      rate.sent(unsent.sizeBytes, journal.totalBytes(), journal.grewForMs());
      journal.sent(unsent);
      unsent = unsent.next;
    }
    if (journal.spilled() && readsAhead(nowMs)) {
      readAhead(nowMs);
    }
  }

  /** An empty batch follows those that were sent, and the sequencer says if it leaves a gap. */
  private void repeatOrAsk() {
    if (journal.totalBytes() <= REPEATED_BYTES) {
      rewind();
    } else {
      long next = unsent != null ? unsent.first : journal.closedThrough() + 1;
      asking = link.submit(new UpdateBatch.Builder(next).build());
    }
  }

  /** For how long what was sent may have waited for the standby, as a repeat would behind it. */
  private long heldMs() {
    return link.region() == shard.host().cluster().region()
        ? 0
        : shard.host().standby().gate().recentWaitMs();
  }

  private int allowedBytes(long nowMs) {
    return nowMs < creditEndsMs ? creditBytes : Received.FREE_BYTES;
  }

  private boolean readsAhead(long nowMs) {
    return allowedBytes(nowMs) >= READ_AHEAD_BYTES && !shard.host().budgets().queued().exceeded();
  }

  private void forgetSent() {
    if (unsent != journal.head()) {
      shard.host().stats().add(HostStats.Event.BATCH_RESENT);
    }
    unreceived = journal.head();
    unsent = journal.head();
    flyingBytes = 0;
  }

  private void readAhead(long nowMs) {
    Journal.Entry entry = unsent;
    int bytes = 0;
    for (int i = 0; entry != null && i < READ_AHEAD_BATCHES && bytes < READ_AHEAD_BYTES; i++) {
      if (entry.batch == null) {
        refill(entry, nowMs);
        return;
      }
      bytes += entry.sizeBytes;
      entry = entry.next;
    }
  }

  private void refill(Journal.Entry from, long nowMs) {
    if (!refilling) {
      refilling = true;
      journal.refill(
          from,
          readsAhead(nowMs) ? READ_AHEAD_BYTES : Journal.REFILL_BYTES,
          () -> {
            refilling = false;
            send();
          });
    }
  }
}
