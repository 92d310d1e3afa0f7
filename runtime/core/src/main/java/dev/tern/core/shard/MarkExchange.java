package dev.tern.core.shard;

import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Result;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.function.Consumer;

/** Carries the commit marks of a host's shards to and from their witnesses. */
public interface MarkExchange {
  /** The witnesses of a shard that is opening. Its cold start is as in {@link Store.Fence}. */
  ShardWitnesses witnessesOf(Shard shard, long coldStart);

  /** Answers down the connection, since a region that has gone back may be at unknown hosts. */
  void receive(Peer from, int region, ShardMessage.AboutMarks message);

  /** As {@link Store#fence}, once the store has what witnesses hold of an epoch that has ended. */
  void fence(int shard, long assignment, Consumer<Result<Store.Fence>> done);

  /**
   * Gives a witness the batches of a commit that is leaving, so that it need not be told of them
   * afterwards. Returns the ticket for {@link #tellStored}.
   */
  long tellLeaving(int group, Commit commit);

  /** As {@link WitnessWait#begin}, for Tern's own store. */
  WitnessWait tellStored(int group, List<Shard> shards, long[] written, int[] stale, long ticket);

  /** Lets go of a shard that has been closed. */
  void remove(Shard shard);
}
