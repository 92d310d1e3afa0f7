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
          false,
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
            false,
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
            false,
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
    assertThat(guard.weigh(damaged, Map.of(B, accepting(sound), C, EMPTY), false))
        .isInstanceOf(RejoinDecision.Admit.class);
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
            false,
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
              wait -> assertThat(wait.reason()).contains("tern accept-loss"));
    }
  }

  @Test
  void anAcceptedLossLeavesTheTermsOfTheLostDisksFarBehind() {
    ReplicaStatus survivor = accepting(says(RETURNING, 4, 80, THREE));

    RejoinDecision.Admit admit =
        (RejoinDecision.Admit) guard.weigh(EMPTY, Map.of(B, EMPTY, C, survivor), false);

    assertThat(admit.mark()).isEqualTo(survivor.log());
    assertThat(
            RejoinGuard.predatesLoss(
                new LogPosition(90_000, 500), new LogPosition(admit.term() + 1, 81)))
        .isTrue();
  }

  @Test
  void anAcceptedLossAlsoLeavesBehindDamagedLogsFromAfterAnEarlierLoss() {
    LogPosition lost = new LogPosition(1_000_000_001, 200);
    ReplicaStatus cut =
        new ReplicaStatus(
            RETURNING,
            lost.term(),
            new LogPosition(2, 23),
            lost,
            false,
            THREE,
            List.of(),
            true,
            0,
            false,
            LogPosition.NONE,
            List.of());

    RejoinDecision.Admit admit =
        (RejoinDecision.Admit) guard.weigh(cut, Map.of(B, cut, C, EMPTY), false);

    assertThat(RejoinGuard.predatesLoss(lost, new LogPosition(admit.term() + 1, 24))).isTrue();
  }

  @Test
  void goingOnWithoutAGoneMemberLeavesItsTermsBehindUnlessEnoughOthersRemember() {
    ReplicaStatus maybeOld = without(C, says(RETURNING, 4, 80, THREE));
    ReplicaStatus voting = says(VOTING, 4, 80, FIVE);

    assertThat(guard.weigh(maybeOld, Map.of(B, says(VOTING, 4, 80, THREE)), false))
        .isInstanceOfSatisfying(
            RejoinDecision.Admit.class,
            admit -> assertThat(RejoinGuard.lossesBefore(admit.term())).isOne());
    assertThat(
            guard.weigh(
                without(C, says(RETURNING, 4, 80, FIVE)),
                Map.of(B, voting, D, voting, E, voting),
                false))
        .isEqualTo(new RejoinDecision.Admit(4, voting.log(), FIVE, true));
  }

  @Test
  void lossesEndBeforeAnEpochWouldOverflowAShardsTickets() {
    long term = 4;
    for (int tries = 0; tries < 100; tries++) {
      ReplicaStatus survivor = accepting(says(RETURNING, term, 80, THREE));
      if (guard.weigh(EMPTY, Map.of(B, EMPTY, C, survivor), false)
          instanceof RejoinDecision.Admit admit) {
        term = admit.term() + 1;
      }
    }

    long lastEpoch = (RejoinGuard.lossesBefore(term) + 1) * Store.EPOCHS_BETWEEN_LOSSES - 1;
    assertThat(lastEpoch).isEqualTo(Long.MAX_VALUE >> 36);
  }

  @Test
  void noWordOfAnOperatorsPutsAnEmptyGroupInPlaceOfDamagedData() {
    ReplicaStatus setAside =
        new ReplicaStatus(
            RETURNING,
            4,
            LogPosition.NONE,
            new LogPosition(4, 90),
            false,
            THREE,
            List.of(),
            true,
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
                assertThat(mend.reason())
                    .contains("restore a backup")
                    .doesNotContain("accept-loss"));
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
    assertThat(guard.weigh(EMPTY, Map.of(B, accepting(unaware), C, leaver, D, EMPTY), false))
        .isInstanceOfSatisfying(
            RejoinDecision.Admit.class, admit -> assertThat(admit.mark()).isEqualTo(unaware.log()));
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
  void anAcceptedLossCountsAnEarlierOneThatOnlyAFormerMemberKnowsOf() {
    ReplicaStatus old = says(RETURNING, 4, 70, THREE);
    ReplicaStatus leaver =
        ReplicaStatus.withoutLog(
            new LogPosition(1_000_000_002, 90), GroupMembers.of(List.of(A, B, D)));

    assertThat(guard.weigh(accepting(old), Map.of(B, old, C, leaver, D, EMPTY), false))
        .isInstanceOfSatisfying(
            RejoinDecision.Admit.class,
            admit -> assertThat(RejoinGuard.lossesBefore(admit.term())).isEqualTo(2));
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
        false,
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
        false,
        0,
        false,
        LogPosition.NONE,
        List.of());
  }

  private static ReplicaStatus accepting(ReplicaStatus it) {
    return new ReplicaStatus(
        it.role(),
        it.term(),
        it.log(),
        it.lost(),
        it.emptied(),
        it.roster(),
        it.gone(),
        true,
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
        false,
        0,
        false,
        LogPosition.NONE,
        List.of());
  }

  private static Address at(int port) {
    return new Address("here", "host", port, 1000);
  }
}
