package dev.tern.core.copy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.core.state.LiveState;
import org.jspecify.annotations.Nullable;

/**
 * Whether a copy stopped following before its build dropped something. The value may have moved
 * only later, so that this build would show the prefix as a state that never was.
 */
final class PrefixAge {
  private final ActorType<?> type;
  private final int dropsOfBuild;
  private int drops;

  /** That of the prefix which must not be shown, or 0. */
  private long unfitVersion;

  PrefixAge(ActorType<?> type, int dropsOfBuild) {
    this.type = type;
    this.dropsOfBuild = dropsOfBuild;
    this.drops = dropsOfBuild;
  }

  void restore(CopyHeader header, byte[] state) {
    if (header.restsSinceBefore(dropsOfBuild)) {
      drops = header.drops();
      if (!LiveState.hasEnded(state)) {
        unfitVersion = header.version();
      }
    }
  }

  /** Says that the copy follows, and has received this version. It may be shown only later. */
  void follows(long version) {
    drops = dropsOfBuild;
    unfitVersion = version > unfitVersion ? unfitVersion : 0;
  }

  /** For the {@link CopyHeader}. */
  int drops() {
    return drops;
  }

  /** Null if a view may rest on this confirmed version. */
  @Nullable Answer objectionTo(long version) {
    return version != 0 && version == unfitVersion
        ? new Answer.Refused(
            Answer.Cause.REGION_UNREACHABLE,
            "this region's copy is from before a field of %s was dropped, and has yet to hear from its sequencer; try again"
                .formatted(type.name()))
        : null;
  }
}
