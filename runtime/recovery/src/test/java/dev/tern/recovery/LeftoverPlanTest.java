package dev.tern.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.standby.LeftoverLog;
import dev.tern.core.standby.LogPoint;
import dev.tern.core.standby.LogSpan;
import dev.tern.core.store.GroupClock;
import dev.tern.core.store.LogLineage;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** When a promotion takes a log's tail. The standby ends with entry 3, of term 1. */
final class LeftoverPlanTest {
  private static final LogPoint HELD = new LogPoint(3, 1, LogLineage.ORIGIN);

  /** A log whose entries after {@code first} are commits of these terms. */
  private record Log(long first, long provedThrough, LogLineage lineage, List<Integer> terms)
      implements LeftoverLog {
    @Override
    public long end() {
      return first + terms.size();
    }

    @Override
    public boolean isSuperseded() {
      return false;
    }

    @Override
    public @Nullable LogPoint pointAt(long position) {
      return position > first && position <= end()
          ? new LogPoint(position, terms.get((int) (position - first - 1)))
          : null;
    }

    @Override
    public LogSpan read(long after, long last, int maxBytes) {
      return new LogSpan(after, requireNonNull(pointAt(last)), List.of());
    }

    @Override
    public boolean mayHoldUpdatesAfter(long position) {
      return position < end();
    }
  }

  @Test
  void theOnlyGroupsTailIsTaken() {
    assertEndsAt(5, true, LeftoverPlan.from(HELD, List.of(log(0, 4, 1, 1, 1, 1, 1)), true));
  }

  @Test
  void oneThatAnotherGroupCouldMistakeIsLeftAndCountsAsALoss() {
    assertEndsAt(4, false, LeftoverPlan.from(HELD, List.of(log(0, 4, 1, 1, 1, 1, 1)), false));
  }

  @Test
  void aDeposedLeadersTailNeverOutgrowsWhatAHolderHas() {
    LogPoint ofTheNextLeader = new LogPoint(3, 2, LogLineage.ORIGIN);

    assertEndsAt(
        3, false, LeftoverPlan.from(ofTheNextLeader, List.of(log(0, 2, 1, 1, 1, 1, 1)), true));
  }

  @Test
  void aLogThatBeginsBeyondTheStandbyIsALossUnlessAnotherBridgesTheGap() {
    Log caughtUp = log(4, 7, 1, 1, 1);

    assertEndsAt(3, false, LeftoverPlan.from(HELD, List.of(caughtUp), true));
    assertEndsAt(
        7, true, LeftoverPlan.from(HELD, List.of(caughtUp, log(0, 5, 1, 1, 1, 1, 1)), true));
  }

  @Test
  void aLogThatIsBehindIsSupersededUnlessItWentOnFromAColdStartOfItsOwn() {
    LogLineage restarted = GroupClock.START.afterColdStart(1, 7).history();

    assertEndsAt(3, true, LeftoverPlan.from(HELD, List.of(log(0, 2, 1, 1)), true));
    assertEndsAt(
        3, false, LeftoverPlan.from(HELD, List.of(new Log(0, 2, restarted, List.of(1, 1))), true));
  }

  private static Log log(long first, long provedThrough, Integer... terms) {
    return new Log(first, provedThrough, LogLineage.ORIGIN, List.of(terms));
  }

  private static void assertEndsAt(long position, boolean keepsAll, LeftoverPlan plan) {
    assertThat(plan.end().position()).isEqualTo(position);
    assertThat(plan.keepsAll(position)).isEqualTo(keepsAll);
  }
}
