package dev.tern.bench.explain;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.bench.Samples;
import dev.tern.bench.control.ControlWrites;
import dev.tern.bench.load.RunClock;
import dev.tern.bench.score.CallRequirement;
import dev.tern.bench.score.RuleSchedule;
import dev.tern.bench.score.TallyRecorder;
import dev.tern.bench.score.Totals;
import dev.tern.server.sight.Stall;
import dev.tern.server.sight.Stall.Cause;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExplainerTest {
  private final RuleSchedule rulebook = new RuleSchedule(Samples.small());
  private final TallyRecorder card = new TallyRecorder(rulebook, 0);
  private final StallEvidence clues = StallEvidence.none();
  private final float limitMs = (float) Samples.small().ops().getFirst().deadlineMs();

  @Test
  void eachLateCallGoesToWhatItOverlappedInItsOwnRegion() {
    late(50, 5100, 0);
    stall(Cause.COLLECTION, "east-1", 0, 5100, 5100 + limitMs);
    stall(Cause.LOOP, "east-1", 0, 5100, 5101 + limitMs);
    late(25, 6000, 0);
    stall(Cause.SYNC, "east-2", 0, 5990, 6000 + limitMs);
    late(15, 7000, limitMs);
    late(10, 7500, 0);
    stall(Cause.COLLECTION, "west-1", 1, 7400, 7900);

    assertThat(Explanation.describe(explain().causes()))
        .isEqualTo(
            "50% collection pause (east-1), 25% slow sync (east-2), 15% generator lag, 10% nothing known");
  }

  @Test
  void aStallThatBeginsOnceACallIsLateDidNotMakeItSo() {
    late(100, 5000, 0);
    stall(Cause.SYNC, "east-2", 0, 5010 + limitMs, 5900);

    assertThat(Explanation.describe(explain().causes())).isEqualTo("100% nothing known");
  }

  @Test
  void aConditionIsTheCauseOnlyWhereNoStallIs() {
    stall(Cause.COLD_READS, "east-3", 0, 5000, 7000);
    late(60, 5000, 0);
    stall(Cause.LOOP, "east-3", 0, 5000, 5500);
    late(40, 6000, 0);

    assertThat(explain().windows().getFirst().toString())
        .endsWith(
            "60% lagging loop (east-3 host 0), 40% cold reads (east-3); during 100% cold reads; no control");
  }

  @Test
  void callsThatNeverSucceededAreCountedAndTheFaultIsNamed() {
    for (int i = 0; i < 100; i++) {
      TallyRecorder.Entry call =
          new TallyRecorder.Entry(0, 9000, CallRequirement.AFFECTED, limitMs);
      card.offered(call, 0);
      if (i < 30) {
        card.succeeded(call, 0, 12_000);
      }
    }

    assertThat(Explanation.describe(explain().causes()))
        .startsWith("70% failed outright, 30% a fault (power_loss east");
  }

  @Test
  void theControlIsJudgedInTheSameWindow() {
    late(100, 5000, 0);
    List<Integer> micros = new ArrayList<>(nCopies(100 * rulebook.timeline().seconds(), 2000));
    clues.controls().add(new ControlWrites(0, micros));
    assertThat(explain().windows().getFirst().controlMissed()).isFalse();

    for (int write = 500; write < 511; write++) {
      micros.set(write, ControlWrites.UNANSWERED);
    }
    assertThat(explain().windows().getFirst().controlMissed()).isTrue();
    assertThat(explain().controls().getFirst().missed()).hasSize(1);
  }

  private void late(int calls, int scheduledMs, double lagMs) {
    for (int i = 0; i < calls; i++) {
      TallyRecorder.Entry call =
          new TallyRecorder.Entry(0, scheduledMs, CallRequirement.STEADY, limitMs);
      card.offered(call, lagMs);
      card.succeeded(call, 0, scheduledMs + 900.0);
    }
  }

  private void stall(Cause cause, String node, int region, float startMs, float endMs) {
    Stall stall = new Stall(cause, "host 0", (long) endMs, (long) (endMs - startMs));
    clues.suspects().add(LatencyCause.of(stall, node, region, new RunClock(0)));
  }

  private Explanation explain() {
    return Explainer.explain(new Totals(rulebook, List.of(card.tally())), clues);
  }
}
