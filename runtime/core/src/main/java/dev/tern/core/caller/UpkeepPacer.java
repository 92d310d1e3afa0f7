package dev.tern.core.caller;

import dev.tern.core.call.ClientUpkeep;
import dev.tern.core.port.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Keeps a player's client to two thirds of one kind of {@link ClientUpkeep}. Askers take turns. */
final class UpkeepPacer {
  /** Something that has a question to send now and then. */
  interface Asker {
    /** Sends it, or returns false if there is no need any more. */
    boolean ask();
  }

  private static final long ROUND_MS = 20;

  private final Loop loop;
  private final long gapNanos;
  private final long burstNanos;
  private final SequencedSet<Asker> waiting = new LinkedHashSet<>();
  private boolean limited;
  private boolean roundDue;
  private long paidUpAtNanos;

  UpkeepPacer(Loop loop, ClientUpkeep kind, int burst) {
    this.loop = loop;
    this.gapNanos = 1_500_000_000L / kind.aSecond();
    this.burstNanos = burst * gapNanos;
  }

  /** Until a node has said that this client is limited, everything is asked at once. */
  void limit() {
    if (!limited) {
      limited = true;
      paidUpAtNanos = loop.nanos();
    }
  }

  /** An asker that is waiting already keeps its place. */
  void submit(Asker asker) {
    if (!limited) {
      asker.ask();
    } else if (waiting.add(asker) && !roundDue) {
      round();
    }
  }

  /** Counts a question that did not wait its turn, such as a retry. */
  void charge() {
    if (limited) {
      paidUpAtNanos = Math.max(paidUpAtNanos, loop.nanos()) + gapNanos;
    }
  }

  private void round() {
    roundDue = true;
    while (!waiting.isEmpty() && paidUpAtNanos - loop.nanos() < burstNanos) {
      if (waiting.removeFirst().ask()) {
        charge();
      }
    }
    roundDue = !waiting.isEmpty();
    if (roundDue) {
      loop.scheduleMs(ROUND_MS, this::round);
    }
  }
}
