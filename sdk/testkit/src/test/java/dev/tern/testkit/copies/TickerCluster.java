package dev.tern.testkit.copies;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** A near region whose client updates a {@link Ticker}, and a far one that has its sequencer. */
final class TickerCluster {
  static final String KEY = "ticker";

  final World world;
  final SimCluster cluster;
  final SimRegion near;
  final SimClient client;
  final SimClient farClient;
  private long lastNumber;

  TickerCluster(long seed, int nearNodes) {
    this(seed, nearNodes, Wiring.DIRECT);
  }

  TickerCluster(long seed, int nearNodes, Wiring wiring) {
    world = new World(seed);
    cluster =
        new SimCluster(
            world, new Catalog(List.of(TickerType.INSTANCE, CorkboardType.INSTANCE)), wiring);
    near = cluster.start(new RegionShape("near", nearNodes, 1, 1, 1 << 30));
    SimRegion far = cluster.start(new RegionShape("far", 1, 1, 1, 1 << 30));
    client = near.connect(CallerSettings.defaults());
    farClient = far.connect(CallerSettings.defaults());
    assertThat(cluster.awaitReady(10_000)).isTrue();
    world.runForMs(3000);
    call(farClient, TickerRef.Requests.publish(KEY, 0));
    world.runForMs(2000);
    call(client, TickerRef.Requests.ticks(KEY));
    world.runForMs(2000);
  }

  /** The next tick, which is late if it is applied after one that is made later. */
  Request tick(boolean keyed) {
    Request tick = TickerRef.Requests.tick(KEY, ++lastNumber, new byte[0]);
    return keyed ? tick.withIdempotencyKey("tick-" + lastNumber) : tick;
  }

  /** Has so many keyed ticks confirmed, at 20,000 a second. */
  void storeKeys(int count) {
    for (int i = 1; i <= count; i++) {
      client.caller().call(tick(true), _ -> {});
      if (i % 200 == 0) {
        world.runForMs(10);
      }
    }
    world.runForMs(4000);
  }

  /** Returns at once, with the list that will get the answers. */
  List<Answer> submit(Request request) {
    List<Answer> answers = new ArrayList<>();
    client.caller().call(request, answers::add);
    return answers;
  }

  /** Runs until the first answer. */
  List<Answer> call(SimClient by, Request request) {
    List<Answer> answers = new ArrayList<>();
    by.caller().call(request, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 2000)).isTrue();
    return answers;
  }

  long latest(Request query) {
    return valueOf(call(farClient, query.withView(View.LATEST)).getFirst());
  }

  /** The name of the node that serves an actor's copy in the near region. */
  String ownerOf(ActorId actor) {
    return Objects.requireNonNull(client.routes().owner(actor.shard())).host();
  }

  SimNode owner() {
    return ownerOf(TickerType.INSTANCE, KEY);
  }

  SimNode ownerOf(ActorType<?> type, String key) {
    String name = ownerOf(ActorId.of(type.id(), key));
    return near.nodes().stream().filter(it -> it.name().equals(name)).findFirst().orElseThrow();
  }

  SimLinks.Cut cut(SimLinks.Cut cut) {
    cluster.links().add(cut);
    return cut;
  }

  SimLinks.Cut cutOff(SimProcess process) {
    return cut((from, to) -> from == process || to == process);
  }

  static long valueOf(Answer answer) {
    byte[] result =
        answer instanceof Answer.Tentative it ? it.result() : ((Answer.Confirmed) answer).result();
    return TickerType.TICKS.decode(Objects.requireNonNull(result));
  }
}
