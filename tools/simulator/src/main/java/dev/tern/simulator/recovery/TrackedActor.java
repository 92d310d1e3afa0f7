package dev.tern.simulator.recovery;

import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One probe, with all that clients heard of it and the losses that may have taken it back in time.
 * Those divide its history into <em>lives</em>, numbered from 0.
 */
final class TrackedActor {
  /** How an answer came to show a log. */
  enum Source {
    /** The first answer to an update. It holds all that was confirmed before it was sent. */
    UPDATE,
    /** The answer to an update that had been sent before, which may be its first outcome. */
    REPEAT,
    /** The same of a task, whose log lies with another actor. */
    TASK_REPEAT,
    LATEST_READ,
    /** A copy's confirmed view, which may lag. */
    CACHED_READ;

    boolean repeat() {
      return this == REPEAT || this == TASK_REPEAT;
    }

    boolean upToDate() {
      return this == UPDATE || this == LATEST_READ;
    }
  }

  /**
   * A confirmed answer.
   *
   * @param tag of the update, or 0 for a read
   */
  record ShownLog(
      Source source, long tag, String region, long sentMs, long heardMs, List<Long> log) {}

  /** The end of a region that may have had the actor. */
  static final class Rollback {
    final long struckMs;
    long restoredMs = Long.MAX_VALUE;

    /** When the latest backup began that holds the actor and went into every attempt, or -1. */
    long savedMs = -1;

    Rollback(long struckMs) {
      this.struckMs = struckMs;
    }
  }

  final String key;
  final boolean multi;
  final List<ShownLog> shown = new ArrayList<>();
  final List<Rollback> rollbacks = new ArrayList<>();
  final Set<Long> rejected = new HashSet<>();

  /** The tags that clients sent inside a region after it had been cut off for good. */
  final Set<Long> sentInLostRegion = new HashSet<>();

  /** The calls that a region confirmed, though it could be replaced before they were sent. */
  final List<String> confirmedWhenFenced = new ArrayList<>();

  TrackedActor(String key, boolean multi) {
    this.key = key;
    this.multi = multi;
  }

  ActorId id() {
    return ActorId.of((multi ? MultiProbeType.INSTANCE : SingleProbeType.INSTANCE).id(), key);
  }

  Request append(long tag) {
    return multi
        ? MultiProbeRef.Requests.append(key, tag, 0)
        : SingleProbeRef.Requests.append(key, tag, 0);
  }

  Request look() {
    return multi ? MultiProbeRef.Requests.look(key) : SingleProbeRef.Requests.look(key);
  }

  int lifeAt(long ms) {
    return (int) rollbacks.stream().filter(it -> it.struckMs <= ms).count();
  }

  /**
   * The life that an answer belongs to, or -1 if it could be either of two. What a copy or a task
   * answers by itself belongs to the earlier life until the restore has told it.
   */
  int lifeOf(ShownLog answer) {
    long earliest =
        (multi && !answer.source().upToDate()) || answer.source() == Source.TASK_REPEAT
            ? rollbacks.stream().filter(it -> it.restoredMs < answer.sentMs()).count()
            : lifeAt(answer.sentMs() - 1);
    return earliest == lifeAt(answer.heardMs()) ? (int) earliest : -1;
  }

  @Override
  public String toString() {
    return (multi ? "MultiProbe '" : "SingleProbe '") + key + "'";
  }
}
