package dev.tern.bench.score;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.Samples;
import org.junit.jupiter.api.Test;

/** By the schedule of workloads/tour.toml. */
class FaultStateTest {
  private static final RuleSchedule TOUR = new RuleSchedule(Samples.shipped("tour"));
  private static final int VIRGINIA = 0;
  private static final int OREGON = 1;
  private static final int FRANKFURT = 2;

  @Test
  void phasesDecideWhenNoFaultDoes() {
    assertThat(single(5, VIRGINIA, VIRGINIA).duty()).isEqualTo(CallRequirement.NONE);
    assertThat(single(20, VIRGINIA, VIRGINIA).duty()).isEqualTo(CallRequirement.STEADY);
    assertThat(single(300, VIRGINIA, VIRGINIA).duty()).isEqualTo(CallRequirement.OVERLOAD);
    assertThat(new CallPath(TOUR.at(20_000), VIRGINIA, true).duty())
        .isEqualTo(CallRequirement.NONE);
  }

  @Test
  void aKillIsExcusedForItsGraceAtBothEnds() {
    assertThat(single(28, VIRGINIA, VIRGINIA).duty()).isEqualTo(CallRequirement.NONE);
    assertThat(single(29, VIRGINIA, VIRGINIA).duty()).isEqualTo(CallRequirement.AFFECTED);
    assertThat(single(36, VIRGINIA, VIRGINIA).duty()).isEqualTo(CallRequirement.NONE);
    assertThat(single(37, VIRGINIA, VIRGINIA).duty()).isEqualTo(CallRequirement.AFFECTED);
    assertThat(single(43, VIRGINIA, VIRGINIA).duty()).isEqualTo(CallRequirement.STEADY);
  }

  @Test
  void aNestedAnchorInTheFaultMakesItsParentNoBystander() {
    CallPath call = single(30, OREGON, FRANKFURT);
    assertThat(call.duty()).isEqualTo(CallRequirement.BYSTANDER);

    call.toSingle(FRANKFURT, VIRGINIA, false, 0);

    assertThat(call.duty()).isEqualTo(CallRequirement.AFFECTED);
  }

  @Test
  void aRegionThatIsWhollyDownExcusesItsOwnAndThenItsWholeRecovery() {
    assertThat(single(67, VIRGINIA, OREGON).duty()).isEqualTo(CallRequirement.NONE);
    assertThat(single(67, VIRGINIA, VIRGINIA).duty()).isEqualTo(CallRequirement.BYSTANDER);
    assertThat(multi(67, VIRGINIA, OREGON, true).duty()).isEqualTo(CallRequirement.NONE);
    assertThat(multi(67, VIRGINIA, OREGON, false).duty()).isEqualTo(CallRequirement.BYSTANDER);
    assertThat(single(82, OREGON, OREGON).duty()).isEqualTo(CallRequirement.NONE);
  }

  @Test
  void stalledStorageExcusesSingleInstanceCallsButNotTentativeOnes() {
    assertThat(single(172, VIRGINIA, VIRGINIA).duty()).isEqualTo(CallRequirement.NONE);
    assertThat(multi(172, VIRGINIA, VIRGINIA, false).duty()).isEqualTo(CallRequirement.AFFECTED);
  }

  @Test
  void aLinkThatIsCutOneWayOrLossyExcusesOnlyWhatCrossesIt() {
    assertThat(single(193, VIRGINIA, OREGON).duty()).isEqualTo(CallRequirement.NONE);
    assertThat(single(193, OREGON, FRANKFURT).duty()).isEqualTo(CallRequirement.AFFECTED);
    assertThat(single(212, OREGON, FRANKFURT).duty()).isEqualTo(CallRequirement.NONE);
    assertThat(single(212, OREGON, VIRGINIA).duty()).isEqualTo(CallRequirement.AFFECTED);
  }

  @Test
  void distanceAndColdEarnTime() {
    assertThat(single(20, VIRGINIA, VIRGINIA).limitMs(20, 1000)).isEqualTo(20);
    assertThat(single(20, VIRGINIA, OREGON).limitMs(20, 1000)).isEqualTo(20 + 2 * (70 + 3));
    assertThat(single(294, VIRGINIA, OREGON).limitMs(20, 1000)).isEqualTo(20 + 2 * (250 + 3));
    assertThat(multi(20, VIRGINIA, OREGON, false).limitMs(20, 1000)).isEqualTo(20);

    CallPath parent = new CallPath(TOUR.at(20_000), VIRGINIA, false);
    double toMatchMs = parent.toSingle(VIRGINIA, OREGON, false, 0);
    parent.toSingle(OREGON, FRANKFURT, false, toMatchMs);
    parent.toSingle(OREGON, OREGON, true, toMatchMs);
    assertThat(parent.limitMs(20, 1000)).isEqualTo(1000 + 2 * (70 + 3) + 2 * (150 + 3));
  }

  private static CallPath single(int second, int from, int anchor) {
    CallPath call = new CallPath(TOUR.at(second * 1000), from, false);
    call.toSingle(from, anchor, false, 0);
    return call;
  }

  private static CallPath multi(int second, int from, int home, boolean firstUse) {
    CallPath call = new CallPath(TOUR.at(second * 1000), from, false);
    call.toMulti(from, home, firstUse);
    return call;
  }
}
