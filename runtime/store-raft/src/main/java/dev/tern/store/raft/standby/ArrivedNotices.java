package dev.tern.store.raft.standby;

import dev.tern.core.port.Network;
import dev.tern.core.standby.StandbyHeader;
import dev.tern.core.standby.StoredNotices;
import dev.tern.core.store.StoredNotice;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives the notices for one group of a guest store, by what that has answered to the spans. What it
 * held unsealed at any time is in every promotion's cut, so no notice needs an entry of its own.
 */
final class ArrivedNotices {
  /** By then the sender's own gate is about to open. */
  private static final int KEPT_MS = 250;

  private static final int MOST_WAITING = 1024;

  private record Waiting(StoredNotice notice, long sinceMs) {}

  private final int group;
  private final Network network;
  private final List<Waiting> waiting = new ArrayList<>();
  private StandbyHeader last = StandbyHeader.EMPTY;
  private long usedAtMs;

  ArrivedNotices(int group, Network network) {
    this.group = group;
    this.network = network;
  }

  void add(List<StoredNotice> notices, long nowMs) {
    if (waiting.size() < MOST_WAITING) {
      notices.forEach(it -> waiting.add(new Waiting(it, nowMs)));
    }
    answered(last, nowMs);
  }

  /** Takes the answer to a request that the group has logged. */
  void answered(StandbyHeader header, long nowMs) {
    last = header;
    usedAtMs = nowMs;
    waiting.removeIf(
        it ->
            nowMs - it.sinceMs() > KEPT_MS
                || StoredNotices.give(it.notice(), group, header, network));
  }

  long usedAtMs() {
    return usedAtMs;
  }
}
