package dev.tern.core.standby;

import dev.tern.core.store.LogVector;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Keeps a cold start, and all that follows it, from the holders until every other group's leader
 * has found its own holders to be of its history. A store that has gone back uses positions again,
 * and entries that wait in another group's standby would take the new ones for those that they
 * need. A group whose holders were behind cannot tell that by itself, but that other group can.
 */
final class ColdStartHold {
  private final ShippedGroup group;
  private final Supplier<LogVector> stored;
  private boolean met;

  /** {@code stored} has a position for a group only once a leader has counted a holder's word. */
  ColdStartHold(ShippedGroup group, Supplier<LogVector> stored) {
    this.group = group;
    this.stored = stored;
  }

  boolean lets(LogSpan span) {
    if (othersAreSound() || span.entries().stream().noneMatch(group.log()::isColdStart)) {
      return true;
    }
    // Until a term has begun, no entry waits for another group.
    met = group.log().vector().term() >= group.plan().term();
    return !met;
  }

  /** Whether the holders lack entries for this reason, and so through no fault of theirs. */
  boolean holds() {
    return met && !othersAreSound();
  }

  private boolean othersAreSound() {
    LogVector known = stored.get();
    return IntStream.range(0, group.plan().allGroups())
        .allMatch(it -> it == group.number() || known.position(it) > 0);
  }
}
