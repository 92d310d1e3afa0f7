package dev.tern.core.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class HostBudgetsTest {
  private static final int MEMORY_BYTES = 100 << 20;
  private static final int WORK_BYTES = 64 << 20;
  private static final int ITEM_BYTES = 1000;

  private final HostBudgets budgets = HostBudgets.of(MEMORY_BYTES, WORK_BYTES);

  @Test
  void inWhateverOrderTheyFillEachGetsSomeAndAllFitTheRoomForWork()
      throws ReflectiveOperationException {
    for (int seed = 0; seed < 100; seed++) {
      HostBudgets all = HostBudgets.of(MEMORY_BYTES, WORK_BYTES);
      List<ByteBudget> shares = sharesOf(all);
      Collections.shuffle(shares, new Random(seed));
      shares.forEach(HostBudgetsTest::fill);
      assertThat(shares).allMatch(it -> it.usedBytes() > 100 * ITEM_BYTES);
      // A write counts three times.
      assertThat(all.pool().usedBytes()).isLessThan(WORK_BYTES + (shares.size() + 2L) * ITEM_BYTES);
      assertThat(all.idleBytes()).isZero();
    }
  }

  @Test
  void oneKindAloneReachesItsOwnLimitAndRoomThatIsGivenBackGoesToAnother() {
    fill(budgets.watched());
    assertThat(budgets.watched().usedBytes()).isGreaterThan(32 << 20);
    assertThat(budgets.inboxes().limitBytes()).isLessThan(16 << 20);
    budgets.watched().take(-budgets.watched().usedBytes());
    assertThat(budgets.inboxes().limitBytes()).isEqualTo(32 << 20);
  }

  @Test
  void whatWaitsForTheStandbyTakesRoomFromTheOthersAndYieldsNone()
      throws ReflectiveOperationException {
    budgets.awaitingStandby().take(30 << 20);
    assertThat(budgets.inboxes().limitBytes()).isEqualTo(18 << 20);
    sharesOf(budgets).forEach(HostBudgetsTest::fill);
    assertThat(budgets.awaitingStandby().limitBytes()).isEqualTo(WORK_BYTES / 2);
  }

  @Test
  void everydayWorkEvictsNoIdleActor() {
    budgets.unanswered().take(4 << 20);
    assertThat(budgets.idleBytes()).isEqualTo(75 << 20);
    budgets.unanswered().take(23 << 20);
    assertThat(budgets.idleBytes()).isEqualTo(75 << 19);
  }

  private static void fill(ByteBudget share) {
    while (!share.exceeded()) {
      share.take(ITEM_BYTES);
    }
  }

  private static List<ByteBudget> sharesOf(HostBudgets all) throws ReflectiveOperationException {
    List<ByteBudget> shares = new ArrayList<>();
    for (RecordComponent each : HostBudgets.class.getRecordComponents()) {
      if (each.getAccessor().invoke(all) instanceof ByteBudget share
          && !Set.of("pool", "uncounted", "retrying", "awaitingStandby").contains(each.getName())) {
        shares.add(share);
      }
    }
    return shares;
  }
}
