package dev.tern.store.raft.group.guard;

import dev.tern.core.port.Address;
import dev.tern.store.raft.group.guard.ReplicaStatus.Role;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a restarted replica has heard enough. The replica cannot tell that its disk is old,
 * so it takes for granted that it has forgotten votes and entries, and recovers both from those who
 * shared a majority with it. journal/replica-guard.md has the argument.
 *
 * @param founders the group's first members, if this very disk is to found it; else unknown
 */
public record RejoinGuard(Address self, GroupMembers founders) {
  /** What an operator does about a group that may lack confirmed updates on every disk. */
  public static final String RESTORE_ADVICE =
      "stop the region's nodes and run 'tern promote'. Only if it has no standby, save its disks with 'tern backup --stopped' and go on with 'tern restore'; see the runbook on lost disks";

  private static final String NO_COPY_ADVICE =
      "run 'tern promote' or, if the region has no standby, restore a backup";

  /**
   * Up to disk format 5, a group that went on without a disk moved to the next multiple of this.
   */
  private static final long TERMS_BETWEEN_LOSSES = 1_000_000_000;

  /**
   * A group that goes on without a member now skips this many terms. That member may have reached
   * terms that nobody else saw, and if it turns up again, its log must not pass for the better.
   */
  private static final long TERMS_A_JUMP = 100 * TERMS_BETWEEN_LOSSES;

  /**
   * Whether the group went on without a disk after the one log ended, which may be of that disk.
   */
  public static boolean predatesLoss(LogPosition log, LogPosition newer) {
    return jumpsBefore(log.term()) < jumpsBefore(newer.term());
  }

  /** Rises each time that the group goes on without a disk, and is 0 until then. */
  public static long jumpsBefore(long term) {
    return term / TERMS_BETWEEN_LOSSES;
  }

  /** How many terms have begun since the last jump. */
  public static long sinceJump(long term) {
    return term % TERMS_BETWEEN_LOSSES;
  }

  /** How many losses the group had accepted under disk formats up to 5. It no longer rises. */
  public static long lossesBefore(long term) {
    return term % TERMS_A_JUMP / TERMS_BETWEEN_LOSSES;
  }

  /** As the other, for a replica that knows of no term in which it cannot have had a leader. */
  public RejoinDecision weigh(
      ReplicaStatus own, Map<Address, ReplicaStatus> others, boolean oldVotesExpired) {
    return weigh(own, others, oldVotesExpired, null);
  }

  /**
   * @param others answers to questions that this run of the replica asked
   * @param oldVotesExpired whether those questions left so long after the restart that no vote from
   *     before it can still help to win an election
   * @param half the first that these questions showed, if any
   */
  public RejoinDecision weigh(
      ReplicaStatus own,
      Map<Address, ReplicaStatus> others,
      boolean oldVotesExpired,
      @Nullable HalfQuorum half) {
    Map<Address, ReplicaStatus> answers = new HashMap<>(others);
    answers.put(self, own);
    // A disk that is shown to be old may have forgotten as much as an empty one.
    List<ReplicaStatus> witnesses = List.copyOf(answers.values());
    answers.replaceAll((member, it) -> it.hasForgotten(member, witnesses) ? it.asEmptied() : it);
    GroupMembers roster = newestRoster(answers);
    if (!roster.isKnown()) {
      return new RejoinDecision.Wait("waiting for a member of the group to answer");
    }
    Set<Address> gone = new HashSet<>();
    answers.values().forEach(answer -> gone.addAll(answer.gone()));
    Set<Address> everyone = roster.everyone();
    long term = 0;
    LogPosition mark = LogPosition.NONE;
    for (ReplicaStatus answer : answers.values()) {
      mark = mark.max(answer.log());
    }
    LogPosition longest = mark;
    // A replica that cannot open its disk may know how far its log went, but not its members.
    boolean rosterIsNewest =
        answers.values().stream()
            .anyMatch(it -> it.roster().isKnown() && it.log().reaches(longest));
    // A leader that is removing itself may still commit what this replica has forgotten.
    boolean stillGrowing =
        answers.values().stream()
            .anyMatch(it -> it.role() == Role.LEADING && it.log().reaches(longest));
    answers.keySet().retainAll(everyone);
    for (ReplicaStatus answer : answers.values()) {
      term = Math.max(term, answer.term());
    }
    // Two lists of members that no log joins could each elect a leader.
    boolean outsider = !everyone.contains(self) && !own.log().equals(LogPosition.NONE);
    if (answers.values().stream()
        .anyMatch(it -> it.beganAnew() && (outsider || !it.roster().everyone().equals(everyone)))) {
      return new RejoinDecision.Wait("the group is being rebuilt with other members: wait");
    }
    boolean led = isLed(answers, term);
    RejoinDecision.Admit admit =
        new RejoinDecision.Admit(Math.max(term, own.term()), mark, roster, !led);

    List<Address> silent =
        everyone.stream().filter(one -> !answers.containsKey(one) && !gone.contains(one)).toList();
    Predicate<Address> remembers =
        one -> answers.containsKey(one) && answers.get(one).role() != Role.RETURNING;
    if (silent.isEmpty()) {
      RejoinDecision loss = emptyMajority(roster, answers);
      if (!led && damagedMajority(roster, answers, mark) instanceof RejoinDecision.Mend mend) {
        // Beside empty disks too, what can be salvaged comes first.
        loss =
            loss instanceof RejoinDecision.Wait wait
                ? new RejoinDecision.Mend(wait.reason(), roster)
                : mend;
      }
      ReplicaStatus best =
          answers.values().stream().max(Comparator.comparing(ReplicaStatus::log)).orElse(own);
      if (!led && !stillGrowing && !best.log().reaches(mark) && best.roster().isKnown()) {
        // The best log is on a node that is no member and cannot lead, so nobody could reach it.
        admit = new RejoinDecision.Admit(admit.term(), best.log(), roster, true);
        if (!rosterIsNewest) {
          return new RejoinDecision.Wait(
              "waiting for the node that holds " + mark + " to open its disk");
        }
        loss = loss != null ? loss : damagedMajority(roster, answers, best.log());
        loss = loss != null ? loss : missedChange(roster, best.roster(), mark);
      }
      loss = loss != null ? loss : missingCommit(roster, answers, admit.mark());
      if (loss != null && roster.spansRegions()) {
        return rebuild(admit, answers, longest);
      }
      if (loss != null) {
        return nothingLeft(admit, answers) ? noCopy(roster) : loss;
      }
      // If a disk here is old, one who is gone may have held entries and terms that nobody else
      // has.
      boolean mayLose =
          !led && !answers.keySet().containsAll(everyone) && !roster.meetsEveryMajority(remembers);
      return mayLose ? afterJump(admit, answers, longest) : admit;
    }
    boolean cannotHaveVoted = oldVotesExpired || !everyone.contains(self);
    if (led && cannotHaveVoted && roster.meetsEveryMajority(remembers)) {
      return admit;
    }
    if (half != null && !stillGrowing && half.isFencedIn(roster, answers)) {
      return cannotHaveVoted
          ? admit
          : new RejoinDecision.Wait(
              "waiting until any vote that it has forgotten has expired, which takes 15 s from its start");
    }
    return new RejoinDecision.Wait(
        "waiting for " + silent + " to answer: start it, or declare it gone if it never will",
        silent);
  }

  /**
   * Does without the silent members, if the replica knows how far it had gone, and so needs nobody
   * to tell it. A disk that is known to be bad gets no such trust. journal/last-run.md has the
   * argument.
   *
   * @return null if only {@link #weigh} can decide
   */
  public RejoinDecision.@Nullable Admit resume(
      ReplicaStatus own, Map<Address, ReplicaStatus> others, LastRun last) {
    Map<Address, ReplicaStatus> answers = new HashMap<>(others);
    answers.put(self, own);
    GroupMembers roster = newestRoster(answers);
    LogPosition mark =
        answers.values().stream().map(ReplicaStatus::log).reduce(last.log(), LogPosition::max);
    answers.keySet().retainAll(roster.everyone());
    if (own.emptied()
        || !answers.containsKey(self)
        || answers.keySet().containsAll(roster.everyone())
        || !roster.hasMajority(it -> it.equals(self) || last.witnesses().contains(it))
        || answers.values().stream().noneMatch(it -> it.log().reaches(mark))
        || missingCommit(roster, answers, mark) != null) {
      return null;
    }
    long term =
        answers.values().stream().mapToLong(ReplicaStatus::term).reduce(last.term(), Math::max);
    return new RejoinDecision.Admit(term, mark, roster, !isLed(answers, term));
  }

  /** Null unless just half of the members remember, by these answers. */
  public @Nullable HalfQuorum half(ReplicaStatus own, Map<Address, ReplicaStatus> others) {
    Map<Address, ReplicaStatus> answers = new HashMap<>(others);
    answers.put(self, own);
    return HalfQuorum.of(newestRoster(answers), answers);
  }

  /**
   * Only the directory spans regions, and they give it back whatever it lacks. So it goes on from
   * the best log that is left, or from none. journal/directory-members.md has the argument.
   */
  private static RejoinDecision rebuild(
      RejoinDecision.Admit admit, Map<Address, ReplicaStatus> answers, LogPosition longest) {
    return admit.leaderless()
        ? afterJump(admit, answers, longest)
        : new RejoinDecision.Wait(
            "most members are empty: waiting for them to catch up, or for the leader to resign");
  }

  /**
   * The disk and the configuration may both be out of date; the best log is not. If no log is left,
   * the latest plan that any node has seen stands for it.
   */
  private GroupMembers newestRoster(Map<Address, ReplicaStatus> answers) {
    return answers.values().stream()
        .filter(answer -> answer.roster().isKnown())
        .max(
            Comparator.comparing(ReplicaStatus::rosterAsOf).thenComparing(ReplicaStatus::committed))
        .map(ReplicaStatus::roster)
        .orElse(founders);
  }

  private static boolean isLed(Map<Address, ReplicaStatus> answers, long term) {
    return answers.values().stream().anyMatch(it -> it.role() == Role.LEADING && it.term() == term);
  }

  /**
   * An entry may have been committed on the emptied disks alone. Not even a leader can rule that
   * out, since they may have deposed it.
   */
  private static @Nullable RejoinDecision emptyMajority(
      GroupMembers roster, Map<Address, ReplicaStatus> answers) {
    Predicate<Address> emptied = one -> answers.containsKey(one) && answers.get(one).emptied();
    List<Address> empty = roster.everyone().stream().filter(emptied).toList();
    if (empty.isEmpty() || roster.meetsEveryMajority(emptied.negate().and(answers::containsKey))) {
      return null;
    }
    return new RejoinDecision.Wait(
        "%s %s, and the other members may lack confirmed updates: put the newest disks back, or %s"
            .formatted(
                empty,
                showsAnOldCopy(answers)
                    ? "lack what they were seen to hold, so some disk is an old copy"
                    : "came back empty or as copies",
                RESTORE_ADVICE));
  }

  private static boolean showsAnOldCopy(Map<Address, ReplicaStatus> answers) {
    return answers.entrySet().stream()
        .filter(it -> !it.getValue().log().equals(LogPosition.NONE))
        .anyMatch(it -> it.getValue().wentBack(it.getKey(), answers.values()));
  }

  /**
   * Each entry since a change began is committed on a majority of the new members. If none of them
   * has even heard of the change, they have lost entries. Otherwise they lack only uncommitted
   * ones.
   */
  private static @Nullable RejoinDecision missedChange(
      GroupMembers newest, GroupMembers ofMembers, LogPosition mark) {
    if (Set.copyOf(newest.members()).equals(Set.copyOf(ofMembers.members()))) {
      return null;
    }
    return new RejoinDecision.Wait(
        "only a node that has left the group holds %s: put the disks of %s back, or %s"
            .formatted(mark, newest.members(), RESTORE_ADVICE));
  }

  /**
   * While the damaged and the empty are a minority, every committed entry is on a sound disk. Once
   * they are not, an entry that only a damaged disk remembers may have been committed. Half will
   * not do if they have restarted: a lone sound disk of two may be from before the group grew.
   */
  private static @Nullable RejoinDecision damagedMajority(
      GroupMembers roster, Map<Address, ReplicaStatus> answers, LogPosition mark) {
    Predicate<Address> sound =
        one ->
            answers.containsKey(one)
                && answers.get(one).lost().equals(LogPosition.NONE)
                && !answers.get(one).emptied();
    Predicate<Address> caughtUp =
        one -> answers.get(one) instanceof ReplicaStatus it && it.role() != Role.RETURNING;
    if (roster.hasMajority(sound) || roster.meetsEveryMajority(sound.and(caughtUp))) {
      return null;
    }
    for (Address member : roster.everyone()) {
      if (answers.get(member) instanceof ReplicaStatus answer && !mark.reaches(answer.lost())) {
        String advice = mark.equals(LogPosition.NONE) ? NO_COPY_ADVICE : RESTORE_ADVICE;
        String old =
            showsAnOldCopy(answers)
                ? "some disk is an old copy, so put the newer one back, or "
                : "";
        return new RejoinDecision.Mend(
            "%s held %s before its disk was damaged, and no member has it now: %sif it cannot be salvaged, %s"
                .formatted(member, answer.lost(), old, advice),
            roster);
      }
    }
    return null;
  }

  /**
   * A disk that looks sound may be old, so even a sound majority must show every entry that a
   * member knows to be committed. What a damaged disk merely held proves nothing: a leader's log is
   * often ahead of all the others when the power fails.
   */
  private static @Nullable RejoinDecision missingCommit(
      GroupMembers roster, Map<Address, ReplicaStatus> answers, LogPosition mark) {
    for (Address member : roster.everyone()) {
      if (answers.get(member) instanceof ReplicaStatus answer
          && !mark.reaches(answer.knownCommitted())) {
        return new RejoinDecision.Mend(
            "%s knows that %s was confirmed, and no member has it now, so some disk is an old copy: put the newer one back. If there is none and nothing can be salvaged, %s"
                .formatted(member, answer.knownCommitted(), RESTORE_ADVICE),
            roster);
      }
    }
    return null;
  }

  private static boolean nothingLeft(
      RejoinDecision.Admit admit, Map<Address, ReplicaStatus> answers) {
    return admit.mark().equals(LogPosition.NONE)
        && answers.values().stream().anyMatch(it -> !it.lost().equals(LogPosition.NONE));
  }

  private static RejoinDecision noCopy(GroupMembers roster) {
    return new RejoinDecision.Mend(
        "every member's disk is empty or damaged, so there is no copy to go on from: put a lost disk back, or "
            + NO_COPY_ADVICE,
        roster);
  }

  private static RejoinDecision afterJump(
      RejoinDecision.Admit admit, Map<Address, ReplicaStatus> answers, LogPosition longest) {
    // The members' logs may be old, or cut back by damage, and so from before an earlier jump.
    LogPosition reached =
        answers.values().stream()
            .map(it -> it.lost().max(it.knownCommitted()))
            .reduce(longest, LogPosition::max);
    long nextTerm = jumpsBefore(reached.term()) * TERMS_BETWEEN_LOSSES + TERMS_A_JUMP;
    return new RejoinDecision.Admit(
        Math.max(admit.term(), nextTerm), admit.mark(), admit.roster(), admit.leaderless());
  }
}
