package dev.tern.bench.score;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.Samples;
import org.junit.jupiter.api.Test;

/** By the schedule of workloads/tour.toml. */
class SituationTest {
  private static final Rulebook TOUR = new Rulebook(Samples.shipped("tour"));
  private static final int VIRGINIA = 0;
  private static final int OREGON = 1;
  private static final int FRANKFURT = 2;

  @Test
  void phasesDecideWhenNoFaultDoes() {
    assertThat(single(5, VIRGINIA, VIRGINIA).duty()).isEqualTo(Duty.NONE);
    assertThat(single(20, VIRGINIA, VIRGINIA).duty()).isEqualTo(Duty.STEADY);
    assertThat(single(300, VIRGINIA, VIRGINIA).duty()).isEqualTo(Duty.OVERLOAD);
    assertThat(new Itinerary(TOUR.at(20_000), VIRGINIA, true).duty()).isEqualTo(Duty.NONE);
  }

  @Test
  void aKillIsExcusedForItsGraceAtBothEnds() {
    assertThat(single(28, VIRGINIA, VIRGINIA).duty()).isEqualTo(Duty.NONE);
    assertThat(single(29, VIRGINIA, VIRGINIA).duty()).isEqualTo(Duty.AFFECTED);
    assertThat(single(36, VIRGINIA, VIRGINIA).duty()).isEqualTo(Duty.NONE);
    assertThat(single(37, VIRGINIA, VIRGINIA).duty()).isEqualTo(Duty.AFFECTED);
    assertThat(single(43, VIRGINIA, VIRGINIA).duty()).isEqualTo(Duty.STEADY);
  }

  @Test
  void aNestedAnchorInTheFaultMakesItsParentNoBystander() {
    Itinerary call = single(30, OREGON, FRANKFURT);
    assertThat(call.duty()).isEqualTo(Duty.BYSTANDER);

    call.toSingle(FRANKFURT, VIRGINIA, false, 0);

    assertThat(call.duty()).isEqualTo(Duty.AFFECTED);
  }

  @Test
  void aRegionThatIsWhollyDownExcusesItsOwnAndThenItsWholeRecovery() {
    assertThat(single(67, VIRGINIA, OREGON).duty()).isEqualTo(Duty.NONE);
    assertThat(single(67, VIRGINIA, VIRGINIA).duty()).isEqualTo(Duty.BYSTANDER);
    assertThat(multi(67, VIRGINIA, OREGON, true).duty()).isEqualTo(Duty.NONE);
    assertThat(multi(67, VIRGINIA, OREGON, false).duty()).isEqualTo(Duty.BYSTANDER);
    assertThat(single(82, OREGON, OREGON).duty()).isEqualTo(Duty.NONE);
  }

  @Test
  void stalledStorageExcusesSingleInstanceCallsButNotTentativeOnes() {
    assertThat(single(172, VIRGINIA, VIRGINIA).duty()).isEqualTo(Duty.NONE);
    assertThat(multi(172, VIRGINIA, VIRGINIA, false).duty()).isEqualTo(Duty.AFFECTED);
  }

  @Test
  void aLinkThatIsCutOneWayOrLossyExcusesOnlyWhatCrossesIt() {
    assertThat(single(193, VIRGINIA, OREGON).duty()).isEqualTo(Duty.NONE);
    assertThat(single(193, OREGON, FRANKFURT).duty()).isEqualTo(Duty.AFFECTED);
    assertThat(single(212, OREGON, FRANKFURT).duty()).isEqualTo(Duty.NONE);
    assertThat(single(212, OREGON, VIRGINIA).duty()).isEqualTo(Duty.AFFECTED);
  }

  @Test
  void distanceAndColdEarnTime() {
    assertThat(single(20, VIRGINIA, VIRGINIA).limitMs(20, 1000)).isEqualTo(20);
    assertThat(single(20, VIRGINIA, OREGON).limitMs(20, 1000)).isEqualTo(20 + 2 * (70 + 3));
    assertThat(single(294, VIRGINIA, OREGON).limitMs(20, 1000)).isEqualTo(20 + 2 * (250 + 3));
    assertThat(multi(20, VIRGINIA, OREGON, false).limitMs(20, 1000)).isEqualTo(20);

    Itinerary parent = new Itinerary(TOUR.at(20_000), VIRGINIA, false);
    double toMatchMs = parent.toSingle(VIRGINIA, OREGON, false, 0);
    parent.toSingle(OREGON, FRANKFURT, false, toMatchMs);
    parent.toSingle(OREGON, OREGON, true, toMatchMs);
    assertThat(parent.limitMs(20, 1000)).isEqualTo(1000 + 2 * (70 + 3) + 2 * (150 + 3));
  }

  private static Itinerary single(int second, int from, int anchor) {
    Itinerary call = new Itinerary(TOUR.at(second * 1000), from, false);
    call.toSingle(from, anchor, false, 0);
    return call;
  }

  private static Itinerary multi(int second, int from, int home, boolean firstUse) {
    Itinerary call = new Itinerary(TOUR.at(second * 1000), from, false);
    call.toMulti(from, home, firstUse);
    return call;
  }
}
