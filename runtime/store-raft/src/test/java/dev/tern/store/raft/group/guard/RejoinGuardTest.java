package dev.tern.store.raft.group.guard;

import static dev.tern.store.raft.group.guard.ReplicaStatus.Role.LEADING;
import static dev.tern.store.raft.group.guard.ReplicaStatus.Role.RETURNING;
import static dev.tern.store.raft.group.guard.ReplicaStatus.Role.VOTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.store.Store;
import dev.tern.store.raft.group.guard.ReplicaStatus.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RejoinGuardTest {
  private static final Address A = at(1);
  private static final Address B = at(2);
  private static final Address C = at(3);
  private static final Address D = at(4);
  private static final Address E = at(5);
  private static final GroupMembers THREE = GroupMembers.of(List.of(A, B, C));
  private static final GroupMembers FIVE = GroupMembers.of(List.of(A, B, C, D, E));
  private static final ReplicaStatus FOUNDER = says(RETURNING, 0, 0, GroupMembers.UNKNOWN);
  private static final ReplicaStatus EMPTY =
      new ReplicaStatus(
          RETURNING,
          0,
          LogPosition.NONE,
          LogPosition.NONE,
          true,
          GroupMembers.UNKNOWN,
          List.of(),
          0,
          false,
          LogPosition.NONE,
          List.of());

  private final RejoinGuard guard = new RejoinGuard(A, THREE);

  @Test
  void theLeadersWordAloneIsNotEnoughForItMayHaveBeenDeposed() {
    assertThat(guard.weigh(EMPTY, Map.of(B, says(LEADING, 4, 90, THREE)), true))
        .isInstanceOf(RejoinDecision.Wait.class);
  }

  @Test
  void aDeposedLeaderCountsAsNone() {
    Map<Address, ReplicaStatus> answers =
        Map.of(B, says(LEADING, 4, 90, THREE), C, says(VOTING, 5, 80, THREE));
    assertThat(guard.weigh(EMPTY, answers, false))
        .isEqualTo(new RejoinDecision.Admit(5, new LogPosition(5, 80), THREE, true));
  }

  @Test
  void threeOfFourOthersSufficeOnlyWithTheLeaderAndOnceOldVotesHaveExpired() {
    ReplicaStatus voter = says(VOTING, 4, 80, FIVE);
    ReplicaStatus leader = says(LEADING, 4, 90, FIVE);
    Map<Address, ReplicaStatus> answers = Map.of(B, leader, C, voter, D, voter);
    assertThat(guard.weigh(EMPTY, answers, true))
        .isEqualTo(new RejoinDecision.Admit(4, new LogPosition(4, 90), FIVE, false));
    assertThat(
            List.of(
                guard.weigh(EMPTY, answers, false),
                guard.weigh(EMPTY, Map.of(B, voter, C, voter, D, voter), true),
                guard.weigh(EMPTY, Map.of(B, leader, C, voter), true),
                guard.weigh(
                    EMPTY, Map.of(B, leader, C, voter, D, says(RETURNING, 4, 80, FIVE)), true)))
        .hasOnlyElementsOfType(RejoinDecision.Wait.class);
  }

  @Test
  void halfOfTheDirectorySufficesWithNoLeaderOnceItHasLeftTheTermsThatThisReplicaKnew() {
    Address far = new Address("there", "host", 6, 1000);
    GroupMembers six = GroupMembers.of(List.of(A, B, C, D, E, far));
    ReplicaStatus before = says(VOTING, 4, 80, six);
    ReplicaStatus after = says(VOTING, 5, 80, six);
    HalfQuorum half = guard.half(EMPTY, Map.of(B, before, C, before, D, before));
    Map<Address, ReplicaStatus> fenced = Map.of(B, after, C, after, D, after);

    assertThat(guard.weigh(EMPTY, fenced, true, half))
        .isEqualTo(new RejoinDecision.Admit(5, new LogPosition(5, 80), six, true));
    assertThat(
            List.of(
                guard.weigh(EMPTY, fenced, false, half),
                guard.weigh(EMPTY, Map.of(B, after, C, after, D, before), true, half),
                guard.weigh(
                    EMPTY, Map.of(B, after, C, after, D, says(RETURNING, 5, 80, six)), true, half)))
        .hasOnlyElementsOfType(RejoinDecision.Wait.class);
  }

  @Test
  void theBestLogSaysWhoMustAnswer() {
    ReplicaStatus leader = says(LEADING, 4, 90, GroupMembers.of(List.of(A, B, D)));
    assertThat(guard.weigh(EMPTY, Map.of(B, leader, C, says(VOTING, 2, 10, THREE)), true))
        .isInstanceOfSatisfying(
            RejoinDecision.Wait.class, wait -> assertThat(wait.reason()).contains(D.toString()));
  }

  @Test
  void onlyFoundersFoundAGroupAndOnlyTogether() {
    assertThat(guard.weigh(FOUNDER, Map.of(B, FOUNDER, C, FOUNDER), false))
        .isEqualTo(new RejoinDecision.Admit(0, LogPosition.NONE, THREE, true));
    assertThat(guard.weigh(FOUNDER, Map.of(B, FOUNDER), true))
        .isInstanceOf(RejoinDecision.Wait.class);
    assertThat(
            new RejoinGuard(D, GroupMembers.UNKNOWN)
                .weigh(EMPTY, Map.of(A, EMPTY, B, EMPTY, C, EMPTY), true))
        .isInstanceOf(RejoinDecision.Wait.class);
  }

  @Test
  void whatOnlyADamagedDiskRemembersMattersOnceAMajorityIsUnsound() {
    ReplicaStatus sound = says(RETURNING, 4, 80, THREE);
    ReplicaStatus damaged =
        new ReplicaStatus(
            RETURNING,
            4,
            new LogPosition(4, 10),
            new LogPosition(4, 90),
            false,
            THREE,
            List.of(),
            0,
            false,
            LogPosition.NONE,
            List.of());
    ReplicaStatus excusing =
        new ReplicaStatus(
            RETURNING,
            4,
            sound.log(),
            LogPosition.NONE,
            false,
            THREE,
            List.of(A),
            0,
            false,
            LogPosition.NONE,
            List.of());
    assertThat(guard.weigh(damaged, Map.of(B, sound, C, sound), false))
        .isInstanceOf(RejoinDecision.Admit.class);
    assertThat(guard.weigh(damaged, Map.of(B, sound, C, EMPTY), false))
        .isInstanceOf(RejoinDecision.Mend.class);
    assertThat(guard.weigh(damaged, Map.of(B, excusing, C, EMPTY), false))
        .as("calling a member gone says nothing of what it is known to have lost")
        .isInstanceOf(RejoinDecision.Mend.class);
  }

  @Test
  void oneRestartedDiskOfTwoDoesNotVouchForWhatTheOtherLostToDamage() {
    GroupMembers two = GroupMembers.of(List.of(A, B));
    ReplicaStatus old = says(RETURNING, 1, 63, two);
    ReplicaStatus damaged =
        new ReplicaStatus(
            RETURNING,
            1,
            old.log(),
            new LogPosition(1, 76),
            false,
            two,
            List.of(),
            0,
            false,
            LogPosition.NONE,
            List.of());

    assertThat(guard.weigh(old, Map.of(B, damaged), true)).isInstanceOf(RejoinDecision.Mend.class);
    assertThat(guard.weigh(damaged, Map.of(B, old), true)).isInstanceOf(RejoinDecision.Mend.class);
    assertThat(guard.weigh(damaged, Map.of(B, says(RETURNING, 1, 76, two)), true))
        .isInstanceOf(RejoinDecision.Admit.class);
    assertThat(guard.weigh(damaged, Map.of(B, says(VOTING, 1, 63, two)), true))
        .isInstanceOf(RejoinDecision.Admit.class);
  }

  @Test
  void anEmptyMajorityWaitsForAnOperatorEvenIfTheThirdMemberThinksThatItLeads() {
    for (ReplicaStatus third :
        List.of(says(RETURNING, 4, 80, THREE), says(LEADING, 4, 80, THREE), FOUNDER)) {
      assertThat(guard.weigh(EMPTY, Map.of(B, EMPTY, C, third), true))
          .isInstanceOfSatisfying(
              RejoinDecision.Wait.class,
              wait -> assertThat(wait.reason()).contains("tern backup --stopped", "tern restore"));
    }
  }

  @Test
  void goingOnWithoutAGoneMemberLeavesItsTermsBehindUnlessEnoughOthersRemember() {
    ReplicaStatus maybeOld = without(C, says(RETURNING, 4, 80, THREE));
    ReplicaStatus voting = says(VOTING, 4, 80, FIVE);

    assertThat(guard.weigh(maybeOld, Map.of(B, says(VOTING, 4, 80, THREE)), false))
        .isInstanceOfSatisfying(
            RejoinDecision.Admit.class,
            admit ->
                assertThat(
                        RejoinGuard.predatesLoss(
                            new LogPosition(90_000, 500), new LogPosition(admit.term() + 1, 81)))
                    .isTrue());
    assertThat(
            guard.weigh(
                without(C, says(RETURNING, 4, 80, FIVE)),
                Map.of(B, voting, D, voting, E, voting),
                false))
        .isEqualTo(new RejoinDecision.Admit(4, voting.log(), FIVE, true));
  }

  /** Older releases counted it as one, so the epochs rose with it, and allowed only 31. */
  @Test
  void aGoneMemberIsNoLossHoweverOftenAndLeavesTheCountOfAnOlderReleaseAsItIs() {
    for (long accepted : List.of(0L, 1L, Store.MAX_LOSSES)) {
      LogPosition log = new LogPosition(accepted * 1_000_000_000 + 4, 80);
      for (int times = 0; times < 200; times++) {
        ReplicaStatus other = says(RETURNING, log.term(), 80, THREE);
        var admit = (RejoinDecision.Admit) guard.weigh(without(C, other), Map.of(B, other), false);
        LogPosition next = new LogPosition(admit.term() + 1, 80);

        assertThat(RejoinGuard.predatesLoss(log, next)).isTrue();
        assertThat(RejoinGuard.lossesBefore(next.term())).isEqualTo(accepted);
        log = next;
      }
    }
  }

  @Test
  void aJumpAlsoLeavesBehindWhatAMemberKnowsOfAnEarlierOne() {
    ReplicaStatus old = says(RETURNING, 4, 70, THREE);
    ReplicaStatus later = says(RETURNING, 100_000_000_002L, 90, THREE);

    var admit = (RejoinDecision.Admit) guard.weigh(without(C, old), Map.of(B, later), false);

    assertThat(RejoinGuard.predatesLoss(later.log(), new LogPosition(admit.term(), 0))).isTrue();
  }

  @Test
  void andWhatOnlyAFormerMemberKnowsOf() {
    GroupMembers after = GroupMembers.of(List.of(A, B, D));
    ReplicaStatus joint =
        says(RETURNING, 4, 80, new GroupMembers(after.members(), THREE.members()));
    ReplicaStatus leaver = says(RETURNING, 100_000_000_002L, 90, after);

    var admit =
        (RejoinDecision.Admit) guard.weigh(without(D, joint), Map.of(B, joint, C, leaver), false);

    assertThat(RejoinGuard.predatesLoss(leaver.log(), new LogPosition(admit.term(), 0))).isTrue();
  }

  @Test
  void withNoCopyLeftTheAdviceIsAnEarlierBackup() {
    ReplicaStatus setAside =
        new ReplicaStatus(
            RETURNING,
            4,
            LogPosition.NONE,
            new LogPosition(4, 90),
            false,
            THREE,
            List.of(),
            0,
            false,
            LogPosition.NONE,
            List.of());

    assertThat(guard.weigh(setAside, Map.of(B, setAside, C, EMPTY), false))
        .isInstanceOf(RejoinDecision.Mend.class);
    assertThat(guard.weigh(setAside, Map.of(B, EMPTY, C, EMPTY), false))
        .isInstanceOfSatisfying(
            RejoinDecision.Mend.class,
            mend ->
                assertThat(mend.reason()).contains("restore a backup").doesNotContain("--stopped"));
  }

  @Test
  void theMarkIsOneThatAMemberHasWhenTheBestLogHasLeftTheGroup() {
    GroupMembers after = GroupMembers.of(List.of(A, B, D));
    ReplicaStatus joint =
        says(RETURNING, 4, 80, new GroupMembers(after.members(), THREE.members()));
    ReplicaStatus leaver = says(RETURNING, 4, 81, after);
    ReplicaStatus unaware = says(RETURNING, 4, 70, THREE);

    assertThat(guard.weigh(joint, Map.of(B, joint, C, leaver, D, joint), false))
        .isEqualTo(new RejoinDecision.Admit(4, joint.log(), after, true));
    assertThat(guard.weigh(unaware, Map.of(B, unaware, C, leaver, D, unaware), false))
        .isInstanceOf(RejoinDecision.Wait.class);
    assertThat(guard.weigh(EMPTY, Map.of(B, unaware, C, leaver, D, EMPTY), false))
        .isInstanceOf(RejoinDecision.Wait.class);
  }

  @Test
  void theMarkIsNotLoweredWhileTheNodeThatIsLeavingStillLeads() {
    GroupMembers after = GroupMembers.of(List.of(A, B, D));
    ReplicaStatus joint = says(VOTING, 4, 80, new GroupMembers(after.members(), THREE.members()));
    ReplicaStatus leaver = says(LEADING, 4, 85, after);

    assertThat(guard.weigh(EMPTY, Map.of(B, joint, C, leaver, D, joint), false))
        .isInstanceOfSatisfying(
            RejoinDecision.Admit.class, admit -> assertThat(admit.mark()).isEqualTo(leaver.log()));
  }

  @Test
  void aLongerLogOfUnknownMembersIsNotTakenForOneThatHasLeft() {
    ReplicaStatus lone = says(RETURNING, 1, 2, GroupMembers.of(List.of(A)));

    assertThat(guard.weigh(lone, Map.of(B, says(RETURNING, 6, 257, GroupMembers.UNKNOWN)), false))
        .isInstanceOf(RejoinDecision.Wait.class);
  }

  @Test
  void aDiskThatIsShownToBeOldCountsAsAnEmptyOne() {
    ReplicaStatus old = says(RETURNING, 4, 50, THREE);
    ReplicaStatus sound = says(RETURNING, 4, 80, THREE);
    ReplicaStatus witness = having(sound, new PeerCommit(A, new LogPosition(4, 70)));

    assertThat(guard.weigh(old, Map.of(B, witness, C, sound), true))
        .isEqualTo(new RejoinDecision.Admit(4, sound.log(), THREE, true));
    assertThat(guard.weigh(sound, Map.of(B, witness, C, EMPTY), true))
        .isInstanceOf(RejoinDecision.Admit.class);
    assertThat(guard.weigh(old, Map.of(B, witness, C, EMPTY), true))
        .isInstanceOf(RejoinDecision.Wait.class);
    assertThat(guard.weigh(without(C, old), Map.of(B, witness), true))
        .as("calling a member gone is no word that updates may be lost")
        .isInstanceOf(RejoinDecision.Wait.class);
  }

  @Test
  void anEntryThatWasSeenCommittedMustBeInSomeLog() {
    ReplicaStatus witness =
        having(says(RETURNING, 4, 50, THREE), new PeerCommit(A, new LogPosition(4, 70)));
    ReplicaStatus old = says(RETURNING, 4, 60, THREE);

    assertThat(guard.weigh(EMPTY, Map.of(B, witness, C, old), true))
        .isInstanceOfSatisfying(
            RejoinDecision.Mend.class,
            it -> assertThat(it.reason()).contains("entry 70", "old copy"));
    assertThat(new RejoinGuard(C, THREE).weigh(without(A, old), Map.of(B, witness), true))
        .isInstanceOf(RejoinDecision.Mend.class);
    assertThat(guard.weigh(EMPTY, Map.of(B, witness, C, says(RETURNING, 4, 70, THREE)), true))
        .isInstanceOf(RejoinDecision.Admit.class);
  }

  private static ReplicaStatus having(ReplicaStatus it, PeerCommit sighting) {
    return new ReplicaStatus(
        it.role(),
        it.term(),
        it.log(),
        it.lost(),
        false,
        it.roster(),
        it.gone(),
        0,
        false,
        LogPosition.NONE,
        List.of(sighting));
  }

  private static ReplicaStatus without(Address gone, ReplicaStatus it) {
    return new ReplicaStatus(
        it.role(),
        it.term(),
        it.log(),
        it.lost(),
        false,
        it.roster(),
        List.of(gone),
        0,
        false,
        LogPosition.NONE,
        List.of());
  }

  private static ReplicaStatus says(Role role, long term, long index, GroupMembers roster) {
    return new ReplicaStatus(
        role,
        term,
        new LogPosition(term, index),
        LogPosition.NONE,
        false,
        roster,
        List.of(),
        0,
        false,
        LogPosition.NONE,
        List.of());
  }

  private static Address at(int port) {
    return new Address("here", "host", port, 1000);
  }
}
