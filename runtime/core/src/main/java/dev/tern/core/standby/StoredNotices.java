package dev.tern.core.standby;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.store.StoredNotice;
import java.util.ArrayList;
import java.util.List;

/** The {@link StoredNotice}s that wait at a {@link Shipper} for their entries to leave. */
public final class StoredNotices {
  /** The least time between two spans that leave before their turn. Each costs three syncs. */
  private static final int GAP_MS = 8;

  /** By then the sender's own gate is about to open, or the standby is late. */
  private static final int KEPT_MS = 100;

  private static final int MOST_WAITING = 1024;

  private record Waiting(StoredNotice notice, long sinceMs) {}

  private final Loop loop;
  private final Runnable ship;
  private final List<Waiting> waiting = new ArrayList<>();
  private boolean scheduled;
  private long nextAtMs = Long.MIN_VALUE;

  /** {@code ship} sends what the notices wait for, and then takes them. */
  StoredNotices(Loop loop, Runnable ship) {
    this.loop = loop;
    this.ship = ship;
  }

  /** For the standby. Returns whether one of its answers has shown that the notice is due. */
  public static boolean give(
      StoredNotice notice, int group, StandbyHeader header, Network network) {
    boolean due =
        header.role() == StandbyHeader.Role.STANDBY
            && !header.sealed()
            && header.term() == notice.term()
            && header.through().position() >= notice.position();
    if (due) {
      network.peer(notice.host()).send(new EarlyMessage.Stored(notice.ticket(), group));
    }
    return due;
  }

  boolean anyBeyond(long position) {
    return waiting.stream().anyMatch(it -> it.notice().position() > position);
  }

  void add(StoredNotice notice) {
    if (waiting.size() < MOST_WAITING) {
      waiting.add(new Waiting(notice, loop.millis()));
      shipSoon();
    }
  }

  /** Removes and returns those whose entries have left. */
  List<StoredNotice> takeThrough(long position) {
    if (waiting.isEmpty()) {
      return List.of();
    }
    List<StoredNotice> due =
        waiting.stream().map(Waiting::notice).filter(it -> it.position() <= position).toList();
    waiting.removeIf(it -> it.notice().position() <= position);
    return due;
  }

  private void shipSoon() {
    if (!scheduled) {
      scheduled = true;
      loop.scheduleMs(Math.max(nextAtMs, loop.millis()) - loop.millis(), this::shipNow);
    }
  }

  /** The leader's own disk may not have an entry yet that a majority has committed. */
  private void shipNow() {
    scheduled = false;
    waiting.removeIf(it -> loop.millis() - it.sinceMs() > KEPT_MS);
    if (!waiting.isEmpty()) {
      nextAtMs = loop.millis() + GAP_MS;
      ship.run();
    }
    if (!waiting.isEmpty()) {
      shipSoon();
    }
  }
}
