package dev.tern.core.activation;

import dev.tern.core.port.Loop;
import dev.tern.core.shard.Shelf;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Paces one host's preloading: one page at a time, and a pause after each that is a multiple of the
 * time it took, so that a busy loop or a slow store gets less of it. No call ever waits for a page.
 */
public final class Preloader {
  private static final int PAUSE_FOR_EACH_MS = 2;
  private static final int LEAST_PAUSE_MS = 2;

  /** A page whose shard is lost is never reported. */
  private static final int PATIENCE_MS = 250;

  private final Loop loop;
  private final Shelf shelf;
  private final ArrayDeque<Preload> waiting = new ArrayDeque<>();
  private Loop.@Nullable Timer timer;

  public Preloader(Loop loop, Shelf shelf) {
    this.loop = loop;
    this.shelf = shelf;
  }

  /** Actors that nobody has asked for must never push out those that somebody has. */
  boolean hasRoom() {
    return shelf.usedBytes() < shelf.limitBytes() / 8 * 7;
  }

  void add(Preload preload) {
    waiting.add(preload);
    if (timer == null) {
      nextAfter(LEAST_PAUSE_MS);
    }
  }

  private void nextAfter(long delayMs) {
    if (timer != null) {
      timer.cancel();
    }
    timer = loop.scheduleMs(delayMs, this::next);
  }

  private void next() {
    timer = null;
    waiting.removeIf(Preload::cancelled);
    if (waiting.poll() instanceof Preload preload) {
      long beganMs = loop.millis();
      nextAfter(PATIENCE_MS);
      preload.readPage(
          () ->
              nextAfter(
                  Math.clamp(
                      PAUSE_FOR_EACH_MS * (loop.millis() - beganMs), LEAST_PAUSE_MS, PATIENCE_MS)));
    }
  }
}
