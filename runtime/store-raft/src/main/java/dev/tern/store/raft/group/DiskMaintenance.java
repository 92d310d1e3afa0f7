package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Looks after the disk of a replica that runs. Trouble that does not stop it at once is put right
 * by a new run, and only when the group can spare it: a replica with one bad block serves all the
 * rest, and one that has closed needs every other member to come back.
 */
final class DiskMaintenance {
  private static final int ROUND_MS = 1_000;

  /** RocksDB refuses all writes after some errors, until it is opened again. */
  private static final int FAILED_SNAPSHOTS_BEFORE_REOPEN = 3;

  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final Consumer<Exception> reopen;
  private final Scrubber scrubber;
  private final StatusPoll poll;
  private final StatusPoll lookout;
  private Set<Address> sought = Set.of();
  private CompletableFuture<String> marking = CompletableFuture.completedFuture("");
  private String markingFailure = "";
  private LogPosition marked = LogPosition.NONE;
  private String snapshottedFor = "";
  private String problem = "";
  private long nextRoundMs;

  DiskMaintenance(ReplicaContext context, ReplicaStorage disk, Consumer<Exception> reopen) {
    this.context = context;
    this.disk = disk;
    this.reopen = reopen;
    scrubber = new Scrubber(context, disk);
    poll = new StatusPoll(context);
    lookout = new StatusPoll(context);
    nextRoundMs = context.nowMs();
  }

  /** Whether all the other members have answered that they are caught up and undamaged. */
  static boolean canSpare(Address self, Set<Address> members, Map<Address, ReplicaStatus> answers) {
    return members.stream()
        .filter(member -> !member.equals(self))
        .allMatch(
            member ->
                answers.get(member) instanceof ReplicaStatus standing
                    && standing.role() != ReplicaStatus.Role.RETURNING
                    && standing.lost().equals(LogPosition.NONE));
  }

  /** What is wrong and has yet to be put right, or empty. */
  String problem() {
    return problem;
  }

  void tick(AdmittedReplica member, Set<Address> members) {
    if (member.caughtUp()) {
      scrubber.tick();
    }
    if (context.nowMs() < nextRoundMs) {
      saveSightings();
      return;
    }
    nextRoundMs = context.nowMs() + ROUND_MS;
    markLog(committed(member));
    if (member.caughtUp()) {
      // Until then its log may yet come from another history than the one that it would sight.
      lookAt(members);
    }
    if (scrubber.finding() instanceof Scrubber.Finding found) {
      problem = found.problem() + "; the replica is rebuilt once all other members are sound";
      if (!found.inTables() && !snapshottedFor.equals(found.problem())) {
        // The tables may be sound, and a snapshot of them needs nothing that is damaged.
        snapshottedFor = found.problem();
        member.snapshotSoon();
      }
      if (members.size() > 1 || found.inTables()) {
        reopenIfSpared(member, members, new CorruptData(found.problem()));
      }
    } else if (member.failedSnapshots() >= FAILED_SNAPSHOTS_BEFORE_REOPEN) {
      problem = "its snapshots fail: " + member.snapshotFailure();
      reopenIfSpared(member, members, new IOException(problem));
    } else {
      problem = markingFailure.isEmpty() ? "" : "its marks cannot be written: " + markingFailure;
      poll.close();
    }
  }

  void take(RaftEnvelope answer) {
    poll.take(answer);
    if (lookout.take(answer)
        && lookout.answers().get(answer.sender()) instanceof ReplicaStatus standing
        && standing.role() != ReplicaStatus.Role.RETURNING) {
      standing.sightings().stream()
          .filter(it -> it.member().equals(answer.sender()))
          .forEach(it -> disk.sightings.note(it, sought));
    }
  }

  /** Asks the members that were last seen behind what is applied here. An idle group asks none. */
  private void lookAt(Set<Address> members) {
    sought = members;
    Set<Address> behind = new LinkedHashSet<>(members);
    disk.sightings.latest().stream()
        .filter(it -> it.held().reaches(disk.everApplied()))
        .forEach(it -> behind.remove(it.member()));
    lookout.close();
    lookout.ask(behind);
  }

  /** Completes once it has let go of the disk. */
  CompletableFuture<Void> close() {
    return CompletableFuture.allOf(scrubber.close(), marking);
  }

  private void reopenIfSpared(AdmittedReplica member, Set<Address> members, IOException cause) {
    boolean spared = canSpare(context.self(), members, poll.answers());
    poll.close();
    if (!spared) {
      poll.ask(members);
    } else if (member.engine.holdsOffice() && members.size() > 1) {
      member.leadership.handOver();
    } else {
      reopen.accept(cause);
    }
  }

  /**
   * The machine is not told of an entry that begins a term or changes the members, and JRaft gives
   * only its index. The disk may still hold an overwritten entry there, but not one of the present
   * term, so the term is read after the index.
   */
  private LogPosition committed(AdmittedReplica member) {
    long index = member.engine.appliedIndex();
    LogPosition ofThisTerm = new LogPosition(disk.ballot.getTerm(), index);
    return disk.log.holds(ofThisTerm) ? disk.applied().max(ofThisTerm) : disk.applied();
  }

  /** A copy of a disk passes for sound until a later sighting is saved, so none awaits a round. */
  private void saveSightings() {
    if (marking.isDone() && marking.join().isEmpty() && !disk.sightings.areSaved()) {
      marking = CompletableFuture.supplyAsync(disk::saveSightings, context.background());
    }
  }

  private void markLog(LogPosition committed) {
    if (!marking.isDone()) {
      return;
    }
    markingFailure = marking.join();
    if (!markingFailure.isEmpty()
        || !disk.commitMark.position().reaches(committed)
        || !marked.equals(disk.log.last())
        || !disk.sightings.areSaved()) {
      marked = disk.log.last();
      marking = CompletableFuture.supplyAsync(() -> disk.markLog(committed), context.background());
    }
  }
}
