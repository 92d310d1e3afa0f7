package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.StoreKeys;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.SimLinks;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** As {@link UnheardUpdateTest}, for a task that nobody but its shard runs again. */
@ParameterizedClass
@MethodSource("tasks")
final class UnattendedUpdateTest {
  private static final long DAY_MS = 86_400_000;
  private static final long FORGETFUL_MS = 35 * 60_000;

  private final Scenario scenario = new Scenario(Wiring.DIRECT);
  private final SimLinks.Cut noAnswers =
      (from, to) -> from.region().equals("east") && to.region().equals("west");

  @Parameter Request task;

  static Stream<Request> tasks() {
    return Stream.of(
            TreasuryRef.Requests.payOutAll("crown", "far"),
            TreasuryRef.Requests.payOutUnderKey("crown", "far"))
        .flatMap(it -> Stream.of(it, it.withIdempotencyKey("once")));
  }

  @BeforeEach
  void payOutUnheard() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
    scenario.confirmed(scenario.inWest, TreasuryRef.Requests.change("crown", 90));
    scenario.confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    assertThat(balance("far")).isZero();
    scenario.cluster.links().add(noAnswers);
    assertThat(scenario.call(scenario.inWest, task).getFirst()).isInstanceOf(Answer.InDoubt.class);
    assertThat(scenario.confirmed(scenario.inEast, TreasuryRef.Requests.balance("far")))
        .isEqualTo(90L);
  }

  @Test
  void itEndsAfterALongCutAndIsThenForgotten() {
    scenario.partition();
    scenario.world.runForMs(FORGETFUL_MS);
    // An update is what makes an actor forget its silent clients.
    scenario.confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    scenario.heal();

    assertPaidOnce(0);
    scenario.world.runForMs(FORGETFUL_MS);
    ActorId far = ActorId.of(TreasuryType.INSTANCE.id(), "far");
    assertThat(scenario.east.store().keys(far.shard(), StoreKeys.memories(far))).isEmpty();
  }

  @Test
  void andAfterAnOutageThatTheWallClockHides() {
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.world.runForMs(FORGETFUL_MS);
    scenario.confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    startWestWithClockOffBy(-FORGETFUL_MS);

    assertPaidOnce(0);
  }

  @Test
  void andOnAHostThatBootsWithAFastClock() {
    scenario.west.nodes().forEach(SimNode::crash);
    startWestWithClockOffBy(3_600_000);

    assertPaidOnce(0);
  }

  @Test
  void itIsListedAndPaysNothingAgainAfterAHiddenOutageOfWeeks() {
    scenario.west.nodes().forEach(SimNode::crash);
    scenario.east.nodes().forEach(node -> node.process().pause(20 * DAY_MS));
    scenario.world.runForMs(20 * DAY_MS + 60_000);
    // What a header holds is forgotten only when it is saved.
    scenario.confirmed(scenario.inEast, TreasuryRef.Requests.change("far", 0));
    scenario.world.runForMs(24 * 60_000);
    startWestWithClockOffBy(-20 * DAY_MS);

    assertPaidOnce(1);
    assertThat(scenario.west.nodes().getFirst().stuckTasks()).hasSize(1);
  }

  private void startWestWithClockOffBy(long ms) {
    scenario.west.nodes().forEach(node -> node.setClockErrorMs(ms));
    scenario.west.nodes().forEach(SimNode::start);
  }

  private void assertPaidOnce(int unfinished) {
    scenario.cluster.links().remove(noAnswers);
    scenario.world.runForMs(120_000);
    assertThat(List.of(balance("crown"), balance("far"))).containsExactly(0L, 90L);
    assertThat(scenario.taskMarks()).isEqualTo(unfinished);
  }

  private long balance(String key) {
    return (Long) scenario.confirmed(scenario.inWest, TreasuryRef.Requests.balance(key));
  }
}
