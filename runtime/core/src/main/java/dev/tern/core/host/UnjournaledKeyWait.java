package dev.tern.core.host;

import dev.tern.core.call.StreamPosition;
import dev.tern.core.shard.CallAttempt;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.UnjournaledKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Holds a new epoch's first keyed updates, while other hosts say which {@link UnjournaledKeys} the
 * earlier epochs left.
 */
final class UnjournaledKeyWait {
  private static final int LOOK_AGAIN_MS = 50;

  private final Shard shard;
  private final Consumer<CallAttempt> resume;
  private final long openedAtMs;
  private final List<CallAttempt> held = new ArrayList<>(0);
  private final Set<Long> heldStreams = new HashSet<>(0);
  private boolean asking;
  private boolean known;

  UnjournaledKeyWait(Shard shard, Consumer<CallAttempt> resume) {
    this.shard = shard;
    this.resume = resume;
    this.openedAtMs = shard.host().loop().millis();
    this.known = shard.epoch() == 1;
  }

  /** Whether a copy may have a call or a run now. If not, it is resumed shortly. */
  boolean admits(CallAttempt attempt) {
    if (known || !anyMustWait(attempt)) {
      return true;
    }
    held.add(attempt);
    for (CallAttempt it = attempt; it != null; it = it.follower()) {
      if (it.call().position() instanceof StreamPosition position) {
        heldStreams.add(position.stream());
      }
    }
    if (!asking) {
      asking = true;
      ask();
    }
    return false;
  }

  private boolean anyMustWait(CallAttempt first) {
    for (CallAttempt it = first; it != null; it = it.follower()) {
      if (needsNotes(it) || wouldOvertake(it)) {
        return true;
      }
    }
    return false;
  }

  private boolean needsNotes(CallAttempt attempt) {
    return UnjournaledKeys.concern(attempt.call())
        && shard.host().loop().millis() - openedAtMs <= UnjournaledKeys.KEPT_MS;
  }

  private boolean wouldOvertake(CallAttempt attempt) {
    return !heldStreams.isEmpty()
        && attempt.call().position() instanceof StreamPosition position
        && heldStreams.contains(position.stream());
  }

  /** The last owner may add to them until its lease is over. */
  private void ask() {
    if (shard.host().cluster().rivalled(shard.number())) {
      held.removeIf(CallAttempt::answered);
      shard.schedule(LOOK_AGAIN_MS, this::ask);
    } else {
      shard
          .host()
          .unjournaledKeys()
          .collect(shard.number(), () -> !shard.closed(), () -> shard.run(this::release));
    }
  }

  private void release() {
    known = true;
    held.stream().filter(it -> !it.answered()).forEach(resume);
    held.clear();
    heldStreams.clear();
  }
}
