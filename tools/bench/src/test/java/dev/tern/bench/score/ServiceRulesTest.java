package dev.tern.bench.score;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.Samples;
import java.util.List;
import org.junit.jupiter.api.Test;

class ServiceRulesTest {
  private final RuleSchedule rulebook = new RuleSchedule(Samples.small());
  private final TallyRecorder card = new TallyRecorder(rulebook, 0);
  private final Incidents incidents = Incidents.none();

  @Test
  void oneLateCallInAHundredPassesAndOneMoreDoesNot() {
    calls(990, 5, CallRequirement.STEADY, 20);
    calls(10, 5, CallRequirement.STEADY, 21);
    assertThat(brokenRules()).isEmpty();

    calls(1, 5, CallRequirement.STEADY, 21);
    assertThat(brokenRules()).containsExactly(7);
  }

  @Test
  void aThinWindowIsMergedWithTheNextButAFullOneStandsAlone() {
    calls(15, 5, CallRequirement.STEADY, 21);
    calls(5000, 17, CallRequirement.STEADY, 1);
    assertThat(brokenRules()).isEmpty();

    calls(985, 5, CallRequirement.STEADY, 1);
    assertThat(brokenRules()).containsExactly(7);
  }

  @Test
  void slowConfirmationsAndRejectionsBreakRuleSeven() {
    TallyRecorder.Entry call = new TallyRecorder.Entry(0, 5000, CallRequirement.STEADY, 20);
    card.confirmed(call, 6501);
    card.accepted(call, -1);
    card.resolved(call, -1, false, 5001, 5100);
    card.probed(call, 3001);

    assertThat(verdicts().get(1).misses()).hasSize(3);
  }

  @Test
  void inAFaultBystandersMustBeOnTimeAndOthersOnlySucceed() {
    calls(100, 10, CallRequirement.AFFECTED, 1999);
    assertThat(brokenRules()).isEmpty();

    calls(100, 10, CallRequirement.BYSTANDER, 21);
    assertThat(brokenRules()).containsExactly(8);
  }

  @Test
  void aTentativeAnswerThatEndsRejectedIsNoSuccess() {
    calls(100, 10, CallRequirement.AFFECTED, 1);
    assertThat(brokenRules()).isEmpty();

    card.revoke(new TallyRecorder.Entry(0, 10_000, CallRequirement.AFFECTED, 20), 10_001);
    assertThat(brokenRules()).containsExactly(8);
    assertThat(card.tally().count(TallyKind.SUCCEEDED, 10)).isEqualTo(99);
    assertThat(card.tally().count(TallyKind.ON_TIME, 10)).isEqualTo(99);
  }

  @Test
  void anUpdateAcceptedInAFaultMustBeResolvedByTheEndOfItsRecovery() {
    TallyRecorder.Entry call = new TallyRecorder.Entry(0, 21_000, CallRequirement.AFFECTED, 20);
    card.resolved(call, -1, true, 21_001, 28_000);
    assertThat(brokenRules()).isEmpty();

    card.resolved(call, -1, true, 21_001, 28_001);
    assertThat(brokenRules()).containsExactly(9);
  }

  @Test
  void overloadIsMeasuredAgainstTheHighestSteadyRate() {
    calls(1000, 5, CallRequirement.STEADY, 1);
    calls(5000, 30, CallRequirement.OVERLOAD, 2001);
    calls(159, 30, CallRequirement.OVERLOAD, 1999);
    assertThat(brokenRules()).containsExactly(10);

    calls(1, 30, CallRequirement.OVERLOAD, 1999);
    assertThat(brokenRules()).isEmpty();
  }

  @Test
  void silenceCountsOnlyAgainstANodeThatWasRunning() {
    card.attempted("a", 1, 2500, false, 11_000);
    assertThat(brokenRules()).containsExactly(6);

    incidents.downtimes().add(new Downtime(0, "b:1", 8000, 12_000));
    assertThat(brokenRules()).containsExactly(6);

    incidents.downtimes().add(new Downtime(0, "a:1", 8000, 12_000));
    assertThat(brokenRules()).isEmpty();
  }

  @Test
  void aGeneratorThatFallsBehindVoidsTheRun() {
    calls(10, 5, CallRequirement.STEADY, 1);
    assertThat(rules().voidBecause()).isEmpty();

    card.offered(new TallyRecorder.Entry(0, 5000, CallRequirement.STEADY, 20), 51);
    assertThat(rules().voidBecause()).isPresent();
  }

  @Test
  void lostSecondsCountExcusedCallsToo() {
    calls(100, 8, CallRequirement.NONE, 500);
    calls(100, 9, CallRequirement.AFFECTED, 1);

    assertThat(new Totals(rulebook, List.of(card.tally())).lostSeconds(List.of(8, 9))).isEqualTo(1);
  }

  private void calls(int count, int second, CallRequirement duty, double tookMs) {
    for (int i = 0; i < count; i++) {
      TallyRecorder.Entry call = new TallyRecorder.Entry(0, second * 1000.0, duty, 20);
      card.offered(call, 0);
      card.succeeded(call, 0, call.scheduledMs() + tookMs);
    }
  }

  private ServiceRules rules() {
    return new ServiceRules(new Totals(rulebook, List.of(card.tally())));
  }

  private List<RuleResult> verdicts() {
    return rules().judge(incidents);
  }

  private List<Integer> brokenRules() {
    return verdicts().stream().filter(it -> !it.passed()).map(RuleResult::rule).toList();
  }
}
