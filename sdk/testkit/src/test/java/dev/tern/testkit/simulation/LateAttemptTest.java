package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.shard.TaskKeyStamp;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A task has repeated an update with a key of its own, and a twin of that repeat was held up. */
final class LateAttemptTest {
  private static final ActorId FAR = ActorId.of(TreasuryType.INSTANCE.id(), "far");
  private static final Request PAY_OUT =
      TreasuryRef.Requests.payOutUnderKey("crown", "far").withIdempotencyKey("once");

  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @ParameterizedTest
  @CsvSource({"18, 14, false", "19, 2, true", "35, 14, false", "35, 1, true"})
  void itIsNotAppliedAfterTheTaskHasLetGoOfTheKey(long waited, long late, boolean moves) {
    payOutUnheard();
    long floor = postmark().asFloor(true);
    scenario.world.runForMs(waited * 60_000);
    assertThat(scenario.settled(scenario.inWest, PAY_OUT)).isInstanceOf(Answer.Confirmed.class);
    scenario.world.runForMs(late * 60_000);
    if (moves) {
      scenario.settled(scenario.inWest, TreasuryRef.Requests.balance("far").withMoveHere());
    }

    Request payment = TreasuryRef.Requests.change("far", 90);
    scenario.west.nodes().getFirst().callAsTask(payment, CallId.named("pay-out"), floor, _ -> {});
    scenario.world.runForMs(2000);

    var balance =
        (Answer.Confirmed) scenario.settled(scenario.inWest, TreasuryRef.Requests.balance("far"));
    assertThat(TreasuryType.BALANCE.decode(Objects.requireNonNull(balance.result()))).isEqualTo(90);
  }

  private void payOutUnheard() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
    scenario.settled(scenario.inWest, TreasuryRef.Requests.change("crown", 90));
    scenario.settled(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    scenario.settled(scenario.inWest, TreasuryRef.Requests.balance("far"));
    SimLinks.Cut noAnswers =
        (from, to) -> from.region().equals("east") && to.region().equals("west");
    scenario.cluster.links().add(noAnswers);
    assertThat(scenario.call(scenario.inWest, PAY_OUT).getFirst())
        .isInstanceOf(Answer.InDoubt.class);
    scenario.crashWestAndUnmarkTasks();
    scenario.west.nodes().forEach(SimNode::start);
    scenario.cluster.links().remove(noAnswers);
  }

  /** Its number is in the id of its hold, which sorts first, mixed with the key. */
  private TaskKeyStamp postmark() {
    byte[] outcomes = StoreKeys.outcomes(FAR, 0);
    byte[] hold = scenario.east.store().keys(FAR.shard(), outcomes).getFirst();
    CallId id = CallId.read(new Input(hold, outcomes.length, hold.length - outcomes.length));
    assertThat(id.client()).isZero();
    return new TaskKeyStamp(id.sequence() ^ CallId.named("pay-out").sequence());
  }
}
