package dev.tern.core.caller;

import dev.tern.core.call.CallMessage.Change;
import dev.tern.core.call.WatchCursor;
import dev.tern.core.port.Loop;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One listener of a {@link SharedWatch}, and what it has been given. */
final class WatchListener implements OpenWatch {
  final SharedWatch shared;
  final String caller;
  final Consumer<Change> tell;
  WatchCursor seen;

  /** The {@linkplain SharedWatch#ageMs age} of the shared watch when it joined. */
  final long joinedMs;

  /** How far the actor's history is known to go on from {@link #seen}, if that was checked. */
  @Nullable WatchCursor checkedTo;

  /** If not, it counts as alive for as long as it listens. */
  boolean showsLife;

  /** For how long it wants no value after each. */
  long restMs;

  Loop.@Nullable Timer restEnd;

  WatchListener(SharedWatch shared, String caller, WatchCursor seen, Consumer<Change> tell) {
    this.shared = shared;
    this.caller = caller;
    this.seen = seen;
    this.tell = tell;
    this.joinedMs = shared.ageMs();
  }

  @Override
  public void run() {
    shared.remove(this);
  }

  @Override
  public void wasAliveAt(long atMs) {
    shared.noteLife(this, atMs);
  }

  @Override
  public void restBetweenValues(long restMs) {
    this.restMs = restMs;
  }

  /** Whether what it has seen may have been taken back, if the host has come to this mark. */
  boolean isDoubtfulAt(WatchCursor mark) {
    boolean ahead = mark.version() < seen.version();
    return checkedTo == null
        ? ahead || mark.mayHaveLeaptFrom(seen)
        : (ahead && mark.mayFollowRewindSince(checkedTo)) || mark.mayHaveLeaptFrom(checkedTo);
  }

  /** Returns whether the listener now shows this value. */
  boolean offer(Change change) {
    if (change.mark().follows(seen)) {
      seen = change.mark();
      checkedTo = null;
      if (restMs > 0) {
        shared.rest(this);
      }
      tell.accept(change);
    }
    return seen.digest() == change.mark().digest();
  }
}
