package dev.tern.core.link;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.directory.ClaimPosition;
import dev.tern.core.directory.Location;
import dev.tern.core.store.Store;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The body of an {@link ShardEnvelope}. */
public sealed interface ShardMessage {
  /**
   * Whether it only asks, or promises nothing, so that it need not wait for the sender's standby.
   * Every other kind does.
   */
  default boolean restsOnNothing() {
    return this instanceof Glance
        || this instanceof AskKeys
        || this instanceof Locate
        || this instanceof Received
        || this instanceof AtWork
        || this instanceof Unused
        || this instanceof LastClaim
        || this instanceof Results;
  }

  /** A message about one actor. */
  sealed interface AboutActor extends ShardMessage {
    ActorId actor();
  }

  /**
   * A message from a copy to its sequencer. A region that lacks the sequencer answers {@link
   * Moved}.
   */
  sealed interface ToSequencer extends AboutActor {}

  /** A message from a sequencer to a copy. */
  sealed interface ToCopy extends AboutActor {}

  /** A call on its way to the region where the sender believes its actor to be. */
  record Forward(CallMessage.Call call, Location believed) implements ShardMessage {}

  /** The answer to a {@link Forward}. */
  record Returned(long ticket, Answer answer) implements ShardMessage {}

  /** Says that a {@link Forward} was not run, and where to try instead. */
  record Redirect(long ticket, Location location) implements ShardMessage {}

  /** Asks a region to repeat an update that a task made there before its actor moved. */
  record Relay(long ticket, CallMessage.Call call) implements ShardMessage {}

  /** One of the answers to a {@link Relay}, with its receipt if it is tentative. */
  record Relayed(long ticket, Answer answer, @Nullable UpdateReceipt receipt)
      implements ShardMessage {}

  /**
   * Says that a task has logged the outcome of an update, which need be {@linkplain CallId#awaited
   * awaited} no longer. Not acknowledged.
   *
   * @param atCopy whether the receiving region's copy has the outcome, and not the actor's home
   * @param hopsLeft how many more pointers it may follow
   * @param updatedBy the task's actor, if that is another and the update was confirmed
   */
  record Release(
      ActorId actor, CallId id, boolean atCopy, int hopsLeft, @Nullable ActorId updatedBy)
      implements AboutActor {
    public Release forwarded() {
      return new Release(actor, id, atCopy, hopsLeft - 1, updatedBy);
    }
  }

  /** What passes between a topic and the one in its actor's region, or a roll call of many. */
  record Watching(ActorId actor, CallMessage message) implements AboutActor {}

  /** A message about any number of shards' marks, whichever one its envelope names. */
  sealed interface AboutMarks extends ShardMessage {}

  record Marks(List<CommitMarkMessage> notes) implements AboutMarks {}

  /**
   * Gives a witness in the sender's region what a commit waits for.
   *
   * @param marks of batches that the store has, each after the number of its shard
   * @param needs the vector that the commit bears, if there are batches
   * @param batches that the store may not have yet
   */
  record HoldMarks(long ticket, byte[] marks, byte[] needs, byte[] batches) implements AboutMarks {}

  /**
   * The answer to {@link HoldMarks}.
   *
   * @param all false if it could not give a store every batch, for want of room or of an earlier
   *     one
   */
  record MarksHeld(long ticket, boolean all) implements AboutMarks {}

  /**
   * Asks a witness, after a cold start, for the batches that it holds of some shards.
   *
   * @param witness the sender's number for the receiver
   */
  record AskBatches(long ticket, int witness, List<Integer> shards) implements AboutMarks {}

  /**
   * The answer to {@link AskBatches}.
   *
   * @param batches for each shard that has any, the vector of the last, and then a list of them
   */
  record Batches(long ticket, int witness, byte[] batches) implements AboutMarks {}

  /** Tells a witness that the store has all the batches of these {@link HoldMarks}. */
  record BatchesStored(List<Long> tickets) implements AboutMarks {}

  /**
   * Tells a shard's owner of an earlier epoch's last batch, for which the witness had vouched. It
   * never heard whether that was stored.
   */
  record BatchInDoubt(int shard, CommitMark mark) implements AboutMarks {}

  /** Stops of letters, from one region's keeper of bans to another's. Not acknowledged. */
  record Offences(byte[] packed) implements ShardMessage {}

  /**
   * Asks where an actor is, while the directory cannot say. A region with a record of it answers
   * {@link Moved}, and any other does nothing.
   */
  record Locate(ActorId actor) implements AboutActor {}

  /** A hint of where an actor is. */
  record Moved(ActorId actor, Location location) implements AboutActor {}

  /**
   * Asks for an actor, if it is still at this generation. A late repeat therefore moves nothing.
   */
  record Pull(ActorId actor, long generation) implements AboutActor {}

  /**
   * An actor that its owner has durably given up.
   *
   * @param clockS the sender's shard clock, on which the header's expiry times are stated
   * @param verdicts a sequencer's pages that their regions have not yet taken
   * @param memories the last page of the actor's named outcomes; earlier ones went as a {@link
   *     Bequest}
   */
  record Handover(
      ActorId actor,
      long clockS,
      byte[] header,
      byte[] state,
      List<byte[]> verdicts,
      List<Store.Entry> memories)
      implements AboutActor {}

  /** Says that the handover of this generation is durable at its destination. */
  record Taken(ActorId actor, long generation) implements AboutActor {}

  /**
   * Tells an heir that a sealed shard does not have this actor, and will never create it.
   *
   * @param believed the shard's own hint, which the heir's answer must be able to replace
   */
  record Unborn(ActorId actor, Location believed) implements AboutActor {}

  /** Named outcomes and pointers for the receiver to keep. */
  record Bequest(long ticket, List<Store.Entry> memories, List<Moved> pointers)
      implements ShardMessage {}

  /** Says that a {@link Bequest} is durable, and what the receiving shard's clock read before. */
  record Bequeathed(long ticket, long clockS) implements ShardMessage {}

  /** Asks an heir for the memories that a region left to it, from a key on. */
  record FetchEstate(long ticket, int region, byte[] from) implements ShardMessage {}

  /**
   * The answer to a {@link FetchEstate}.
   *
   * @param next the key to ask from next, or empty if this page is the last
   */
  record EstatePage(long ticket, List<Store.Entry> memories, byte[] next) implements ShardMessage {}

  /** Asks a shard to say when every update that is now in its copies' journals has its verdict. */
  record AwaitJournals(long ticket) implements ShardMessage {}

  /**
   * The answer to an {@link AwaitJournals}. Its times are on the sender's clock, as of the
   * question.
   *
   * @param lostThroughS no later receipt is of an update that was lost with its host
   * @param writtenOffS only a later receipt may still lead to a withdrawal
   */
  record JournalsResolved(long ticket, long lostThroughS, long writtenOffS)
      implements ShardMessage {}

  /**
   * Asks for all that follows the version held, now and from now on.
   *
   * @param subscription rises each time that a region's copy starts to follow anew
   */
  record Subscribe(ActorId actor, long subscription, long version) implements ToSequencer {}

  /** A journaled batch of a region's updates. An empty one asks what has been {@link Received}. */
  record Submit(ActorId actor, long subscription, int round, byte[] batch) implements ToSequencer {}

  /**
   * Says what a copy has durably taken: a version, and its region's verdicts up to a position.
   *
   * @param following false to end the subscription
   * @param watched unless the copy is, one push of news at a time will do
   */
  record Cached(
      ActorId actor,
      long subscription,
      long version,
      long position,
      boolean following,
      boolean watched)
      implements ToSequencer {}

  /**
   * Asks whichever region has the sequencer for its confirmed state. One that has no update of the
   * actor says that it is {@link Unused}.
   *
   * @param subscription under which the asker's region follows from then on, unless it already does
   * @param version that the asker has, or {@link Step#NO_BASE}
   * @param epoch of the asker's shard
   * @param sentMs by the clock of that epoch's host
   */
  record Glance(ActorId actor, long subscription, long version, long epoch, long sentMs)
      implements AboutActor {}

  /**
   * The answer to a {@link Glance}.
   *
   * @param position of the last of the receiving region's updates that {@code version} reflects
   * @param state null if the asker has it
   * @param epoch the glance's
   * @param askedMs the glance's {@code sentMs}
   * @param keys as in a {@link Push}
   */
  record Glimpse(
      ActorId actor,
      Location sequencer,
      long version,
      long position,
      byte @Nullable [] state,
      long epoch,
      long askedMs,
      KeyNews keys)
      implements AboutActor {}

  /**
   * Asks a sequencer, wherever it is, for the chosen keys of some versions.
   *
   * @param from the {@code next} of the answer before, or empty
   * @param only null, or the one key that is wanted
   */
  record AskKeys(
      ActorId actor,
      int era,
      long ticket,
      long afterVersion,
      long throughVersion,
      byte[] from,
      @Nullable CallId only)
      implements AboutActor {}

  /** A part of the answer to {@link AskKeys}. {@code next} is null in the last. */
  record EarlierKeys(
      ActorId actor, int era, long ticket, List<ConfirmedKey> keys, byte @Nullable [] next)
      implements AboutActor {}

  /** Answers a {@link Glance}: no update of the actor has been confirmed in this region. */
  record Unused(ActorId actor) implements AboutActor {}

  /**
   * Answers a {@link Glance} without the store: the shard has created no actor on a later claim
   * than this. So a replica of the directory that has come so far knows all of its names.
   */
  record LastClaim(ActorId actor, ClaimPosition position) implements AboutActor {}

  /** A message of a {@link HostLink} itself, whichever shard its envelope names. */
  sealed interface AboutLink extends ShardMessage {}

  /** Follows what a link has sent. The receiving host answers at once. */
  record LinkProbe(int link, LinkWindow.Mark mark) implements AboutLink {}

  /**
   * Says that nothing which was sent before a {@link LinkProbe} is still on its way.
   *
   * @param roomBytes what the host's sequencers can take now, of backlogs
   */
  record LinkEcho(int link, LinkWindow.Mark mark, long roomBytes) implements AboutLink {}

  /** Some bytes of an encoded {@link ShardEnvelope}. */
  record Piece(long message, int offset, boolean last, byte[] bytes) implements AboutLink {}

  /** One step along an actor's confirmed order: a delta, or a snapshot if it has no base. */
  record Step(long baseVersion, byte[] bytes) {
    public static final long NO_BASE = -1;
  }

  /** Confirmed pages of verdicts that are too many for one message. Their {@link Push} follows. */
  record Ahead(ActorId actor, List<byte[]> verdicts) implements ToCopy {}

  /**
   * Says only that verdicts are to come, since the sequencer is at work and its store answers. It
   * tells no order, so it waits for no standby.
   *
   * @param storeLagMs how long the sequencer's commits take at present, if the gap comes of that
   */
  record AtWork(ActorId actor, long storeLagMs) implements ToCopy {}

  /**
   * A page of verdicts that may yet be taken back, for the copy to store and tell nobody. If they
   * are confirmed, a push brings them without their results, in a page that names this one.
   */
  record Results(ActorId actor, int sender, long ticket, byte[] page) implements ToCopy {}

  /** Says what has become of some {@link Results}. */
  record ResultsStored(ActorId actor, long ticket, Fate fate) implements ToSequencer {
    /** Ordinals are on the wire. */
    public enum Fate {
      /** They are durable until their updates have their verdicts, in a promotion too. */
      SAFE,
      DECLINED,
      /** The store is done with them, and {@link #SAFE} waits for its standby. */
      WRITTEN
    }

    @Override
    public boolean restsOnNothing() {
      return fate != Fate.SAFE;
    }
  }

  /**
   * Answers a {@link Submit} that was not taken, with how much of the region's journal has reached
   * the sequencer's memory. It promises nothing.
   *
   * @param round the submission's
   * @param storeLagMs how long the sequencer's commits take at present
   */
  record Received(ActorId actor, int round, long position, Reason reason, long storeLagMs)
      implements ToCopy {
    /** Why the batch was not taken. */
    public enum Reason {
      KNOWN,
      BEHIND_A_GAP,
      NO_ROOM
    }
  }

  /**
   * Confirmed news for one copy.
   *
   * @param checksum of the state at {@code version}
   * @param position of the last of the receiving region's updates that {@code version} reflects
   * @param heavy whether the news is so much that the copy may take its time to save it
   * @param storeLagMs how long the sequencer's commits take at present
   * @param keys those in {@code version} that the region may not know of
   */
  record Push(
      ActorId actor,
      Location sequencer,
      long subscription,
      long version,
      int checksum,
      List<Step> steps,
      long position,
      List<byte[]> verdicts,
      boolean heavy,
      long storeLagMs,
      KeyNews keys)
      implements ToCopy {
    /** The same news by other means. It is heavy if this one is, too. */
    public Push with(List<Step> by, List<byte[]> pages, KeyNews newKeys, boolean isHeavy) {
      return new Push(
          actor,
          sequencer,
          subscription,
          version,
          checksum,
          by,
          position,
          pages,
          heavy || isHeavy,
          storeLagMs,
          newKeys);
    }

    public static int checksum(byte[] state) {
      CRC32C checksum = new CRC32C();
      checksum.update(state);
      return (int) checksum.getValue();
    }
  }
}
