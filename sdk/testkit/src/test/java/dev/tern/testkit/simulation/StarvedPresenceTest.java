package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.call.CallMessage;
import dev.tern.core.call.Silences;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.caller.OpenWatch;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** C9401: however slow gateways and hosts are, nobody leaves who answers his pings. */
final class StarvedPresenceTest {
  private static final int INNS = 12;
  private static final int STARVED_MS = 40_000;

  /** A gateway that says nothing for 7 s is taken for dead. */
  private static final int LONGEST_TURN_MS = 6000;

  /** Two last turns, 7 s in which a gateway says that it is behind, 7 s of waiting, and a lease. */
  private static final int SETTLE_MS = 2 * LONGEST_TURN_MS + 7000 + 7000 + 12_000;

  private World world = new World(0);
  private SimCluster cluster = newCluster();

  static LongStream seeds() {
    long first = Long.getLong("tern.starved.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("tern.starved.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void thoseWhoAnswerStayAndThoseWhoWentLeaveInTheEnd(long seed) {
    world = new World(seed);
    cluster = newCluster();
    SimRegion home = start("west");
    SimRegion region = world.chance(0.4) ? start("east") : home;
    SimClient reader = openInns(home);
    SimClient gateway = region.connect(CallerSettings.defaults());
    attend(gateway, "ana");
    List<OpenWatch> bo = attend(gateway, "bo");
    world.runForMs(world.random().nextInt(5000, 10_000));

    if (world.chance(0.7)) {
      starve(gateway.process(), STARVED_MS);
    }
    for (SimNode node : cluster.nodes()) {
      if (world.chance(0.3)) {
        starve(node.process(), STARVED_MS);
      }
    }
    world.runForMs(world.random().nextInt(10_000));
    gateway.process().newLoop().execute(() -> bo.forEach(Runnable::run));
    SimNode victim = region.nodes().get(world.random().nextInt(3));
    if (world.chance(0.7)) {
      victim.crash();
    }
    world.runForMs(world.random().nextInt(15_000));
    victim.start();
    world.runForMs(STARVED_MS + SETTLE_MS);

    for (int i = 0; i < INNS; i++) {
      assertThat(history(reader, i)).containsExactly("ana came", "bo came", "bo left");
    }
  }

  /** Once it is known to be behind, its turns may be longer. */
  @ParameterizedTest
  @ValueSource(ints = {100, 2000, 4000})
  void aShardsNewOwnerWaitsForAGatewayThatIsBehind(int intoTurnMs) {
    SimRegion west = start("west");
    SimClient reader = openInns(west);
    SimClient gateway = west.connect(CallerSettings.defaults());
    attend(gateway, "ana");
    Loop loop = gateway.process().newLoop();
    gateway.process().pause(3000);
    world.runForMs(4000);
    keepBusy(gateway.process(), loop, 13_000, world.millis() + STARVED_MS);
    world.runForMs(intoTurnMs);

    west.nodes().getLast().losePower();
    world.runForMs(STARVED_MS + SETTLE_MS);

    for (int i = 0; i < INNS; i++) {
      assertThat(history(reader, i)).containsExactly("ana came");
    }
  }

  /** X11702: a goodbye to the new owner says nothing of the player's other devices. */
  @Test
  void aShardsNewOwnerWaitsForASecondDeviceWhoseGatewayIsBehind() {
    SimRegion west = start("west");
    SimClient reader = openInns(west);
    SimClient slow = west.connect(CallerSettings.defaults());
    attend(slow, "ana");
    List<OpenWatch> phone = attend(west.connect(CallerSettings.defaults()), "ana");
    Loop loop = slow.process().newLoop();
    slow.process().pause(3000);
    world.runForMs(4000);
    keepBusy(slow.process(), loop, 13_000, world.millis() + STARVED_MS);
    world.runForMs(100);

    west.nodes().getLast().losePower();
    world.runForMs(6000);
    phone.forEach(Runnable::run);
    world.runForMs(STARVED_MS + SETTLE_MS);

    for (int i = 0; i < INNS; i++) {
      assertThat(history(reader, i)).containsExactly("ana came");
    }
  }

  /** X11702: nor while the shard is new. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 130_000})
  void oneGatewayThatStaysSlowDelaysNobodyElsesLeave(int slowForMs) {
    SimRegion west = start("west");
    SimClient reader = openInns(west);
    SimClient slow = west.connect(CallerSettings.defaults());
    attend(slow, "ana");
    List<OpenWatch> bo = attend(west.connect(CallerSettings.defaults()), "bo");
    keepBusy(slow.process(), slow.process().newLoop(), 3000, Long.MAX_VALUE);
    world.runForMs(slowForMs);

    bo.forEach(Runnable::run);
    world.runForMs(12_000);

    assertThat(history(reader, 0)).containsExactly("ana came", "bo came", "bo left");
  }

  @Test
  void aHostThatIsSlowToAnswerIsNotAskedForEverythingAgain() {
    SimRegion west = cluster.start(new RegionShape("west", 1, 1, 1, 64 << 20));
    openInns(west);
    SimClient gateway = west.connect(CallerSettings.defaults());
    attend(gateway, "ana");
    List<Message> sent = new ArrayList<>();
    cluster.internet().onSend((_, message) -> sent.add(message));

    west.nodes().getFirst().process().pause(6000);
    world.runForMs(5900);

    assertThat(sent)
        .hasAtLeastOneElementOfType(CallMessage.Renew.class)
        .doesNotHaveAnyElementsOfTypes(CallMessage.Await.class);
  }

  private SimCluster newCluster() {
    return new SimCluster(world, new Catalog(List.of(InnType.INSTANCE)), Wiring.DIRECT);
  }

  private SimRegion start(String name) {
    return cluster.start(new RegionShape(name, 3, 1, 1, 64 << 20));
  }

  private SimClient openInns(SimRegion home) {
    SimClient client = home.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(3000);
    for (int i = 0; i < INNS; i++) {
      client.caller().call(InnRef.Requests.add("inn" + i, 0), _ -> {});
    }
    world.runForMs(2000);
    return client;
  }

  private List<OpenWatch> attend(SimClient gateway, String player) {
    List<OpenWatch> watches = new ArrayList<>();
    for (int i = 0; i < INNS; i++) {
      watches.add(
          (OpenWatch) gateway.caller().watch(InnRef.Requests.attend("inn" + i, player), _ -> {}));
    }
    ping(gateway.process().newLoop(), watches);
    world.runForMs(2000);
    return watches;
  }

  /** As on a socket, the pong is read in a later turn, and is dated by its ping. */
  private static void ping(Loop loop, List<OpenWatch> watches) {
    long pingMs = loop.millis();
    loop.scheduleMs(20, () -> watches.forEach(it -> it.wasAliveAt(pingMs)));
    loop.scheduleMs(Silences.PING_MS, () -> ping(loop, watches));
  }

  private void starve(SimProcess process, int forMs) {
    long turnMs = world.random().nextInt(200, LONGEST_TURN_MS);
    keepBusy(process, process.newLoop(), turnMs, world.millis() + forMs);
  }

  /** All that waits is seen to between two turns, and what follows from it after the next. */
  private void keepBusy(SimProcess process, Loop loop, long turnMs, long untilMs) {
    if (world.millis() < untilMs) {
      loop.schedule(
          0,
          () -> {
            process.work(turnMs);
            keepBusy(process, loop, turnMs, untilMs);
          });
    }
  }

  private List<String> history(SimClient reader, int inn) {
    List<Answer> answers = new ArrayList<>();
    reader.caller().call(InnRef.Requests.history("inn" + inn), answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 15_000)).isTrue();
    byte[] result = Objects.requireNonNull(((Answer.Confirmed) answers.getFirst()).result());
    return InnType.HISTORY.decode(result);
  }
}
