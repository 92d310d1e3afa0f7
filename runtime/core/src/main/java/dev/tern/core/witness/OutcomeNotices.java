package dev.tern.core.witness;

import dev.tern.core.cluster.LocalWitness;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Loop;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Tells a witness that the store has the batches which it was sent ahead. Only then is their loss
 * proof that the store has gone back. Nothing waits for a notice, and none is answered.
 *
 * <p>A busy host's notices go with the next batches for that witness, so they add no frame.
 */
final class OutcomeNotices {
  /** A host whose commits leave more often is busy, and no notice waits longer. */
  static final long BUSY_NANOS = 10_000_000;

  private final Loop loop;
  private final CommitMarkGossip exchange;
  private final Map<LocalWitness, List<Long>> waiting = new LinkedHashMap<>();
  private boolean flushScheduled;

  OutcomeNotices(Loop loop, CommitMarkGossip exchange) {
    this.loop = loop;
    this.exchange = exchange;
  }

  void add(LocalWitness witness, long ticket, boolean busy) {
    waiting.computeIfAbsent(witness, _ -> new ArrayList<>(2)).add(ticket);
    if (!busy) {
      sendTo(witness);
    } else if (!flushScheduled) {
      flushScheduled = true;
      loop.schedule(BUSY_NANOS, this::flush);
    }
  }

  /** Sends what waits for a witness. */
  void sendTo(LocalWitness witness) {
    if (waiting.remove(witness) instanceof List<Long> tickets) {
      exchange.send(witness, new ShardMessage.BatchesStored(tickets));
    }
  }

  private void flush() {
    flushScheduled = false;
    List.copyOf(waiting.keySet()).forEach(this::sendTo);
  }
}
