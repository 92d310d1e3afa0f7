package dev.tern.core.shard;

import dev.tern.core.ActorId;
import dev.tern.core.link.CommitMarkMessage;
import java.util.Collection;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Which of a shard's copies may lack a push from before this epoch. A sequencer stays active until
 * every copy has saved what it pushed. So as a shard opens, each region names its active ones, but
 * for those with which this region is in step, and the copies of all other actors are known to be
 * current.
 *
 * <p>A set of actors is a word of bits, and may seem to have more than were put in it.
 */
public final class OwedPushes {
  private final Shard shard;
  private @Nullable IntFunction<Collection<ActorId>> owedTo;
  private long owed;
  private boolean allHeard;

  OwedPushes(Shard shard) {
    this.shard = shard;
  }

  /** Call this once the sequencers in the outbox are active, with what each region may be owed. */
  public void open(IntFunction<Collection<ActorId>> owedToRegion) {
    owedTo = owedToRegion;
    add(owedFromHere(shard.host().cluster().region()));
  }

  /** The actors of which this shard may owe a region's copy a push. */
  public long owedFromHere(int region) {
    return owedTo == null ? CommitMarkMessage.ANY_ACTOR : setOf(owedTo.apply(region));
  }

  /** Takes a region's {@link #owedFromHere}, from its first answer to this epoch. */
  void add(long actors) {
    owed |= actors;
  }

  /** Whether no region owed this actor's copy anything. A sequencer may have moved to any. */
  public boolean none(ActorId actor) {
    return (actors() & bitOf(actor)) == 0;
  }

  /** Those whose copies some region may have owed a push. */
  long actors() {
    allHeard = allHeard || shard.witnesses().allAnswered();
    return allHeard ? owed : CommitMarkMessage.ANY_ACTOR;
  }

  static long setOf(Collection<ActorId> actors) {
    return actors.stream().mapToLong(OwedPushes::bitOf).reduce(0, (all, bit) -> all | bit);
  }

  static long bitOf(ActorId actor) {
    return 1L << Math.floorMod(actor.hashCode(), Long.SIZE);
  }
}
