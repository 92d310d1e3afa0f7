package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.ReplicaIncarnations.Occupant;
import dev.tern.store.raft.group.RunWitnesses.Testimony;
import dev.tern.store.raft.group.guard.GroupMembers;
import dev.tern.store.raft.group.guard.HalfQuorum;
import dev.tern.store.raft.group.guard.LastRun;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.guard.RejoinDecision;
import dev.tern.store.raft.group.guard.RejoinGuard;
import dev.tern.store.raft.group.guard.ReplicaStatus;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Puts the {@link RejoinGuard}'s questions, and remembers what its verdict allows. */
final class RejoinProtocol {
  private static final Logger LOG = LoggerFactory.getLogger(RejoinProtocol.class);
  private static final int MAX_CONTACTS = 64;
  private static final int FULL_GROUP = 3;
  private static final int NEEDED_GAP_MS = 500;

  private static final LogPosition BEYOND_EVERY_LAYOUT = new LogPosition(Long.MAX_VALUE, 0);

  final LogRepair mending;
  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final RejoinGuard guard;
  private final Supplier<ReplicaStatus> own;
  private final Consumer<RejoinDecision.Admit> onAdmit;
  private final Runnable onOutdated;
  private final Runnable onShownOld;
  private final Consumer<LogDiverged> onDiverged;
  private final StatusPoll poll;
  private final MemberHistories histories;
  private final RunWitnesses witnesses;
  private final Set<Address> contacts = new LinkedHashSet<>();

  /** Where each contact's log ended when it last answered, in whichever round. */
  private final Map<Address, LogPosition> logsHeard = new LinkedHashMap<>();

  /** The members that have answered a round which has since been closed. */
  private final Map<Address, Occupant> heardBefore = new HashMap<>();

  private final long votesExpireMs;

  /** Until then it waits for every member, since one that answers may show a disk to be bad. */
  private final long resumeFromMs;

  private final long coldListenUntilMs;
  private long listenUntilMs;
  private long neededAtMs;
  private boolean foundLeaderless;
  private RejoinDecision.@Nullable Admit admitted;
  private @Nullable HalfQuorum half;
  private List<Address> awaited = List.of();
  private boolean newcomer;
  private boolean mayElect;
  private boolean reachedMark;
  private volatile String waitingFor = "asking the other members for the term";

  /**
   * @param lastVoteMs no earlier run has voted since
   */
  RejoinProtocol(
      ReplicaContext context,
      ReplicaStorage disk,
      boolean mayFound,
      long lastVoteMs,
      Supplier<ReplicaStatus> own,
      Consumer<RejoinDecision.Admit> onAdmit,
      Runnable onOutdated,
      Runnable onShownOld,
      Consumer<LogDiverged> onDiverged) {
    this.context = context;
    this.disk = disk;
    this.own = own;
    this.onAdmit = onAdmit;
    this.onOutdated = onOutdated;
    this.onShownOld = onShownOld;
    this.onDiverged = onDiverged;
    GroupSettings settings = context.settings();
    guard =
        new RejoinGuard(
            context.self(), mayFound ? GroupMembers.of(settings.contacts()) : GroupMembers.UNKNOWN);
    poll = new StatusPoll(context);
    histories = new MemberHistories(context.self(), disk, poll);
    witnesses = new RunWitnesses(context.recorder(), context.occupants(), poll);
    mending = new LogRepair(context, disk, poll);
    contacts.addAll(settings.contacts());
    contacts.addAll(disk.roster().everyone());
    votesExpireMs = lastVoteMs + RaftRpcClient.VOTE_LIFETIME_MS;
    listenUntilMs = context.nowMs() + context.timeoutMs();
    coldListenUntilMs = context.nowMs() + GroupSettings.COLD_LISTEN_MS;
    resumeFromMs = context.nowMs() + 2L * context.tickMs();
    neededAtMs = context.nowMs();
  }

  /** A returning replica also tells whom its node lists, so that one member's list is enough. */
  void answer(RaftEnvelope question, ReplicaStatus own) {
    ReplicaStatus told =
        own.role() == ReplicaStatus.Role.RETURNING
            ? own.listing(
                context.owner().mayHaveTaken(context.settings().name(), BEYOND_EVERY_LAYOUT))
            : own;
    ReplicaHistory history = ReplicaHistory.of(disk);
    boolean salvaging = isSalvaging();
    Testimony testimony = context.occupants().testimonyFor(question.sender());
    context.send(
        question.replyTo(),
        RaftEnvelope.Kind.ANSWER,
        question.id(),
        out -> {
          told.write(out);
          history.write(out.writeBoolean(salvaging));
          testimony.write(out);
        });
  }

  /** Lets the replica in on its disk's word alone, as plain Raft would. For tests to compare. */
  void waive() {
    GroupMembers roster = disk.roster().isKnown() ? disk.roster() : guard.founders();
    context.coldStart().settle();
    admit(new RejoinDecision.Admit(disk.term(), LogPosition.NONE, roster, false), LogPosition.NONE);
  }

  /** Asks, for as long as the replica has neither caught up nor a leader to catch up from. */
  void tick(boolean hasLeader) {
    if (hasLeader) {
      mayElect = false;
      foundLeaderless = false;
    } else if (context.nowMs() >= neededAtMs) {
      remindMembers();
    }
    if (hasLeader || isVoter()) {
      poll.close();
      return;
    }
    if (context.nowMs() >= votesExpireMs && poll.openedMs() < votesExpireMs) {
      poll.close();
    }
    if (admitted == null) {
      contacts.addAll(own.get().roster().everyone());
    }
    poll.ask(contacts);
    weigh();
  }

  /**
   * With no leader there is no plan, so a member that lost its replica would never open another.
   */
  private void remindMembers() {
    neededAtMs = context.nowMs() + NEEDED_GAP_MS;
    ReplicaStatus standing = own.get();
    GroupMembers known = standing.roster().isKnown() ? standing.roster() : guard.founders();
    Set<Address> members = known.everyone();
    // Members that no log names are those of a plan, which is as new as its entry.
    LogPosition asOf = roster().isKnown() ? disk.end() : disk.end().max(standing.committed());
    for (Address member : members) {
      if (!member.equals(context.self())) {
        context.send(
            member,
            RaftEnvelope.Kind.NEEDED,
            0,
            out -> asOf.write(out.writeList(members, Address::write)));
      }
    }
  }

  void askAfresh() {
    heardBefore.clear();
    half = null;
    foundLeaderless = false;
    poll.close();
    poll.ask(contacts);
  }

  /** Anyone who speaks for the group is worth asking: the members may have changed. */
  void heardFrom(Address other) {
    if (admitted == null && contacts.size() < MAX_CONTACTS && contacts.add(other)) {
      listenUntilMs = context.nowMs() + context.timeoutMs();
    }
  }

  void take(RaftEnvelope answer) {
    if (poll.take(answer) && poll.answers().get(answer.sender()) instanceof ReplicaStatus told) {
      boolean open = answer.body().remaining() > 0; // A closed replica tells only its standing.
      mending.note(answer.sender(), open, open && answer.body().readBoolean());
      histories.note(
          answer.sender(),
          open
              ? ReplicaHistory.read(answer.body())
              : new ReplicaHistory(told.log(), told.committed(), TermHistory.UNKNOWN));
      witnesses.note(answer.sender(), open ? Testimony.read(answer.body()) : Testimony.NONE);
      poll.answers().forEach((node, standing) -> logsHeard.put(node, standing.log()));
      for (ReplicaStatus standing : poll.answers().values()) {
        if (contacts.size() < MAX_CONTACTS) {
          contacts.addAll(standing.roster().everyone());
        }
      }
      if (own.get().wentBack(context.self(), poll.answers().values())) {
        onShownOld.run();
      }
      weigh();
    }
  }

  /** See {@link LogRepair#take}. */
  void takeSalvaged(RaftEnvelope reply, Consumer<Runnable> beforeJRaft) {
    if (admitted == null) {
      mending.take(reply, beforeJRaft);
    }
  }

  private void weigh() {
    awaited = List.of();
    if (context.nowMs() >= resumeFromMs
        && witnesses.lastRun() instanceof LastRun last
        && guard.resume(own.get(), poll.answers(), last) instanceof RejoinDecision.Admit resumed
        && !histories.isOutvoted(resumed)
        && histories.conflict(resumed) == null) {
      consider(resumed, witnesses.record());
      return;
    }
    if (guard.half(own.get(), poll.answers()) instanceof HalfQuorum seen
        && (half == null || !half.roster().equals(seen.roster()))) {
      half = seen;
    }
    switch (guard.weigh(own.get(), poll.answers(), poll.openedMs() >= votesExpireMs, half)) {
      case RejoinDecision.Wait wait -> {
        waitingFor = wait.reason();
        awaited = wait.silent();
      }
      case RejoinDecision.Mend mend -> {
        if (!salvages(mend.roster())) {
          waitingFor = mend.reason();
        }
      }
      case RejoinDecision.Admit verdict -> {
        if (admitted == null && histories.isOutvoted(verdict)) {
          onDiverged.accept(LogDiverged.fromMajority(disk.end()));
        } else if (histories.conflict(verdict) instanceof String reason) {
          waitingFor = reason;
          if (admitted == null && histories.hasLostItsLineage(verdict)) {
            onDiverged.accept(LogDiverged.perhaps(disk.end(), "its list of terms is missing"));
          }
        } else if (!givesUpDamagedEntries(verdict) || !salvages(verdict.roster())) {
          consider(verdict, null);
        }
      }
    }
  }

  /** An operator's word covers only what cannot be salvaged, however early it is given. */
  private boolean givesUpDamagedEntries(RejoinDecision.Admit verdict) {
    return admitted == null
        && verdict.leaderless()
        && goesPastALoss(verdict)
        && Stream.concat(Stream.of(own.get()), poll.answers().values().stream())
            .anyMatch(it -> !verdict.mark().reaches(it.lost()));
  }

  private static boolean goesPastALoss(RejoinDecision.Admit verdict) {
    return RejoinGuard.predatesLoss(verdict.mark(), new LogPosition(verdict.term(), 0));
  }

  /** Goes on with the salvage, and says whether any member has yet to finish it. */
  private boolean salvages(GroupMembers roster) {
    if (admitted == null && context.nowMs() >= listenUntilMs) {
      mending.ask(roster.everyone());
    }
    boolean unfinished = isSalvaging() || mending.othersSalvage(roster.everyone());
    if (unfinished) {
      LogPosition best =
          poll.answers().values().stream()
              .map(ReplicaStatus::log)
              .reduce(disk.end(), LogPosition::max);
      waitingFor =
          "the members are salvaging each other's damaged logs, and have reached "
              + best
              + ": wait";
    }
    return unfinished;
  }

  /** Once it is admitted, only a leader adds to its log. */
  private boolean isSalvaging() {
    return admitted == null && !mending.isFinished();
  }

  /**
   * @param predecessor its record, if the verdict rests on that
   */
  private void consider(RejoinDecision.Admit verdict, @Nullable RunRecord predecessor) {
    List<Address> unheard = predecessor == null ? unheardOutsiders(verdict) : List.of();
    List<Occupant> members = poll.occupants(verdict.roster().everyone());
    if (!unheard.isEmpty()) {
      awaited = unheard;
      poll.ask(unheard.stream().filter(contacts::add).toList());
      waitingFor =
          "waiting for "
              + unheard
              + ", since the group may have grown or moved onto it: start it, or declare it gone and list only the others in store.seeds and store.directory";
    } else if (verdict.leaderless() && mustListen(verdict)) {
      waitingFor = "listening for members that neither the disk nor the configuration names";
    } else if ((verdict.leaderless() && !foundLeaderless)
        || !heardBefore.values().containsAll(members)) {
      // Between two of these answers a leader may have committed and then resigned, or a member may
      // have restarted and forgotten this replica. Answers given after all of them were in cannot
      // miss that, and the questions tell each member whom the others' addresses belong to.
      foundLeaderless = verdict.leaderless();
      members.forEach(it -> heardBefore.put(it.address(), it));
      poll.close();
      poll.ask(contacts);
    } else {
      foundLeaderless = false;
      newcomer =
          !verdict.leaderless()
              && poll.answers().values().stream()
                  .noneMatch(answer -> answer.roster().everyone().contains(context.self()));
      if (predecessor != null && admitted == null) {
        LOG.info(
            "Group {} goes by the record of its last run here, and waits for no silent member",
            context.settings().name());
      }
      context
          .occupants()
          .admitted(members, predecessor, MultiRegionGuard.isHomebound(context, verdict.roster()));
      RejoinDecision.Admit terms =
          noteColdStart(verdict, predecessor != null && !predecessor.cold());
      poll.close();
      // The mark may count entries that a leader has yet to write, and that its full disk never
      // takes.
      admit(terms, predecessor == null ? terms.mark() : predecessor.log());
    }
  }

  /** Whether members that this replica has never known may yet speak up. */
  private boolean mustListen(RejoinDecision.Admit verdict) {
    boolean blank = verdict.mark().equals(LogPosition.NONE);
    boolean onOwnWord = blank || verdict.roster().isOnly(context.self());
    return (onOwnWord && context.nowMs() < listenUntilMs)
        || (!blank && mayHaveGrown(verdict) && context.nowMs() < coldListenUntilMs);
  }

  /**
   * Finds out whether the replica is {@linkplain ColdStart cold}. If so, it resumes above the term
   * of any member that is warm. That one may lead, and not know that the others deposed it before
   * they went back.
   */
  private RejoinDecision.Admit noteColdStart(RejoinDecision.Admit verdict, boolean wasWarm) {
    if (wasWarm || (verdict.roster().meetsEveryMajority(poll::isWarm) && !goesPastALoss(verdict))) {
      if (admitted == null) {
        context.coldStart().settle();
      }
      return verdict;
    }
    context.coldStart().require();
    boolean anyWarm = poll.answers().keySet().stream().anyMatch(poll::isWarm);
    return new RejoinDecision.Admit(
        verdict.term() + (anyWarm ? 1 : 0), verdict.mark(), verdict.roster(), verdict.leaderless());
  }

  /**
   * A majority that has restarted may be on disks from before the group grew or moved, and so would
   * never ask the member that came. One of them that had kept running would have seen it come.
   */
  private boolean mayHaveGrown(RejoinDecision.Admit verdict) {
    Predicate<Address> remembers =
        member ->
            poll.answers().get(member) instanceof ReplicaStatus it
                && it.role() != ReplicaStatus.Role.RETURNING;
    return verdict.roster().everyone().contains(context.self())
        && !verdict.roster().meetsEveryMajority(remembers);
  }

  /** Who must answer this round too, whether or not the verdict's members include them. */
  private List<Address> unheardOutsiders(RejoinDecision.Admit verdict) {
    String group = context.settings().name();
    Set<Address> nodes = new LinkedHashSet<>();
    if (mayHaveGrown(verdict)) {
      nodes.addAll(
          verdict.roster().everyone().size() < FULL_GROUP
              ? context.owner().mayHold(group)
              : context.owner().mayHaveTaken(group, verdict.mark()));
      for (Address member : verdict.roster().everyone()) {
        if (poll.answers().get(member) instanceof ReplicaStatus answer) {
          nodes.addAll(answer.listed());
        }
      }
      nodes.remove(context.self());
    }
    if (goesPastALoss(verdict)) {
      // What is given up may include a change of members. The logs that are left do not name those
      // whom it brought in, who could go on as a second group.
      nodes.addAll(context.owner().holders(group));
      logsHeard.forEach(
          (node, log) -> {
            if (!verdict.mark().reaches(log)) {
              nodes.add(node);
            }
          });
    }
    nodes.removeAll(poll.answers().keySet());
    if (!nodes.isEmpty()) {
      own.get().gone().forEach(nodes::remove);
    }
    return List.copyOf(nodes);
  }

  /**
   * @param acknowledged no lower than any entry that an earlier run has acknowledged
   */
  private void admit(RejoinDecision.Admit verdict, LogPosition acknowledged) {
    if (admitted != null
        && RejoinGuard.jumpsBefore(verdict.term()) > RejoinGuard.jumpsBefore(admitted.term())) {
      // Only a run's first verdict sets its term, and this mark is safe only in the new one.
      // But a leader that came of the jump which this run has passed is no cause for another.
      if (verdict.leaderless()
          || RejoinGuard.jumpsBefore(verdict.mark().term())
              > RejoinGuard.jumpsBefore(admitted.term())) {
        onOutdated.run();
      }
      return;
    }
    boolean first = admitted == null;
    admitted = verdict;
    mayElect = verdict.leaderless();
    waitingFor = "catching up to " + verdict.mark();
    if (first) {
      context.recorder().begin(verdict.term(), acknowledged, disk);
      onAdmit.accept(verdict);
    }
  }

  /** Why JRaft must not start on this disk, or null if it may. */
  @Nullable CorruptData outgrown(RejoinDecision.Admit verdict) {
    if (disk.roster().isOnly(context.self()) && !verdict.roster().isOnly(context.self())) {
      // JRaft would believe the disk, and elect itself.
      return new CorruptData("the disk is from when the group had one member");
    }
    if (!disk.end().equals(LogPosition.NONE)
        && RejoinGuard.predatesLoss(disk.end(), verdict.mark())) {
      // Its machine may have applied entries that the group has given up.
      return new CorruptData("the disk is from before the group went on without it");
    }
    return null;
  }

  /**
   * Whether to back anyone who would stand, though the replica may not vote yet. That election
   * fails, and leaves the others in the term that a {@link HalfQuorum} waits for.
   */
  boolean needsNewTerm() {
    return half != null
        && guard.half(own.get(), poll.answers()) instanceof HalfQuorum now
        && !half.isFencedIn(now.roster(), poll.answers());
  }

  /** Whether the group has a leader and counted on this node for nothing when it was admitted. */
  boolean isNewcomer() {
    return newcomer;
  }

  /** Whether the log again holds all that the replica may once have acknowledged. */
  boolean isVoter() {
    reachedMark = reachedMark || (admitted != null && disk.end().reaches(admitted.mark()));
    return reachedMark;
  }

  boolean mayVoteFor(LogPosition log) {
    return admitted != null
        && (isVoter() || mayElect)
        && log.reaches(admitted.mark())
        && log.reaches(disk.leastToVoteFor(context.self()));
  }

  /** The members by the disk, or by the verdict while the disk names none. */
  GroupMembers roster() {
    GroupMembers stored = disk.roster();
    return stored.isKnown() || admitted == null ? stored : admitted.roster();
  }

  /** The silent nodes that keep the replica from being admitted. */
  List<Address> awaited() {
    return poll.isOpen() ? awaited : List.of();
  }

  String waitingFor() {
    return waitingFor;
  }
}
