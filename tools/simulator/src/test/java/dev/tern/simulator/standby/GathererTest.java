package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.directory.Standby;
import dev.tern.core.standby.Shipper;
import dev.tern.core.store.LogVector;
import dev.tern.core.store.Shipping;
import dev.tern.core.store.ShippingProgress;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader that hears how far all groups are stored. */
class GathererTest {
  private static final Standby PLAN = Standby.NEVER.renewed(1, 0, 3).renewed(1, 0, 3);
  private static final LogVector NEEDS = PLAN.start().raised(1, 5).raised(2, 7);

  private final World world = new World(1);
  private final List<ShippingProgress> answers = new ArrayList<>();
  private final Shipper gatherer =
      new Shipper(
          new SimProcess(world, "home", "store", SimProcess.Role.STORE).newLoop(),
          Shipping.GATHERER,
          PLAN,
          new ListLog(PLAN, List.of()),
          (_, _, _, _) -> {});

  @Test
  void itAnswersAsSoonAsTheLastGroupIsStored() {
    gatherer.await(PLAN.start(), NEEDS, answers::add);
    gatherer.learn(PLAN.start().raised(1, 6));
    gatherer.learn(PLAN.start().raised(2, 6));
    assertThat(answers).isEmpty();

    gatherer.learn(PLAN.start().raised(2, 7));

    assertThat(answers).singleElement().matches(it -> it.stored().covers(NEEDS));
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void aPositionOfAnotherTermDoesNotCount(int later) {
    gatherer.await(PLAN.start(), NEEDS, answers::add);

    gatherer.learn(LogVector.startOf(PLAN.term() + later).raised(1, 5).raised(2, 7));
    world.runForMs(300);

    assertThat(answers).extracting(ShippingProgress::stored).containsExactly(PLAN.start());
  }
}
