package dev.tern.store.raft.group.guard;

import static dev.tern.store.raft.group.guard.Standing.Role.LEADING;
import static dev.tern.store.raft.group.guard.Standing.Role.RETURNING;
import static dev.tern.store.raft.group.guard.Standing.Role.VOTING;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.store.Store;
import dev.tern.store.raft.group.guard.Standing.Role;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GuardTest {
  private static final Address A = at(1);
  private static final Address B = at(2);
  private static final Address C = at(3);
  private static final Address D = at(4);
  private static final Address E = at(5);
  private static final Roster THREE = Roster.of(List.of(A, B, C));
  private static final Roster FIVE = Roster.of(List.of(A, B, C, D, E));
  private static final Standing FOUNDER = says(RETURNING, 0, 0, Roster.UNKNOWN);
  private static final Standing EMPTY =
      new Standing(
          RETURNING,
          0,
          Position.NONE,
          Position.NONE,
          true,
          Roster.UNKNOWN,
          List.of(),
          false,
          0,
          false,
          Position.NONE,
          List.of());

  private final Guard guard = new Guard(A, THREE);

  @Test
  void theLeadersWordAloneIsNotEnoughForItMayHaveBeenDeposed() {
    assertThat(guard.weigh(EMPTY, Map.of(B, says(LEADING, 4, 90, THREE)), true))
        .isInstanceOf(Verdict.Wait.class);
  }

  @Test
  void aDeposedLeaderCountsAsNone() {
    Map<Address, Standing> answers =
        Map.of(B, says(LEADING, 4, 90, THREE), C, says(VOTING, 5, 80, THREE));
    assertThat(guard.weigh(EMPTY, answers, false))
        .isEqualTo(new Verdict.Admit(5, new Position(5, 80), THREE, true));
  }

  @Test
  void threeOfFourOthersSufficeOnlyWithTheLeaderAndOnceOldVotesHaveExpired() {
    Standing voter = says(VOTING, 4, 80, FIVE);
    Standing leader = says(LEADING, 4, 90, FIVE);
    Map<Address, Standing> answers = Map.of(B, leader, C, voter, D, voter);
    assertThat(guard.weigh(EMPTY, answers, true))
        .isEqualTo(new Verdict.Admit(4, new Position(4, 90), FIVE, false));
    assertThat(
            List.of(
                guard.weigh(EMPTY, answers, false),
                guard.weigh(EMPTY, Map.of(B, voter, C, voter, D, voter), true),
                guard.weigh(EMPTY, Map.of(B, leader, C, voter), true),
                guard.weigh(
                    EMPTY, Map.of(B, leader, C, voter, D, says(RETURNING, 4, 80, FIVE)), true)))
        .hasOnlyElementsOfType(Verdict.Wait.class);
  }

  @Test
  void theBestLogSaysWhoMustAnswer() {
    Standing leader = says(LEADING, 4, 90, Roster.of(List.of(A, B, D)));
    assertThat(guard.weigh(EMPTY, Map.of(B, leader, C, says(VOTING, 2, 10, THREE)), true))
        .isInstanceOfSatisfying(
            Verdict.Wait.class, wait -> assertThat(wait.reason()).contains(D.toString()));
  }

  @Test
  void onlyFoundersFoundAGroupAndOnlyTogether() {
    assertThat(guard.weigh(FOUNDER, Map.of(B, FOUNDER, C, FOUNDER), false))
        .isEqualTo(new Verdict.Admit(0, Position.NONE, THREE, true));
    assertThat(guard.weigh(FOUNDER, Map.of(B, FOUNDER), true)).isInstanceOf(Verdict.Wait.class);
    assertThat(
            new Guard(D, Roster.UNKNOWN).weigh(EMPTY, Map.of(A, EMPTY, B, EMPTY, C, EMPTY), true))
        .isInstanceOf(Verdict.Wait.class);
  }

  @Test
  void whatOnlyADamagedDiskRemembersMattersOnceAMajorityIsUnsound() {
    Standing sound = says(RETURNING, 4, 80, THREE);
    Standing damaged =
        new Standing(
            RETURNING,
            4,
            new Position(4, 10),
            new Position(4, 90),
            false,
            THREE,
            List.of(),
            false,
            0,
            false,
            Position.NONE,
            List.of());
    Standing excusing =
        new Standing(
            RETURNING,
            4,
            sound.log(),
            Position.NONE,
            false,
            THREE,
            List.of(A),
            false,
            0,
            false,
            Position.NONE,
            List.of());
    assertThat(guard.weigh(damaged, Map.of(B, sound, C, sound), false))
        .isInstanceOf(Verdict.Admit.class);
    assertThat(guard.weigh(damaged, Map.of(B, sound, C, EMPTY), false))
        .isInstanceOf(Verdict.Mend.class);
    assertThat(guard.weigh(damaged, Map.of(B, excusing, C, EMPTY), false))
        .as("calling a member gone says nothing of what it is known to have lost")
        .isInstanceOf(Verdict.Mend.class);
    assertThat(guard.weigh(damaged, Map.of(B, accepting(sound), C, EMPTY), false))
        .isInstanceOf(Verdict.Admit.class);
  }

  @Test
  void oneRestartedDiskOfTwoDoesNotVouchForWhatTheOtherLostToDamage() {
    Roster two = Roster.of(List.of(A, B));
    Standing old = says(RETURNING, 1, 63, two);
    Standing damaged =
        new Standing(
            RETURNING,
            1,
            old.log(),
            new Position(1, 76),
            false,
            two,
            List.of(),
            false,
            0,
            false,
            Position.NONE,
            List.of());

    assertThat(guard.weigh(old, Map.of(B, damaged), true)).isInstanceOf(Verdict.Mend.class);
    assertThat(guard.weigh(damaged, Map.of(B, old), true)).isInstanceOf(Verdict.Mend.class);
    assertThat(guard.weigh(damaged, Map.of(B, says(RETURNING, 1, 76, two)), true))
        .isInstanceOf(Verdict.Admit.class);
    assertThat(guard.weigh(damaged, Map.of(B, says(VOTING, 1, 63, two)), true))
        .isInstanceOf(Verdict.Admit.class);
  }

  @Test
  void anEmptyMajorityWaitsForAnOperatorEvenIfTheThirdMemberThinksThatItLeads() {
    for (Standing third :
        List.of(says(RETURNING, 4, 80, THREE), says(LEADING, 4, 80, THREE), FOUNDER)) {
      assertThat(guard.weigh(EMPTY, Map.of(B, EMPTY, C, third), true))
          .isInstanceOfSatisfying(
              Verdict.Wait.class, wait -> assertThat(wait.reason()).contains("tern accept-loss"));
    }
  }

  @Test
  void anAcceptedLossLeavesTheTermsOfTheLostDisksFarBehind() {
    Standing survivor = accepting(says(RETURNING, 4, 80, THREE));

    Verdict.Admit admit = (Verdict.Admit) guard.weigh(EMPTY, Map.of(B, EMPTY, C, survivor), false);

    assertThat(admit.mark()).isEqualTo(survivor.log());
    assertThat(Guard.predatesLoss(new Position(90_000, 500), new Position(admit.term() + 1, 81)))
        .isTrue();
  }

  @Test
  void anAcceptedLossAlsoLeavesBehindDamagedLogsFromAfterAnEarlierLoss() {
    Position lost = new Position(1_000_000_001, 200);
    Standing cut =
        new Standing(
            RETURNING,
            lost.term(),
            new Position(2, 23),
            lost,
            false,
            THREE,
            List.of(),
            true,
            0,
            false,
            Position.NONE,
            List.of());

    Verdict.Admit admit = (Verdict.Admit) guard.weigh(cut, Map.of(B, cut, C, EMPTY), false);

    assertThat(Guard.predatesLoss(lost, new Position(admit.term() + 1, 24))).isTrue();
  }

  @Test
  void goingOnWithoutAGoneMemberLeavesItsTermsBehindUnlessEnoughOthersRemember() {
    Standing maybeOld = without(C, says(RETURNING, 4, 80, THREE));
    Standing voting = says(VOTING, 4, 80, FIVE);

    assertThat(guard.weigh(maybeOld, Map.of(B, says(VOTING, 4, 80, THREE)), false))
        .isInstanceOfSatisfying(
            Verdict.Admit.class, admit -> assertThat(Guard.lossesBefore(admit.term())).isOne());
    assertThat(
            guard.weigh(
                without(C, says(RETURNING, 4, 80, FIVE)),
                Map.of(B, voting, D, voting, E, voting),
                false))
        .isEqualTo(new Verdict.Admit(4, voting.log(), FIVE, true));
  }

  @Test
  void lossesEndBeforeAnEpochWouldOverflowAShardsTickets() {
    long term = 4;
    for (int tries = 0; tries < 100; tries++) {
      Standing survivor = accepting(says(RETURNING, term, 80, THREE));
      if (guard.weigh(EMPTY, Map.of(B, EMPTY, C, survivor), false) instanceof Verdict.Admit admit) {
        term = admit.term() + 1;
      }
    }

    long lastEpoch = (Guard.lossesBefore(term) + 1) * Store.EPOCHS_BETWEEN_LOSSES - 1;
    assertThat(lastEpoch).isEqualTo(Long.MAX_VALUE >> 36);
  }

  @Test
  void noWordOfAnOperatorsPutsAnEmptyGroupInPlaceOfDamagedData() {
    Standing setAside =
        new Standing(
            RETURNING,
            4,
            Position.NONE,
            new Position(4, 90),
            false,
            THREE,
            List.of(),
            true,
            0,
            false,
            Position.NONE,
            List.of());

    assertThat(guard.weigh(setAside, Map.of(B, setAside, C, EMPTY), false))
        .isInstanceOf(Verdict.Mend.class);
    assertThat(guard.weigh(setAside, Map.of(B, EMPTY, C, EMPTY), false))
        .isInstanceOfSatisfying(
            Verdict.Mend.class,
            mend ->
                assertThat(mend.reason())
                    .contains("restore a backup")
                    .doesNotContain("accept-loss"));
  }

  @Test
  void theMarkIsOneThatAMemberHasWhenTheBestLogHasLeftTheGroup() {
    Roster after = Roster.of(List.of(A, B, D));
    Standing joint = says(RETURNING, 4, 80, new Roster(after.members(), THREE.members()));
    Standing leaver = says(RETURNING, 4, 81, after);
    Standing unaware = says(RETURNING, 4, 70, THREE);

    assertThat(guard.weigh(joint, Map.of(B, joint, C, leaver, D, joint), false))
        .isEqualTo(new Verdict.Admit(4, joint.log(), after, true));
    assertThat(guard.weigh(unaware, Map.of(B, unaware, C, leaver, D, unaware), false))
        .isInstanceOf(Verdict.Wait.class);
    assertThat(guard.weigh(EMPTY, Map.of(B, accepting(unaware), C, leaver, D, EMPTY), false))
        .isInstanceOfSatisfying(
            Verdict.Admit.class, admit -> assertThat(admit.mark()).isEqualTo(unaware.log()));
  }

  @Test
  void theMarkIsNotLoweredWhileTheNodeThatIsLeavingStillLeads() {
    Roster after = Roster.of(List.of(A, B, D));
    Standing joint = says(VOTING, 4, 80, new Roster(after.members(), THREE.members()));
    Standing leaver = says(LEADING, 4, 85, after);

    assertThat(guard.weigh(EMPTY, Map.of(B, joint, C, leaver, D, joint), false))
        .isInstanceOfSatisfying(
            Verdict.Admit.class, admit -> assertThat(admit.mark()).isEqualTo(leaver.log()));
  }

  @Test
  void anAcceptedLossCountsAnEarlierOneThatOnlyAFormerMemberKnowsOf() {
    Standing old = says(RETURNING, 4, 70, THREE);
    Standing leaver =
        Standing.withoutLog(new Position(1_000_000_002, 90), Roster.of(List.of(A, B, D)));

    assertThat(guard.weigh(accepting(old), Map.of(B, old, C, leaver, D, EMPTY), false))
        .isInstanceOfSatisfying(
            Verdict.Admit.class,
            admit -> assertThat(Guard.lossesBefore(admit.term())).isEqualTo(2));
  }

  @Test
  void aLongerLogOfUnknownMembersIsNotTakenForOneThatHasLeft() {
    Standing lone = says(RETURNING, 1, 2, Roster.of(List.of(A)));

    assertThat(guard.weigh(lone, Map.of(B, says(RETURNING, 6, 257, Roster.UNKNOWN)), false))
        .isInstanceOf(Verdict.Wait.class);
  }

  @Test
  void aDiskThatIsShownToBeOldCountsAsAnEmptyOne() {
    Standing old = says(RETURNING, 4, 50, THREE);
    Standing sound = says(RETURNING, 4, 80, THREE);
    Standing witness = having(sound, new Sighting(A, new Position(4, 70)));

    assertThat(guard.weigh(old, Map.of(B, witness, C, sound), true))
        .isEqualTo(new Verdict.Admit(4, sound.log(), THREE, true));
    assertThat(guard.weigh(sound, Map.of(B, witness, C, EMPTY), true))
        .isInstanceOf(Verdict.Admit.class);
    assertThat(guard.weigh(old, Map.of(B, witness, C, EMPTY), true))
        .isInstanceOf(Verdict.Wait.class);
    assertThat(guard.weigh(without(C, old), Map.of(B, witness), true))
        .as("calling a member gone is no word that updates may be lost")
        .isInstanceOf(Verdict.Wait.class);
  }

  @Test
  void anEntryThatWasSeenCommittedMustBeInSomeLog() {
    Standing witness = having(says(RETURNING, 4, 50, THREE), new Sighting(A, new Position(4, 70)));
    Standing old = says(RETURNING, 4, 60, THREE);

    assertThat(guard.weigh(EMPTY, Map.of(B, witness, C, old), true))
        .isInstanceOfSatisfying(
            Verdict.Mend.class, it -> assertThat(it.reason()).contains("entry 70", "old copy"));
    assertThat(new Guard(C, THREE).weigh(without(A, old), Map.of(B, witness), true))
        .isInstanceOf(Verdict.Mend.class);
    assertThat(guard.weigh(EMPTY, Map.of(B, witness, C, says(RETURNING, 4, 70, THREE)), true))
        .isInstanceOf(Verdict.Admit.class);
  }

  private static Standing having(Standing it, Sighting sighting) {
    return new Standing(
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
        Position.NONE,
        List.of(sighting));
  }

  private static Standing without(Address gone, Standing it) {
    return new Standing(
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
        Position.NONE,
        List.of());
  }

  private static Standing accepting(Standing it) {
    return new Standing(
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
        Position.NONE,
        List.of());
  }

  private static Standing says(Role role, long term, long index, Roster roster) {
    return new Standing(
        role,
        term,
        new Position(term, index),
        Position.NONE,
        false,
        roster,
        List.of(),
        false,
        0,
        false,
        Position.NONE,
        List.of());
  }

  private static Address at(int port) {
    return new Address("here", "host", port, 1000);
  }
}
