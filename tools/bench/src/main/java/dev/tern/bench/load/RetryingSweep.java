package dev.tern.bench.load;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.client.TernClient;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** Calls each of some actors until it has answered, as fast as the cluster will have it. */
final class RetryingSweep {
  private static final int LEAST_WINDOW = 128;

  /** For all the sweeps of a region. It lets 100,000 claims a second take nearly half a second. */
  private static final int MOST_WINDOW = 3 << 14;

  /** A claim from the farthest region takes over half a second even when nothing queues. */
  private static final int QUICK_MS = 1000;

  private static final int SLOW_MS = 1400;
  private static final int RETRY_PAUSE_MS = 250;

  /** What is done to each actor. */
  interface Errand {
    Request request(int actor);

    /** Returns false to have the actor called again. Each sweep calls this on its own thread. */
    boolean done(int actor, Answer answer);
  }

  private final TernClient client;
  private final int[] actors;
  private final Errand errand;
  private final AtomicLong finished;
  private final boolean[] answered;
  private final int mostWindow;
  private int next;
  private int inFlight;
  private int window = LEAST_WINDOW;
  private long shrunkAtMs;
  private volatile String lastFailure = "";

  /**
   * @param lanes how many sweeps share the region, this one included
   */
  RetryingSweep(TernClient client, int[] actors, int lanes, Errand errand, AtomicLong finished) {
    this.mostWindow = MOST_WINDOW / lanes;
    this.client = client;
    this.actors = actors;
    this.errand = errand;
    this.finished = finished;
    this.answered = new boolean[actors.length];
    this.shrunkAtMs = client.loop().millis();
  }

  void start() {
    client.loop().execute(this::fill);
  }

  String lastFailure() {
    return lastFailure;
  }

  /** The actors that never answered. Only for when the client is closed. */
  IntArrayList left() {
    IntArrayList left = new IntArrayList();
    for (int i = 0; i < actors.length; i++) {
      if (!answered[i]) {
        left.add(actors[i]);
      }
    }
    return left;
  }

  private void fill() {
    for (; inFlight < window && next < actors.length; inFlight++) {
      send(next++);
    }
  }

  private void send(int index) {
    long sentMs = client.loop().millis();
    Request request = errand.request(actors[index]);
    client
        .caller()
        .call(
            request,
            answer -> {
              if (answer instanceof Answer.Tentative
                  && request.method().kind() == ActorMethod.Kind.UPDATE) {
                return;
              }
              answered[index] = errand.done(actors[index], answer);
              pace(answered[index], sentMs);
              if (answered[index]) {
                finished.incrementAndGet();
                inFlight--;
                fill();
              } else {
                lastFailure = request.key() + ": " + answer;
                client.loop().scheduleMs(RETRY_PAUSE_MS, () -> send(index));
              }
            });
  }

  /** Widens while answers are quick, and halves once for each round of calls that was not. */
  private void pace(boolean succeeded, long sentMs) {
    long nowMs = client.loop().millis();
    if (succeeded && nowMs - sentMs < QUICK_MS) {
      window = Math.min(mostWindow, window + 1);
    } else if ((!succeeded || nowMs - sentMs > SLOW_MS) && sentMs > shrunkAtMs) {
      shrunkAtMs = nowMs;
      window = Math.max(LEAST_WINDOW, window / 2);
    }
  }
}
