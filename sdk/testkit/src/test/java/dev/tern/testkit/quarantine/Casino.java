package dev.tern.testkit.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.RunStopped;
import dev.tern.core.ActorId;
import dev.tern.core.access.AccessRule;
import dev.tern.core.access.KeyPattern;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.quarantine.Quarantine;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Two secured regions of tables and halls, with an honest player and a rogue. */
abstract class Casino {
  final World world = new World(1);
  final SimCluster cluster =
      new SimCluster(
          world, new Catalog(List.of(TableType.INSTANCE, HallType.INSTANCE)), Wiring.DIRECT);
  final SimRegion home;
  final SimRegion away;
  final SimClient honest;
  final SimClient rogue;

  Casino() {
    Fouls.STOPS.remove();
    Fouls.KIND.remove();
    Fouls.BEGUN.remove();
    Fouls.CUT_SHORT.remove();
    KeyPattern any = KeyPattern.parse("*");
    cluster.secure(
        List.of(
            new AccessRule(AccessRule.ANY, "Table", any, Set.of(AccessRule.ANY, "play")),
            new AccessRule(AccessRule.ANY, "Hall", any, Set.of(AccessRule.ANY))),
        VerifiedToken.OPEN);
    home = cluster.start(new RegionShape("home", 3, 1, 1, 1 << 30));
    away = cluster.start(new RegionShape("away", 1, 1, 1, 1 << 30));
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    honest = connect(home, "honest");
    rogue = connect(home, "rogue");
  }

  void condemn(ActorId actor, int method) {
    SimNode dying = home.nodes().getLast();
    dying.condemnAndCrash(actor, method);
    world.runForMs(5000);
    dying.start();
    world.runForMs(5000);
  }

  /** Has a move of the player's stopped for memory, which ends its node. */
  void leak(SimClient player) {
    Fouls.KIND.set(RunStopped.Kind.MEMORY);
    call(player, move("leaky", true));
    endNodesThatLeaked();
  }

  void endNodesThatLeaked() {
    List<SimNode> dying =
        home.nodes().stream()
            .filter(it -> it.quarantine().distressCalls().mayHaveLeaked())
            .toList();
    dying.forEach(SimNode::runOutOfMemory);
    world.runForMs(5000);
    dying.forEach(SimNode::start);
    world.runForMs(5000);
  }

  void assertStopsAndBans(int stops, String onlyBanned) {
    Quarantine operator = home.nodes().getFirst().quarantine();
    assertThat(operator.bans().stream().map(operator::describe))
        .containsExactlyInAnyOrder(
            "move of every Table, for " + onlyBanned,
            "move of every Table, for new letters of " + onlyBanned);
    assertThat(stops()).isEqualTo(stops);
  }

  void restartAll() {
    home.nodes().forEach(SimNode::crash);
    home.nodes().forEach(SimNode::start);
    world.runForMs(15_000);
  }

  SimClient connect(SimRegion region, String subject, String... roles) {
    VerifiedToken pass = VerifiedToken.until(Long.MAX_VALUE, Identity.of(subject, roles));
    SimClient client = region.connect(CallerSettings.defaults(), pass);
    world.runForMs(1000);
    return client;
  }

  Answer call(SimClient client, Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    world.runForMs(2500);
    return answers.getLast();
  }

  long moves(String key) {
    Answer answer = call(honest, TableRef.Requests.moves(key, false).withView(View.LATEST));
    return TableType.MOVES.decode(Objects.requireNonNull(((Answer.Confirmed) answer).result()));
  }

  static Request move(String key, boolean foul) {
    return TableRef.Requests.move(key, foul);
  }

  static Request enter(boolean risky) {
    return HallRef.Requests.enter("h", risky);
  }

  static int stops() {
    return Fouls.STOPS.get()[0];
  }

  static void assertQuarantined(Answer answer) {
    assertThat(answer)
        .isInstanceOfSatisfying(
            Answer.Invalid.class, it -> assertThat(it.reason()).contains("quarantined"));
  }
}
