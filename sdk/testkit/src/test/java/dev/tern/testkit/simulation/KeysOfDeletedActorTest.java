package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A copy has a state without its keys, and the actor is deleted before it can fetch them. */
final class KeysOfDeletedActorTest {
  private static final ActorType<?> LOBBY =
      CompiledActors.type(
          "Lobby",
          Instances.MULTI,
          """
          long count;
          @Update String add() { count++; return "x".repeat(40_000); }
          @Update void delete(UpdateContext context) { context.delete(); }
          @Update void clear(UpdateContext context) { context.clear(); }
          """);

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(world, new Catalog(List.of(LOBBY)), Wiring.DIRECT);
  private final SimRegion home = cluster.start(new RegionShape("home", 1, 1, 1, 1 << 30));
  private final SimRegion far = cluster.start(new RegionShape("far", 1, 1, 1, 1 << 30));
  private final SimClient atHome = home.connect(CallerSettings.defaults());
  private final SimClient abroad = far.connect(CallerSettings.defaults());
  private final SimLinks.Cut partition = (from, to) -> !from.region().equals(to.region());

  @ParameterizedTest
  @CsvSource({"clear, false", "clear, true", "delete, true"})
  void chosenKeysGetTheirVerdictsOnceTheCutHasHealed(String end, boolean homeRestarts) {
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    call(atHome, "add", "first");
    call(abroad, "add", "second");
    cluster.links().loseBehindCuts();
    cluster.links().add(partition);
    for (int i = 0; i < 1000; i++) {
      call(atHome, "add", "missed " + i);
    }
    cluster.links().remove(partition);
    assertThat(world.runUntil(() -> cluster.count(HostStats.Event.KEY_GAP) > 0, 30_000)).isTrue();
    cluster.links().add(partition);
    world.runForMs(1000);
    assertThat(call(abroad, "add", "early")).isInstanceOf(Answer.Refused.class);
    assertThat(call(atHome, end, "end")).isInstanceOf(Answer.Confirmed.class);
    if (homeRestarts) {
      home.nodes().forEach(SimNode::crash);
      home.nodes().forEach(SimNode::start);
    }
    world.runForMs(10 * 60_000);

    cluster.links().remove(partition);
    world.runForMs(10_000);

    assertThat(call(abroad, "add", "new"))
        .isInstanceOf(end.equals("clear") ? Answer.Confirmed.class : Answer.Rejected.class);
  }

  private Answer call(SimClient client, String method, String key) {
    Request update = CompiledActors.request(LOBBY, "lobby", method, new Output());
    List<Answer> answers = new ArrayList<>();
    client.caller().callOnce(update.withIdempotencyKey(key), true, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 3000)).isTrue();
    return answers.getFirst();
  }
}
