package dev.tern.core.shard;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/**
 * The loads that a takeover brings to one store group, a few at a time and the oldest call's first.
 *
 * <p>Shards open one after another, and each lets in all the calls that waited for it. In that
 * order, a call that had waited through the whole fault could then wait for the whole backlog too.
 * Other reads pass the queue. It holds one entry for each actor whose call came during a takeover.
 */
final class LoadQueue {
  /** Enough to keep a replica's readers busy, and only a few milliseconds of their work. */
  static final int MOST_UNDER_WAY = 256;

  private record Waiting(int place, long serial, Runnable start) {}

  private final PriorityQueue<Waiting> waiting =
      new PriorityQueue<>(
          Comparator.comparingInt(Waiting::place).thenComparingLong(Waiting::serial));
  private final int mostUnderWay;
  private long serial;
  private int underWay;

  LoadQueue() {
    this(MOST_UNDER_WAY);
  }

  LoadQueue(int mostUnderWay) {
    this.mostUnderWay = mostUnderWay;
  }

  /** Starts a read after all that were added before it. */
  <T> void add(Consumer<Consumer<T>> read, Consumer<T> done) {
    add(Integer.MAX_VALUE, read, done);
  }

  /** Starts a read when its turn comes. The read must call back exactly once. */
  <T> void add(int place, Consumer<Consumer<T>> read, Consumer<T> done) {
    if (place == CallAttempt.NO_PLACE) {
      read.accept(done);
      return;
    }
    Consumer<T> ended =
        result -> {
          underWay--;
          startSome();
          done.accept(result);
        };
    waiting.add(new Waiting(place, serial++, () -> read.accept(ended)));
    startSome();
  }

  private void startSome() {
    while (underWay < mostUnderWay && !waiting.isEmpty()) {
      underWay++;
      waiting.remove().start().run();
    }
  }
}
