package dev.tern.core.shard;

import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Peer;
import dev.tern.core.store.Store;
import java.util.List;

/** Carries the commit marks of a host's shards to and from their witnesses. */
public interface MarkExchange {
  /** The witnesses of a shard that is opening. Its cold start is as in {@link Store.Fence}. */
  ShardWitnesses witnessesOf(Shard shard, long coldStart);

  /** Answers down the connection, since a region that has gone back may be at unknown hosts. */
  void receive(Peer from, int region, ShardMessage.AboutMarks message);

  /** As {@link WitnessWait#begin}, for Tern's own store. */
  WitnessWait tellStored(int group, List<Shard> shards, long[] written, int[] stale);

  /** Lets go of a shard that has been closed. */
  void remove(Shard shard);
}
