package dev.tern.core.shard;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The backups for whose sake a shard's actors neither send letters nor take any as delivered. A
 * letter that passed between two shards while they were being read could be in both, or in neither.
 *
 * <p>A hold is stored, so it binds later owners too. It lapses unless it is renewed, and that is
 * stored before any letter leaves, so a hold that is still there has never been broken.
 */
public final class LetterHolds {
  private static final long LEASE_MS = 30_000;

  private final Shard shard;
  private final Runnable save;

  /** When each backup's hold lapses. */
  private final Map<Long, Long> untilMs = new LinkedHashMap<>();

  LetterHolds(Shard shard, Runnable save) {
    this.shard = shard;
    this.save = save;
  }

  public boolean any() {
    return !untilMs.isEmpty();
  }

  public void begin(long backup) {
    if (!renew(backup)) {
      lease(backup);
      save.run();
    }
  }

  /** Returns false if the hold has lapsed. */
  public boolean renew(long backup) {
    return untilMs.replace(backup, nowMs() + LEASE_MS) != null;
  }

  public void end(long backup) {
    if (untilMs.remove(backup) != null) {
      save.run();
    }
  }

  List<Long> backups() {
    return List.copyOf(untilMs.keySet());
  }

  void lease(long backup) {
    untilMs.put(backup, nowMs() + LEASE_MS);
    endIfLapsed(backup);
  }

  private void endIfLapsed(long backup) {
    long leftMs = untilMs.getOrDefault(backup, nowMs()) - nowMs();
    if (leftMs > 0) {
      shard.schedule(leftMs, () -> endIfLapsed(backup));
    } else {
      end(backup);
    }
  }

  private long nowMs() {
    return shard.host().loop().millis();
  }
}
