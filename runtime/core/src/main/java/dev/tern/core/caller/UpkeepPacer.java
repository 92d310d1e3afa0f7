package dev.tern.core.caller;

import dev.tern.core.call.ClientUpkeep;
import dev.tern.core.port.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Keeps a player's client to two thirds of one kind of {@link ClientUpkeep}. Any other is only kept
 * from holding up its loop, as a full gateway would when a host has failed. Askers take turns.
 */
final class UpkeepPacer {
  /** Something that has a question to send now and then. */
  interface Asker {
    /** Sends it, or returns false if there is no need any more. */
    boolean ask();
  }

  private static final long LIMITED_ROUND_MS = 20;
  private static final long FREE_ROUND_MS = 2;
  private static final long FREE_GAP_NANOS = 10_000;
  private static final int FREE_BURST = 512;

  private final Loop loop;
  private final ClientUpkeep kind;
  private final int limitedBurst;
  private final SequencedSet<Asker> waiting = new LinkedHashSet<>();
  private long gapNanos = FREE_GAP_NANOS;
  private long burstNanos = FREE_BURST * FREE_GAP_NANOS;
  private boolean limited;
  private boolean roundDue;
  private long paidUpAtNanos;
  private long backlogSinceMs;

  UpkeepPacer(Loop loop, ClientUpkeep kind, int burst) {
    this.loop = loop;
    this.kind = kind;
    this.limitedBurst = burst;
    this.paidUpAtNanos = loop.nanos();
  }

  /** Call this once a node has said that this client is limited. */
  void limit() {
    if (!limited) {
      limited = true;
      gapNanos = 1_500_000_000L / kind.aSecond();
      burstNanos = limitedBurst * gapNanos;
      paidUpAtNanos = loop.nanos();
    }
  }

  /** An asker that is waiting already keeps its place. */
  void submit(Asker asker) {
    if (waiting.add(asker) && !roundDue) {
      round();
      backlogSinceMs = roundDue ? loop.millis() : 0;
    }
  }

  /** For how long some asker or other has been waiting. */
  long backlogMs() {
    return waiting.isEmpty() ? 0 : loop.millis() - backlogSinceMs;
  }

  /** Counts a question that did not wait its turn, such as a retry. */
  void charge() {
    if (limited) {
      pay();
    }
  }

  private void pay() {
    paidUpAtNanos = Math.max(paidUpAtNanos, loop.nanos()) + gapNanos;
  }

  private void round() {
    roundDue = true;
    while (!waiting.isEmpty() && paidUpAtNanos - loop.nanos() < burstNanos) {
      if (waiting.removeFirst().ask()) {
        pay();
      }
    }
    roundDue = !waiting.isEmpty();
    if (roundDue) {
      loop.scheduleMs(limited ? LIMITED_ROUND_MS : FREE_ROUND_MS, this::round);
    }
  }
}
