package dev.tern.core.copy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.codec.UnmovedValues;
import dev.tern.core.state.LiveState;
import org.jspecify.annotations.Nullable;

/**
 * Whether a copy stopped following before its build dropped something. The value may have moved
 * only later, so that this build would show the prefix as a state that never was. So it may with a
 * copy that follows, but is out of touch, and still holds a dropped value.
 */
final class PrefixAge {
  private final ActorType<?> type;
  private final int dropsOfBuild;
  private int drops;

  /** That of the prefix which must not be shown, or 0. */
  private long unfitVersion;

  /** Null unless the copy was following. Its prefix is then unfit only while it is stale. */
  private @Nullable Subscription following;

  PrefixAge(ActorType<?> type, int dropsOfBuild) {
    this.type = type;
    this.dropsOfBuild = dropsOfBuild;
    this.drops = dropsOfBuild;
  }

  void restore(CopyHeader header, byte[] state, Subscription subscription) {
    if (header.restsSinceBefore(dropsOfBuild)) {
      drops = header.drops();
      if (!LiveState.hasEnded(state)) {
        unfitVersion = header.version();
      }
    } else if (dropsOfBuild != 0 && header.drops() != dropsOfBuild && mayBeUnmoved(state)) {
      drops = header.drops();
      unfitVersion = header.version();
      following = subscription;
    }
  }

  private boolean mayBeUnmoved(byte[] state) {
    try {
      return !LiveState.isDeleted(state) && UnmovedValues.mayBeIn(type.state(), state);
    } catch (Malformed _) {
      // It will not load, and its calls are refused for that.
      return false;
    }
  }

  /** Says that the copy follows, and has received this version. It may be shown only later. */
  void follows(long version) {
    if (following != null && version == unfitVersion && following.staleMs() > 0) {
      return;
    }
    drops = dropsOfBuild;
    unfitVersion = version > unfitVersion ? unfitVersion : 0;
  }

  /** For the {@link CopyHeader}. */
  int drops() {
    return drops;
  }

  /** Null if a view may rest on this confirmed version. */
  @Nullable Answer objectionTo(long version) {
    return version != 0 && version == unfitVersion && (following == null || following.staleMs() > 0)
        ? new Answer.Refused(
            Answer.Cause.REGION_UNREACHABLE,
            "this region's copy is from before a field of %s was dropped, and has yet to hear from its sequencer; try again"
                .formatted(type.name()))
        : null;
  }
}
