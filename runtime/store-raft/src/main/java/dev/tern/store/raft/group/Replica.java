package dev.tern.store.raft.group;

import dev.tern.core.Check;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.LogPosition;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One node's member of a group. Call it on its loop; it calls back on that loop, exactly once and
 * in a later turn. The methods that only report may be called from any thread.
 */
public interface Replica {
  /** The largest entry. It must fit in one message, behind a batch of smaller ones. */
  int MAX_ENTRY_BYTES = Limits.MESSAGE_BYTES - (1 << 20);

  /**
   * Appends an entry, and reports the machine's result once it is committed and applied here. Many
   * may be in flight, and those that take effect do so in the order proposed. One that is refused
   * or in doubt does not hold back the later ones.
   *
   * @param entry not to be changed afterwards
   * @param unhurried whether it may take a millisecond or two longer, if that saves work
   */
  void propose(byte[] entry, boolean unhurried, Consumer<ReplicaResult> callback);

  default void propose(byte[] entry, Consumer<ReplicaResult> callback) {
    propose(entry, false, callback);
  }

  /**
   * Reports {@code Done} once this machine contains every entry that any replica had applied before
   * the call. A majority confirms the leadership each time, so no clock is trusted. Only the leader
   * serves it.
   */
  void barrier(Consumer<ReplicaResult> callback);

  /** Who leads, as far as this replica knows. */
  @Nullable Address leader();

  boolean leads();

  /** The term in which this replica would now serve a barrier, or 0. Ask it on the loop. */
  long servingTerm();

  /** The last entry that it has applied, while it serves as leader. Ask it on the loop. */
  LogPosition committed();

  /** Null unless it serves as leader, and its disk has reached its term. Ask it on the loop. */
  @Nullable CommittedLog leadersLog();

  /**
   * Keeps the log from an index on while it is within a size, until the replica reopens. Call it on
   * the loop.
   */
  void keepLogFrom(long index, long mostBytes);

  /** Whether it has caught up since it last opened. Until then, nothing may be read from it. */
  boolean caughtUp();

  /** The members, as far as this replica knows. */
  List<Address> members();

  /** Whether its own log shows the group on other nodes. Call it on the loop. */
  boolean sawItsRemoval();

  ReplicaHealth health();

  /** Runs the listener on the loop when the leader, the members or {@link #caughtUp} change. */
  void onChange(Runnable listener);

  /**
   * On the leader, replaces the members. Newcomers, opened with {@link GroupSettings#joining},
   * catch up before they count; if they take long it is refused, and asking again carries on.
   */
  void changeMembers(List<Address> members, Consumer<ReplicaResult> callback);

  /** On the leader, starts to hand leadership to a member, or to the most up to date if null. */
  void transferLeadership(@Nullable Address successor);

  /**
   * An operator's word that a member will never return, so that a group with no leader stops
   * waiting for it. Entries that survive only on that member are lost. Telling one live replica is
   * enough, and the word holds for a minute.
   */
  void declareGone(Address member);

  /**
   * Tells the members that this disk has no room to spare, and frees any copy. Repeat it each
   * second, on the loop.
   */
  void announceShortage();

  /** A member that has lately announced a shortage, or null. Ask it on the loop. */
  @Nullable Address shortOfRoom();

  /**
   * Has the machine apply the entries that it has put off, if any, and gives up what was being
   * copied of another replica's snapshot. Call it on the loop.
   */
  void applyBacklog();

  /**
   * Sets about having no entry up to an index in the log's files, and no snapshot that is not
   * beyond it. Returns whether that is so. Ask on the loop, again and again, while entries keep
   * coming.
   */
  boolean purgeThrough(long index);

  /** Replaces the snapshot, which keeps files that the machine has since rewritten. */
  void snapshotSoon();

  /** Finds out whether a group of these members, who are in several regions, has outgrown it. */
  void compareWith(List<Address> members);

  /** Has the machine's state discarded and rebuilt, because a reader found it damaged. */
  void reportCorrupt(String problem);

  /** Stops the replica, until its node restarts, because a check failed while it was in use. */
  void halt(Check.Failed broken);

  /**
   * Completes once the group would go on without this replica, or is not being written to, or the
   * time is up. It is for a replica that is about to {@link #stop}.
   */
  CompletableFuture<Void> awaitSpared(long limitMs);

  /** Hands over leadership if it leads, then closes the machine. The loop must run until then. */
  CompletableFuture<Void> stop();
}
