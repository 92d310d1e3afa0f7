package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.error.RaftError;
import dev.tern.core.Check;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.RejoinDecision;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The parts of a replica that exist only once the guard has admitted it and JRaft runs. */
final class AdmittedReplica {
  private static final Logger LOG = LoggerFactory.getLogger(AdmittedReplica.class);
  private static final int SNAPSHOT_RETRY_MS = 5_000;

  /** The log may take one part in this many of the free disk, for the sake of a follower. */
  private static final int FREE_DISK_PARTS = 4;

  private static final int MEASURE_DISK_EVERY_MS = 1000;
  private static final int LARGE_ENTRY_BYTES = 2 << 20;

  final RaftEngine engine;
  final PreVote elections;
  final LeaderOperations leadership;
  final SafeToStopCheck spareCheck;
  final BacklogSchedule folding;
  final DiskShortage shortage;
  private final SnapshotLender lender;
  private final Proposals proposals;
  private final ProposalBatcher beat;
  private final AdaptiveTimeout patience;
  final ReadIndex barriers;
  private final RaftRpcClient calls;
  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final RejoinProtocol admission;
  private final RejoinDecision.Admit verdict;
  private final LogApplier applier;
  private final RaftRpcServer callee;
  private long catchUpIndex = Long.MAX_VALUE;
  private boolean caughtUp;
  private final Runnable onOutdated;
  private boolean outdated;
  private boolean recordingColdStart;
  private final SnapshotSchedule schedule;
  private long snapshotNotBeforeMs = Long.MIN_VALUE;
  private boolean snapshotWanted;
  private boolean twoSnapshotsWanted;
  private CompletableFuture<Void> jobsEnded = CompletableFuture.completedFuture(null);
  private long measureDiskAtMs = Long.MIN_VALUE;
  private long usableBytes;
  private int failedSnapshots;
  private String snapshotFailure = "";

  AdmittedReplica(
      String jraftId,
      ReplicaContext context,
      ReplicaStorage disk,
      RejoinProtocol admission,
      RejoinDecision.Admit verdict,
      Consumer<Exception> onFailure,
      Runnable onProgress) {
    this.context = context;
    this.disk = disk;
    this.admission = admission;
    this.verdict = verdict;
    onOutdated =
        () ->
            onFailure.accept(
                new IOException("the group went on without a member while this replica ran"));
    applier = new LogApplier(context, disk, onFailure, onProgress);
    engine = new RaftEngine(jraftId, context, disk, applier);
    patience = new AdaptiveTimeout(context.loop(), context.timeoutMs(), context.tickMs());
    elections =
        new PreVote(
            context, disk, engine, admission, patience, !verdict.leaderless(), this::mayEnter);
    Consumer<LogDiverged> onDiverged =
        cause -> {
          outdated = true;
          onFailure.accept(cause);
        };
    callee =
        new RaftRpcServer(
            context, disk, engine.node, admission, elections, this::outdate, onDiverged);
    leadership = new LeaderOperations(context, disk, engine);
    spareCheck = new SafeToStopCheck(context, disk);
    barriers =
        new ReadIndex(
            context,
            engine::servingTerm,
            this::hasApplied,
            leadership::roster,
            this::announcedCommit);
    calls = new RaftRpcClient(context, disk, patience, barriers, onFailure::accept);
    proposals = new Proposals(context.loop(), engine.node, elections::leader);
    beat =
        new ProposalBatcher(
            context.loop(),
            context.settings().batchGapUs() * 1000L,
            proposals::underWay,
            this::flush);
    schedule =
        new SnapshotSchedule(
            context.settings().snapshotLogBytes(), context.loop().random(), context.nowMs());
    folding =
        new BacklogSchedule(
            context, disk, applier.backlog, this::usableBytes, this::dropLogSoon, onFailure);
    shortage = new DiskShortage(context);
    lender = new SnapshotLender(context, disk);
  }

  /** Blocks. Nothing else may be called before it returns. */
  void start() throws IOException {
    folding.copier.start();
    engine.start(verdict, calls, patience);
    patience.start();
  }

  void propose(byte[] entry, boolean unhurried, long term, Consumer<ReplicaResult> callback) {
    proposals.add(entry, term, callback);
    checkFitToLead();
    calls.pacer.grew(entry.length);
    if (entry.length < LARGE_ENTRY_BYTES) {
      beat.request(unhurried);
    } else {
      patience.expect(entry.length);
      reassure(leadership.roster().everyone(), entry.length);
      context.loop().schedule(0, () -> beat.request(false)); // Once the warning has left.
    }
  }

  /** Has a leader that is {@linkplain ColdStart cold} say so in its log, and then serve. */
  void recordColdStart() {
    long term = context.coldStart().isPending() && !recordingColdStart ? engine.leadingTerm() : 0;
    if (term == 0) {
      return;
    }
    recordingColdStart = true;
    propose(
        disk.machine.coldStart(context.freshId()),
        false,
        term,
        result -> {
          recordingColdStart = false;
          if (result instanceof ReplicaResult.Done && engine.leadingTerm() == term) {
            LOG.info("Group {} has had a cold start, in term {}", context.settings().name(), term);
            context.coldStart().settle();
          }
        });
  }

  /** After the request is taken on, so that closing answers it, and before anything is sent. */
  private void checkFitToLead() {
    Check.that(admission.isVoter(), "a replica leads without all that it may have acknowledged");
  }

  private void reassure(Collection<Address> members, int comingBytes) {
    long term = disk.ballot.getTerm();
    for (Address member : members) {
      if (!member.equals(context.self())) {
        context.send(
            member, Kind.STILL_LEADING, 0, out -> out.writeVarLong(term).writeVarLong(comingBytes));
      }
    }
  }

  private boolean hasApplied(long index) {
    return applier.appliedIndex() >= index || engine.appliedIndex() >= index;
  }

  private long announcedCommit() {
    return calls.announcedCommit();
  }

  void barrier(long term, Consumer<ReplicaResult> callback) {
    barriers.add(term, callback);
    checkFitToLead();
    beat.barrier();
  }

  /** The barriers' round begins first, so that the appends belong to it. */
  private void flush() {
    barriers.flush();
    proposals.flush();
  }

  /**
   * Whether this run may take part in a term. If the terms have jumped since it was admitted, its
   * log and its machine may hold what was given up, so it ends, and the next run asks the guard.
   */
  private boolean mayEnter(long term) {
    if (!outdated && RejoinGuard.jumpsBefore(term) > RejoinGuard.jumpsBefore(verdict.term())) {
      outdate();
    }
    return !outdated;
  }

  /** Ends the run, because the terms have jumped since it was admitted. */
  void outdate() {
    outdated = true;
    onOutdated.run();
  }

  void receive(RaftEnvelope envelope) {
    if (!mayEnter(disk.ballot.getTerm())) {
      return;
    }
    switch (envelope.kind()) {
      case APPEND -> callee.append(envelope);
      case VOTE -> callee.vote(envelope);
      case TIMEOUT_NOW -> callee.timeoutNow(envelope);
      case INSTALL_SNAPSHOT -> callee.installSnapshot(envelope);
      case GET_FILE -> callee.getFile(envelope);
      case RESPONSE, ERROR -> calls.take(envelope, engine.holdsOffice());
      case ANSWERED_BELOW -> calls.answeredBelow(envelope.sender(), envelope.id());
      case CONFIRM ->
          context.send(
              envelope.replyTo(),
              Kind.CONFIRMED,
              envelope.id(),
              out -> out.writeVarLong(disk.ballot.getTerm()));
      case STILL_LEADING ->
          elections.stillLeads(
              envelope.sender(), envelope.body().readVarLong(), envelope.body().readVarInt());
      case CONFIRMED -> {
        calls.heardFrom(envelope.sender());
        barriers.confirm(envelope.sender(), envelope.id(), envelope.body().readVarLong());
      }
      case ANSWER -> {
        elections.take(envelope);
        leadership.take(envelope);
        spareCheck.take(envelope);
      }
      case SHORT_OF_ROOM -> shortage.heard(envelope.sender());
      case PIECE_WANTED -> lender.answer(envelope);
      case PIECE -> folding.copier.take(envelope);
      case QUESTION, SALVAGE, SALVAGED, NEEDED, REPLACED, OUTGROWN, PROBE -> {} // Not for JRaft.
      case RECORD_OFFER, RECORD_TAKEN -> {}
    }
  }

  void disconnected(Address peer) {
    calls.lost(peer);
    elections.disconnected(peer);
  }

  void tick() {
    elections.tick(patience.tick());
    calls.tick();
    if (engine.holdsOffice()) {
      // JRaft's heartbeats are far apart, and each waits for the answer to the last.
      reassure(calls.neglected(leadership.roster().everyone()), 0);
    }
    recordColdStart();
    leadership.tick();
    barriers.tick();
    folding.tick(engine.holdsOffice() ? context.self() : elections.leader());
    if (context.nowMs() >= snapshotNotBeforeMs
        && (snapshotWanted || (snapshotDue() && !logStillNeeded()))) {
      snapshot();
    }
  }

  void snapshotSoon() {
    snapshotWanted = true;
  }

  /** One snapshot would keep a long log until the next, and so twice as much on the disk. */
  private void dropLogSoon() {
    snapshotWanted = true;
    twoSnapshotsWanted = true;
  }

  /**
   * The log goes only with the second snapshot after it, which also ends the parity of older ones.
   */
  boolean purgeThrough(long index) {
    snapshotWanted |= disk.log.purgeAwaitsSnapshot() && !logStillNeeded();
    return disk.log.purgeThrough(index)
        && disk.damage.lost().equals(LogPosition.NONE)
        && folding.copier.isEmpty();
  }

  /** How many in a row the machine has failed to write. */
  int failedSnapshots() {
    return failedSnapshots;
  }

  String snapshotFailure() {
    return snapshotFailure;
  }

  private boolean snapshotDue() {
    SnapshotManifest last = disk.snapshot();
    return schedule.isDue(
        disk.log.writtenBytes() - applier.backlog.weightBytes(),
        last == null ? 0 : last.bytes(),
        context.nowMs());
  }

  /**
   * The next snapshot drops the log up to this one. It waits for a member that is behind that, for
   * as long as the log is the shorter way to catch up, and for one that has just had to fetch a
   * snapshot. One that answers, and is only slow, is waited for longer: while data is being loaded,
   * the log is as large as the data, and a snapshot would have the member start again from nothing.
   */
  private boolean logStillNeeded() {
    SnapshotManifest last = disk.snapshot();
    if (last == null || !engine.holdsOffice()) {
      return false;
    }
    long logBytes = disk.log.sizeBytes();
    boolean wanted =
        calls.isSendingSnapshot()
            || calls.laggards.need(last.position().index(), calls.recovering())
            || (logBytes < 2 * Math.max(last.bytes(), disk.machine.sizeBytes())
                && calls.laggards.need(last.position().index(), calls.following()))
            || (logBytes < last.bytes() / 2
                && calls.laggards.need(last.position().index(), leadership.roster().everyone()));
    return wanted && logBytes < usableBytes() / FREE_DISK_PARTS;
  }

  /** It asks the disk, which is too slow for every tick. */
  private long usableBytes() {
    if (context.nowMs() >= measureDiskAtMs) {
      measureDiskAtMs = context.nowMs() + MEASURE_DISK_EVERY_MS;
      usableBytes = DurableFolders.usableBytes(disk.snapshots);
    }
    return usableBytes;
  }

  /** Whether a leader has had this replica apply all that its log held when it became a voter. */
  boolean caughtUp() {
    if (!caughtUp && admission.isVoter() && elections.leader() != null && disk.end().index() > 0) {
      catchUpIndex = Math.min(catchUpIndex, disk.end().index());
      caughtUp = engine.servingTerm() != 0 || engine.appliedIndex() >= catchUpIndex;
    }
    return caughtUp;
  }

  /**
   * JRaft then drops the log up to the snapshot before this one, so a follower may lag by a whole
   * interval and still catch up from the log.
   */
  private void snapshot() {
    snapshotNotBeforeMs = Long.MAX_VALUE;
    calls.snapshotting(true);
    long writtenBytes = disk.log.writtenBytes();
    context
        .background()
        .execute(
            () ->
                engine.node.snapshot(
                    status -> {
                      SnapshotManifest written = applier.written();
                      if (!status.isOk()) {
                        LOG.warn(
                            "No snapshot of group {} yet: {}", context.settings().name(), status);
                      } else if (written != null) {
                        disk.adopt(written);
                      }
                      context.loop().execute(() -> endSnapshot(status, writtenBytes));
                    }));
  }

  private void endSnapshot(Status status, long writtenBytes) {
    calls.snapshotting(false);
    boolean saved = status.isOk();
    if (saved) {
      schedule.taken(writtenBytes, context.nowMs());
      snapshotWanted = twoSnapshotsWanted;
      twoSnapshotsWanted = false;
      failedSnapshots = 0;
    } else if (status.getRaftError() == RaftError.EAGAIN) {
      failedSnapshots++;
      snapshotFailure = status.getErrorMsg();
    }
    snapshotNotBeforeMs = context.nowMs() + (saved ? 0 : SNAPSHOT_RETRY_MS);
  }

  /** Blocks until JRaft's threads and its own jobs have ended. Call {@link #close} first. */
  void stop() throws InterruptedException {
    engine.stop();
    context.background().await(jobsEnded);
  }

  /** Answers all who wait. */
  void close() {
    jobsEnded = folding.close();
    proposals.close();
    barriers.close();
    leadership.close();
    calls.close();
  }
}
