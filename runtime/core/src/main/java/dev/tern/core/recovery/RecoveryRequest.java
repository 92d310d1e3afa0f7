package dev.tern.core.recovery;

import dev.tern.core.ActorId;
import dev.tern.core.directory.Topology;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.sequencer.UpdateBatch;
import dev.tern.core.store.Cuts;
import dev.tern.core.store.StoredShard;
import dev.tern.core.trade.TradeRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's command asks of a host. Each is answered with one {@link RecoveryResponse}.
 */
public sealed interface RecoveryRequest {
  /** Asks for the topology: the latest if the directory answers, and else the host's own. */
  record Look() implements RecoveryRequest {}

  /** Asks a shard's owner which other regions have answered it lately. */
  record ListHeard(int withinMs) implements RecoveryRequest {}

  /** Tells a shard's owner, for its metrics, that a backup of its region has been written. */
  record NoteBackup() implements RecoveryRequest {}

  /** Has the directory install a topology, if its version is the next. */
  record Propose(Topology next) implements RecoveryRequest {}

  /**
   * Asks how far all that a shard has committed can be relied on.
   *
   * @param awaitsStandby whether to give the standby some seconds to take it
   */
  record CheckCommits(boolean awaitsStandby) implements RecoveryRequest {}

  /**
   * Has a shard durably refuse to serve on any host that has not heard of a topology.
   *
   * @param serving whether it is done only once the shard confirms calls
   */
  record Bind(long topologyVersion, boolean serving) implements RecoveryRequest {
    public Bind(long topologyVersion) {
      this(topologyVersion, false);
    }
  }

  /** Begins to read a shard's actors and pointers. */
  record ListHomes() implements RecoveryRequest {}

  /**
   * Binds a shard to a topology in which a restore is under way, and begins to read its sightings.
   * It ends the session of any earlier survey, and is refused once a later attempt has begun, so of
   * two rival restores only the later can install.
   *
   * @param era that of the attempt
   * @param together whether all actors go back to one moment, so that no letter or reminder that
   *     they hold can have had its turn unknown to them
   */
  record Survey(long topologyVersion, int era, boolean together) implements RecoveryRequest {}

  /**
   * Has any host of a region that awaits its id put some of a backup's rows into a shard. It may be
   * repeated, since no shard is open, and nothing else has written.
   *
   * @param backup the id of the one that the topology must name
   * @param part the rows, and an epoch that the shard's next is to lie above
   */
  record Load(long backup, StoredShard part) implements RecoveryRequest {}

  /** Asks any host whether the directory has a shard's names from every region. */
  record CheckNames() implements RecoveryRequest {}

  /** Begins to read a shard's records of trades. */
  record ListTrades() implements RecoveryRequest {}

  /**
   * Has a surveyed shard take an actor together with its parts of the trades that it has missed.
   *
   * @param handover null if the actor starts afresh
   * @param missed in the order in which the actor had them
   */
  record Redo(
      long session,
      ActorId actor,
      ShardMessage.@Nullable Handover handover,
      List<TradeRecord> missed)
      implements RecoveryRequest {}

  /** Asks for a session's next page. The first, which came with the session, is page 0. */
  record Turn(long session, int page) implements RecoveryRequest {}

  /**
   * Has a surveyed shard durably take what a restore found.
   *
   * @param parcel a handover, or a bequest of memories and pointers
   */
  record Install(long session, ShardMessage parcel) implements RecoveryRequest {}

  /**
   * Has a sequencer in a surveyed shard order some batches of a lost region's journal, unless it
   * has. An actor that the shard has no state of is created.
   *
   * @param batches consecutive, and at least one
   */
  record Order(long session, ActorId actor, int region, List<UpdateBatch> batches)
      implements RecoveryRequest {}

  /** Has any host take a step of a cut in its region's store. */
  record StepCut(long cut, Cuts.Step step) implements RecoveryRequest {}

  /** Has any host read a page of a shard as it was at a cut, from a key on. */
  record ReadCut(long cut, byte[] from) implements RecoveryRequest {}
}
