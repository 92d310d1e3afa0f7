package dev.tern.core.sequencer;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.shard.HostStats;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StopCause;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a sequencer has learned from the runs that were stopped, until the verdicts are saved. A
 * stop takes back all that is unsaved, and this is why the next try gets further.
 */
final class SuspectUpdates {
  private final Shard shard;
  private final ActorId id;

  /** By region and position, the verdicts on updates that are not to be run again. */
  private final Map<Integer, Map<Long, Answer>> verdicts = new HashMap<>(0);

  /** By region, the position of an update that was stopped before it had had its full time. */
  private final Map<Integer, Long> retrials = new HashMap<>(0);

  /** How many stops since the last save had no culprit, and whether one was in saving. */
  private int unexplained;

  private boolean savingStopped;

  SuspectUpdates(Shard shard, ActorId id) {
    this.shard = shard;
    this.id = id;
  }

  /**
   * Notes a stop, and returns how long to pause.
   *
   * @param in the ruling that was under way, if one was
   */
  long stopped(StopCause stop, @Nullable BatchExecution in) {
    boolean saving = stop.during() == StopCause.During.SAVING;
    RecordedUpdate culprit =
        stop.during() == StopCause.During.METHOD || (saving && savingStopped)
            ? stop.update()
            : null;
    if (culprit != null && in != null && stop.error().cutShort()) {
      retrials.put(in.from.region, in.latestPosition());
    } else if (culprit != null && in != null) {
      verdicts
          .computeIfAbsent(in.from.region, _ -> new HashMap<>())
          .put(in.latestPosition(), stop.verdict());
      // It is held against nobody, for it ran well on the state that its caller was shown.
      shard.host().stats().add(HostStats.Event.RUN_CONVICTED);
    } else if (stop.during() != StopCause.During.DECODING) {
      unexplained++;
      savingStopped |= saving;
    }
    shard.stoppedRuns().pause(id, false, culprit != null);
    return Math.max(shard.host().sequencerStops().join(), shard.stoppedRuns().pauseMs(id, false));
  }

  /** Whether to save after each update. One stop may be chance, so it takes two. */
  boolean careful() {
    return unexplained > 1;
  }

  boolean any() {
    return !verdicts.isEmpty() || !retrials.isEmpty() || careful();
  }

  /** Whether a region's next batch may well be stopped, so that all before it should be saved. */
  boolean includeNext(CopyProgress from) {
    long last = from.inbox.element().last();
    return careful()
        || retries(from)
        || (any() && of(from).keySet().stream().anyMatch(at -> at <= last));
  }

  /** Whether a region's next batch must be given its full time. */
  boolean retries(CopyProgress from) {
    return retrials.get(from.region) instanceof Long at && at <= from.inbox.element().last();
  }

  Map<Long, Answer> of(CopyProgress from) {
    return verdicts.isEmpty() ? Map.of() : Map.copyOf(verdicts.getOrDefault(from.region, Map.of()));
  }

  /** Says that all of a region's verdicts so far are saved. */
  void saved(CopyProgress from) {
    unexplained = 0;
    savingStopped = false;
    retrials.computeIfPresent(from.region, (_, at) -> at <= from.position ? null : at);
    verdicts.computeIfPresent(
        from.region,
        (_, own) -> {
          own.keySet().removeIf(at -> at <= from.position);
          return own.isEmpty() ? null : own;
        });
  }
}
