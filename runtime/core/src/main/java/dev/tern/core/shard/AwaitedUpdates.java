package dev.tern.core.shard;

import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.state.ClientOutcomes;
import java.util.HashSet;
import java.util.Set;

/**
 * The tasks' updates whose outcomes a shard has put in their actors' headers, and whose release has
 * not come. To take one off this list releases it, with no write and no need to wake its actor.
 *
 * <p>An outcome bears the number of the list that it was put on. It counts as released only if that
 * is this very list, and it is no longer on it. So to lose the list costs room, and nothing else.
 */
public final class AwaitedUpdates {
  /** The number of no list. */
  public static final long UNLISTED = 0;

  private static final int MOST = 128;

  private record Update(ActorId actor, CallId id) {}

  private final Shard shard;
  private final Set<Update> listed = new HashSet<>(0);
  private long number = UNLISTED;
  private long hadRoomAtS;

  AwaitedUpdates(Shard shard) {
    this.shard = shard;
  }

  /** Returns the number of this list, or {@link #UNLISTED} if it is full. */
  public long add(ActorId actor, CallId id) {
    boolean full = listed.size() == MOST;
    if (full && shard.clockS() - hadRoomAtS < ClientOutcomes.KEPT_S) {
      return UNLISTED;
    }
    if (full || number == UNLISTED) {
      // What has filled a list for so long is releases that were lost.
      listed.clear();
      number = shard.nextTicket();
    }
    hadRoomAtS = shard.clockS();
    listed.add(new Update(actor, id));
    return number;
  }

  /** Returns whether the update was listed. */
  public boolean remove(ActorId actor, CallId id) {
    return listed.remove(new Update(actor, id));
  }

  public boolean wasReleased(long ofList, ActorId actor, CallId id) {
    return ofList == number && number != UNLISTED && !listed.contains(new Update(actor, id));
  }
}
