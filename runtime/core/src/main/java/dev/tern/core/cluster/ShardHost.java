package dev.tern.core.cluster;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.port.Peer;
import dev.tern.core.schema.Schema;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/** The shards of one host, as membership directs them. */
public interface ShardHost {
  /** A {@link #newsHeldMs} that has no known bound. */
  int ANY_TIME = Integer.MAX_VALUE;

  /**
   * Takes the shard and keeps it, fencing again if need be. Called again, harmlessly, with each
   * later assignment that leaves the shard here. Only called once the region's id is known.
   *
   * @param ownedSince another host may have fenced the shard under any earlier assignment, so an
   *     epoch that was taken under one of those must be given up for a new one
   */
  void acquire(int shard, long assignment, long ownedSince);

  /**
   * Says that the shard is assigned here but its last owner is still letting go, so that calls for
   * it wait a moment instead of being refused.
   */
  void expect(int shard);

  /**
   * Stops taking calls, and runs {@code released} once all that was accepted is committed or lost.
   */
  void release(int shard, Runnable released);

  /** Whether the shard is fenced and takes calls. */
  boolean serves(int shard);

  /** A running count of the work done for the shard, in calls or their like. */
  long work(int shard);

  /** While the region is leaving: whether the shard is sealed and its heir has all that it held. */
  boolean emptied(int shard);

  /** What has long kept the shard from being emptied, in words for an operator; or nothing. */
  default String obstacle(int shard) {
    return "";
  }

  /** What its build stores. It is given no shard until the cluster has admitted that. */
  default Schema schema() {
    return Schema.EMPTY;
  }

  /** The types of that build. */
  default Collection<ActorType<?>> types() {
    return List.of();
  }

  /** Makes a call that has one answer, which it can before it has any shard. */
  default void call(Request request, Consumer<Answer> then) {
    throw new UnsupportedOperationException("a host without types has nothing to call");
  }

  /** For how long its region is known to have served without a break, or 0. */
  default int servedMs() {
    return 0;
  }

  /** Gives it the {@link #servedMs} of another host of its region. */
  default void neighbourServed(int servedMs) {}

  /** How quickly it can take on more shards. */
  default Headroom headroom() {
    return Headroom.AMPLE;
  }

  /** A running count of the actors that were evicted because its memory was full. */
  default long evictionsForRoom() {
    return 0;
  }

  /** For how long its store or standby may have kept confirmed news from the other regions. */
  default int newsHeldMs() {
    return 0;
  }

  /** The same of news that waits for the link to one host, where pings overtake it. */
  default int newsHeldMs(int region, Peer host) {
    return 0;
  }

  /** Whether this host's commits have stopped going through. */
  boolean stalled();
}
