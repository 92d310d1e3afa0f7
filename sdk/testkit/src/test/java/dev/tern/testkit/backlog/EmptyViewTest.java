package dev.tern.testkit.backlog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Loop;
import dev.tern.core.schema.Catalog;
import dev.tern.core.store.Store;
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
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A copy that is cut off has spent long on an update that it then refused, so has no journal. */
final class EmptyViewTest {
  private static final SimLinks.Cut PARTITION = (from, to) -> !from.region().equals(to.region());

  private final World world = new World(1);
  private final SimCluster cluster =
      new SimCluster(
          world,
          new Catalog(List.of(SharedKilnType.INSTANCE)),
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              Effort.LOOPS.add(loop);
              return store;
            }
          });
  private final SimRegion home = cluster.start(new RegionShape("home", 1, 1, 1, 1 << 30));
  private final SimRegion far = cluster.start(new RegionShape("far", 1, 1, 1, 1 << 30));
  private final SimClient atHome = home.connect(CallerSettings.defaults());
  private final SimClient away = far.connect(CallerSettings.defaults());
  private final SimClient quitter = far.connect(CallerSettings.defaults());

  @AfterEach
  void forgetTheLoops() {
    Effort.LOOPS.clear();
  }

  @Test
  void itsSuccessorCanLoadIt() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(12_000);
    Request quick = SharedKilnRef.Requests.fire("kiln", 0);
    ask(atHome, quick);
    world.runForMs(2000);
    cluster.links().add(PARTITION);
    world.runForMs(2000);
    SimNode host = far.nodes().getFirst();
    host.process().starve(10_000, Effort.READING_NANOS);

    quitter.caller().call(SharedKilnRef.Requests.overheat("kiln"), _ -> {});
    world.runForMs(100);
    quitter.process().kill();
    world.runForMs(700);
    Request malformed = Request.of(quick.method(), "kiln", new byte[0]);
    assertThat(ask(away, malformed)).isInstanceOf(Answer.Invalid.class);
    world.runForMs(3000);
    host.crash();
    host.start();
    cluster.links().remove(PARTITION);
    world.runForMs(20_000);

    assertThat(ask(away, quick)).isInstanceOf(Answer.Confirmed.class);
  }

  private Answer ask(SimClient by, Request request) {
    List<Answer> answers = new ArrayList<>();
    by.caller().callOnce(request, true, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 5000)).isTrue();
    return answers.getFirst();
  }
}
