package dev.tern.core.shard;

import dev.tern.api.spi.Answer;
import dev.tern.core.link.CommitMark;
import dev.tern.core.link.CommitStamp;
import dev.tern.core.store.Store;

/** What a shard asks of those who would notice if its store had gone back in time. */
public interface ShardWitnesses {
  Answer UNTRUSTED =
      new Answer.Refused(
          Answer.Cause.REGION_UNREACHABLE,
          "this region has restarted, or its nodes have lost touch, and confirms nothing until it has heard from the others; see 'tern status'");

  /** Takes an entry that the shard found as it opened, and returns false if it is no mark. */
  boolean restore(Store.Entry entry);

  /**
   * The other regions' marks. One that leaves passes them on with the actors that it was handed.
   */
  Store.Entry othersMarks();

  /** Takes a leaver's {@link #othersMarks} into the open batch, and returns false for all else. */
  boolean inherit(Store.Entry entry);

  /**
   * Runs {@code then}, unless the store has gone back: at once if it has had no cold start since
   * the shard was last trusted, and otherwise when those who can answer have.
   */
  void consult(Runnable then);

  /**
   * Whether the shard may confirm anything. It may not while its store has restarted and too few
   * other regions have answered, for they may have been handed an actor that the store still has.
   */
  boolean trusted();

  /** Reads what {@link #trusted} will. The result means nothing. */
  int prefetch();

  /**
   * Whether the shard is trusted, and those for whom {@link #afterWitnessed} waits are in reach.
   */
  boolean mayHandOver(int receiver);

  /**
   * As {@link Shard#afterCommit}, for an output that gives an actor to another region, which may be
   * out of reach when the shard's past is next checked. So it also waits for {@link
   * RemoteWitnesses} and, since hosts vouch for a database, for all of this region's witnesses.
   */
  void afterWitnessed(int receiver, Runnable output);

  /** Whether anything but marks may pass between this shard and a region. */
  boolean cleared(int region);

  boolean allAnswered();

  /** The last epoch before this one of which the store holds a batch with a mark, or 0. */
  long lastEpochThatWrote();

  CommitStamp postmark();

  /**
   * Whether a message may be acted on. If so, its mark is saved with whatever it causes. One from
   * an epoch that has been succeeded may not: its successor did not have to reach this mark.
   */
  boolean admits(int region, CommitStamp sender);

  /**
   * Says that a batch is about to be sealed.
   *
   * @param sequence its number, if it writes
   */
  void finishBatch(boolean writes, long sequence);

  void confirmed(long sequence);

  /** Has the open batch write, if only that would show whether the store has gone back. */
  void readFailed();

  /**
   * The mark that a witness of Tern's own store must hold before the shard shows what this batch
   * wrote, or with 0 what is confirmed. {@link CommitMark#NONE} if one does.
   */
  CommitMark unwitnessed(long sequence);

  /** Says that one holds it, or its batch. */
  void witnessed(CommitMark mark);

  boolean isWitnessed(CommitMark mark);

  /** Until then the shard has shown nothing, and would not hear their answers. */
  boolean consulted();

  /** Takes a batch that is in the database, and not yet witnessed. Returns its mark. */
  CommitMark stored(long sequence);

  /** Tells the local witnesses the latest mark, and asks them for theirs. Returns the round. */
  long ask();

  /** Whether most have yet to answer, or to save the mark. The lane is told when that changes. */
  boolean awaitedFor(CommitMark mark, long round);
}
