package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Spaces out the appends to a follower that is far behind. JRaft would keep ten megabytes on their
 * way to it, and all else that leaves this machine would queue behind those.
 *
 * <p>A follower is sent twice what the log grows by, and a steady flow besides, so it gains however
 * heavy the writing is. Once nothing is being committed it may be needed for a majority, and is
 * sent all that it can take. JRaft's window bounds what waits here.
 */
final class CatchUpPacer {
  private static final long BYTES_A_MS = 32 << 10;
  private static final int BYTES_A_NEW_BYTE = 2;
  private static final long STANDSTILL_MS = 50;

  private record Append(int bytes, Runnable send) {}

  private final Loop loop;
  private final Map<Address, Backlog> backlogs = new HashMap<>();
  private long grownBytes;
  private long committedAtMs;

  CatchUpPacer(Loop loop) {
    this.loop = loop;
    committedAtMs = loop.millis() - STANDSTILL_MS;
  }

  void grew(int bytes) {
    grownBytes += bytes;
  }

  void committed() {
    committedAtMs = loop.millis();
  }

  /** Sends an append now or later, but in order with the others to its follower. */
  void submit(Address to, boolean farBehind, int bytes, Runnable send) {
    Backlog backlog = backlogs.get(to);
    if (backlog != null) {
      backlog.appends.add(new Append(bytes, send));
      return;
    }
    if (farBehind && bytes > 0) {
      backlog = new Backlog(to, allowedBytes() + bytes);
      backlogs.put(to, backlog);
      loop.scheduleMs(1, backlog::release);
    }
    send.run();
  }

  /** Rises with time and with the log. */
  private long allowedBytes() {
    return loop.millis() * BYTES_A_MS + grownBytes * BYTES_A_NEW_BYTE;
  }

  private final class Backlog {
    final Queue<Append> appends = new ArrayDeque<>();
    private final Address follower;

    /** What {@link #allowedBytes} must reach before the next append leaves. */
    private long spentBytes;

    Backlog(Address follower, long spentBytes) {
      this.follower = follower;
      this.spentBytes = spentBytes;
    }

    void release() {
      long allowed = allowedBytes();
      boolean standstill = loop.millis() - committedAtMs >= STANDSTILL_MS;
      while (!appends.isEmpty() && (standstill || spentBytes <= allowed)) {
        Append next = appends.remove();
        spentBytes += next.bytes();
        next.send().run();
      }
      if (standstill || spentBytes <= allowed) {
        backlogs.remove(follower);
      } else {
        loop.scheduleMs(1, this::release);
      }
    }
  }
}
