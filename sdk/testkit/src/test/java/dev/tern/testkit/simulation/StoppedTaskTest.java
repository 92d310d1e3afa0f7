package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Services;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A task's code is stopped while another of its updates waits for a cut-off region. */
final class StoppedTaskTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private boolean stopping = true;

  @Test
  void aRetryThatIsNotStoppedFinishesTheTask() {
    Supplier<Long> service =
        () -> {
          if (stopping) {
            stopping = false;
            throw new RunStopped(RunStopped.Kind.SPINNING);
          }
          return 5L;
        };
    scenario.deploy(
        new Catalog(
            List.of(TreasuryType.INSTANCE),
            List.of(),
            Services.NONE.with(Supplier.class, service)));
    String near = scenario.inWest.caller().mintKey();
    String far = scenario.inEast.caller().mintKey();
    Request pay = TreasuryRef.Requests.payTwo(near, near, far).withIdempotencyKey("once");
    scenario.partition();
    scenario.world.runForMs(3000);
    assertThat(scenario.settled(scenario.inWest, pay)).isInstanceOf(Answer.InDoubt.class);

    scenario.heal();
    scenario.world.runForMs(10_000);

    assertThat(scenario.settled(scenario.inWest, pay)).isInstanceOf(Answer.Confirmed.class);
  }
}
