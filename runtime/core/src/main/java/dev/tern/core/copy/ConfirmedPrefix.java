package dev.tern.core.copy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Step;
import dev.tern.core.shard.HostContext;
import dev.tern.core.state.Delta;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.StoredState;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** As much of an actor's confirmed order as a copy has been told of, as one state. */
final class ConfirmedPrefix {
  private static final Logger LOG = LoggerFactory.getLogger(ConfirmedPrefix.class);
  private static final int CHEAP_SEARCH_BYTES = 64 << 10;

  private final ActorType<?> type;
  private final ActorId id;
  private final HostContext host;
  private long version;
  private byte[] state = StoredState.NO_BYTES;

  /** The steps taken since the last save: how many bytes they had, and the delta if it was one. */
  private long changedBytes;

  private byte @Nullable [] onlyDelta = StoredState.NO_BYTES;
  private @Nullable LiveState live;

  ConfirmedPrefix(ActorType<?> type, ActorId id, HostContext host) {
    this.type = type;
    this.id = id;
    this.host = host;
  }

  void restore(long savedVersion, byte[] savedState) {
    version = savedVersion;
    state = savedState;
    live = null;
  }

  void forget() {
    restore(0, StoredState.NO_BYTES);
    onlyDelta = null;
  }

  /** Takes a state that is not saved. No later delta can then pass for the whole change. */
  void replace(long newVersion, byte[] newState) {
    restore(newVersion, newState);
    onlyDelta = null;
    changedBytes += newState.length + 1;
  }

  long version() {
    return version;
  }

  byte[] state() {
    return state;
  }

  /** Whether so much has changed since the last save that the next is likely to be a snapshot. */
  boolean replaced() {
    return changedBytes > state.length;
  }

  /** The instance that queries share. */
  LiveState live() {
    if (live == null || live.stop() != null) {
      live = instantiate();
    }
    return live;
  }

  /** A new instance, for updates to be applied to. */
  LiveState instantiate() {
    return host.instantiate(type, id, state, version);
  }

  /** Whether a push carries on from here without a gap. */
  boolean leadsTo(Push push) {
    return push.version() == version || !stepsOf(push).isEmpty();
  }

  /** Takes a push's steps. If its checksum then differs, stays as it was and returns false. */
  boolean advance(Push push) {
    Check.that(push.version() >= version, "the confirmed prefix of a copy grew shorter");
    List<Step> steps = stepsOf(push);
    byte[] next = state;
    for (Step step : steps) {
      next =
          step.baseVersion() == Step.NO_BASE
              ? step.bytes()
              : Delta.apply(next, new Input(step.bytes()));
    }
    if (Push.checksum(next) != push.checksum()) {
      LOG.error(
          "the copy of {} '{}' differs from its sequencer at version {}; reloading it",
          type.name(),
          id.key(),
          push.version());
      return false;
    }
    if (!steps.isEmpty()) {
      boolean oneDelta = steps.size() == 1 && steps.getFirst().baseVersion() == version;
      onlyDelta = oneDelta && changedBytes == 0 ? steps.getFirst().bytes() : null;
      for (Step step : steps) {
        changedBytes += step.bytes().length + 1;
      }
      state = next;
      version = push.version();
      live = null;
    }
    return true;
  }

  /**
   * The change from the saved state, which the caller must now save, as {@link StoredState#change}
   * gives it. Several steps may together have changed little, but a long search is not made in
   * vain.
   */
  byte @Nullable [] takeChange(byte[] saved) {
    boolean worthSearching = changedBytes <= Math.max(state.length / 4, CHEAP_SEARCH_BYTES);
    byte[] change =
        onlyDelta == null && worthSearching ? StoredState.change(saved, state) : onlyDelta;
    onlyDelta = StoredState.NO_BYTES;
    changedBytes = 0;
    return change;
  }

  private List<Step> stepsOf(Push push) {
    List<Step> steps = push.steps();
    for (int first = 0; first < steps.size(); first++) {
      long base = steps.get(first).baseVersion();
      if (base == version || base == Step.NO_BASE) {
        return steps.subList(first, steps.size());
      }
    }
    return List.of();
  }
}
