package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.UpdateReceipt;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.treasury.TreasuryRef;
import dev.tern.testkit.treasury.TreasuryType;
import dev.tern.testkit.world.SimLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Keys that name a region which has not joined, or of which a region has not heard. */
final class UnknownRegionTest {
  private final Scenario scenario = new Scenario(Wiring.DIRECT);

  @BeforeEach
  void deploy() {
    scenario.deploy(new Catalog(List.of(TreasuryType.INSTANCE, MultiProbeType.INSTANCE)));
  }

  @Test
  void anUpdateIsNotAcceptedAndItsRegionCanLeave() {
    List<Answer> answers =
        scenario.call(scenario.inWest, MultiProbeRef.Requests.append("~57~made-up", 1, 0));
    scenario.west.nodes().getFirst().requestLeave("east");

    assertThat(scenario.world.runUntil(() -> scenario.west.is(Topology.Standing.LEFT), 120_000))
        .isTrue();
    assertThat(answers).singleElement().isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void aCallToASingleInstanceActorIsInvalidEachTime() {
    for (int i = 0; i < 3; i++) {
      assertThat(scenario.call(scenario.inEast, TreasuryRef.Requests.mail("~57~made-up", "ana", 1)))
          .singleElement()
          .isInstanceOfSatisfying(
              Answer.Invalid.class, it -> assertThat(it.reason()).contains("looks minted"));
    }
  }

  @Test
  void aMadeUpReceiptDoesNotKeepAnHeirFromLeaving() {
    join("south");
    scenario.east.nodes().getFirst().requestLeave("west");
    assertThat(scenario.world.runUntil(() -> scenario.east.is(Topology.Standing.LEFT), 120_000))
        .isTrue();
    scenario.world.runForMs(5000);
    UpdateReceipt receipt =
        new UpdateReceipt(
            scenario.west.entry().orElseThrow().id(),
            ActorId.of(MultiProbeType.INSTANCE.id(), "~57~made-up"),
            MultiProbeType.APPEND.id(),
            CallId.named("k"),
            1L << 40);
    List<Answer> answers = new ArrayList<>();

    scenario.inWest.caller().inquire(receipt.token(), answers::add);
    scenario.world.runForMs(2000);
    scenario.west.nodes().getFirst().requestLeave("south");

    assertThat(scenario.world.runUntil(() -> scenario.west.is(Topology.Standing.LEFT), 120_000))
        .isTrue();
    assertThat(answers).singleElement().isInstanceOf(Answer.Invalid.class);
  }

  @Test
  void lettersComeBackAndThenCostNothing() {
    for (int i = 0; i < 600; i++) {
      scenario.inWest.caller().call(TreasuryRef.Requests.mail("ana", "~57~" + i, 1), _ -> {});
    }
    scenario.world.runForMs(30_000);
    assertThat(scenario.cluster.count(HostStats.Event.LETTER_SENT)).isGreaterThanOrEqualTo(600);
    assertThat(balance(scenario.inWest, "ana")).isZero();
    long calls = scenario.cluster.count(HostStats.Event.CALL);
    long failures = scenario.cluster.count(HostStats.Event.DELIVERY_FAILED);

    scenario.world.runForMs(60_000);

    assertThat(scenario.cluster.count(HostStats.Event.CALL)).isEqualTo(calls);
    assertThat(scenario.cluster.count(HostStats.Event.DELIVERY_FAILED)).isEqualTo(failures);
  }

  @Test
  void aRegionThatWasCutOffWhileAnotherJoinedRejectsNothingOfIts() {
    join("south");
    SimLinks.Cut cut = (from, to) -> from.region().equals("west") != to.region().equals("west");
    String ana = scenario.inWest.caller().mintKey();
    scenario.cluster.links().add(cut);
    SimClient inNorth = join("north");
    String newcomer = inNorth.caller().mintKey();

    scenario.call(scenario.inWest, TreasuryRef.Requests.mail(ana, newcomer, 8));
    assertThat(scenario.call(scenario.inWest, MultiProbeRef.Requests.append(newcomer, 1, 0)))
        .singleElement()
        .isInstanceOf(Answer.Refused.class);
    scenario.world.runForMs(60_000);
    scenario.cluster.links().remove(cut);
    scenario.world.runForMs(20_000);

    assertThat(List.of(balance(scenario.inWest, ana), balance(inNorth, newcomer)))
        .containsExactly(-8L, 8L);
  }

  @Test
  void updatesToARegionThatHasOnlyJustJoinedAreTakenInOrder() {
    SimClient once =
        scenario.west.connect(CallerSettings.defaults().withRetries(2000, 1, 0, false));
    scenario.world.runForMs(1000);
    scenario.cluster.start(new RegionShape("south", 1, 1, 1, 1 << 20));
    assertThat(
            scenario.world.runUntil(
                () -> !scenario.cluster.directory().topology().lacks(3), 30_000))
        .isTrue();

    List<Answer> answers = new ArrayList<>();
    for (long tag = 1; tag <= 100; tag++) {
      once.caller().call(MultiProbeRef.Requests.append("~3~new", tag, 0), answers::add);
      scenario.world.runForMs(10);
    }
    scenario.world.runForMs(15_000);

    assertThat(answers).hasOnlyElementsOfTypes(Answer.Tentative.class, Answer.Confirmed.class);
    assertThat(scenario.latestLog("~3~new"))
        .isEqualTo(LongStream.rangeClosed(1, 100).boxed().toList());
  }

  @Test
  void aLetterThatCameBackIsNotDeliveredOnceItsRegionJoins() {
    scenario.call(scenario.inWest, TreasuryRef.Requests.mail("ana", "~3~early", 5));
    scenario.world.runForMs(5000);
    SimClient inSouth = join("south");
    scenario.call(scenario.inWest, TreasuryRef.Requests.mail("ana", "~3~early", 2));
    scenario.world.runForMs(20_000);

    assertThat(List.of(balance(scenario.inWest, "ana"), balance(inSouth, "~3~early")))
        .containsExactly(-2L, 2L);
  }

  private SimClient join(String name) {
    SimClient client =
        scenario
            .cluster
            .start(new RegionShape(name, 1, 1, 1, 1 << 20))
            .connect(CallerSettings.defaults());
    assertThat(scenario.world.runUntil(client::connected, 30_000)).isTrue();
    scenario.world.runForMs(15_000);
    return client;
  }

  private long balance(SimClient client, String key) {
    Answer answer = scenario.call(client, TreasuryRef.Requests.balance(key)).getFirst();
    return TreasuryType.BALANCE.decode(
        Objects.requireNonNull(((Answer.Confirmed) answer).result()));
  }
}
