package dev.tern.testkit.backlog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.View;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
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

/** A home region that has the sequencers of {@link Vault}s, and one node far away. */
final class VaultCluster {
  static final String KEY = "vault";

  private static final SimLinks.Cut PARTITION = (from, to) -> !from.region().equals(to.region());

  private static final SimLinks.Cut OUTWARD =
      (from, to) -> from.region().equals("away") && to.region().equals("home");

  final World world = new World(1);
  final SimCluster cluster;
  final SimRegion home;
  final SimClient atHome;
  final SimClient away;
  private final SimNode awayNode;

  VaultCluster(long awayMemoryBytes) {
    Effort.LOOPS.clear();
    Wiring wiring =
        new Wiring() {
          @Override
          public Store store(Store store, Loop loop) {
            Effort.LOOPS.add(loop);
            return store;
          }
        };
    cluster = new SimCluster(world, new Catalog(List.of(VaultType.INSTANCE)), wiring);
    home = cluster.start(new RegionShape("home", 1, 1, 1, 1 << 30));
    SimRegion far = cluster.start(new RegionShape("away", 1, 1, 1, awayMemoryBytes));
    atHome = home.connect(CallerSettings.defaults());
    away = far.connect(CallerSettings.defaults());
    awayNode = far.nodes().getFirst();
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(12_000);
    for (String key : List.of(KEY, "bystander")) {
      submit(atHome, VaultRef.Requests.enter(key));
      world.runForMs(2000);
      submit(away, VaultRef.Requests.entries(key));
      world.runForMs(2000);
    }
  }

  void partition() {
    cluster.links().add(PARTITION);
    world.runForMs(2000);
  }

  void heal() {
    cluster.links().remove(PARTITION);
  }

  /** The far region gets the home's news, and its own updates stay where they are. */
  void healForOnePush() {
    heal();
    cluster
        .internet()
        .onSend(
            (_, message) -> {
              if (message instanceof ShardEnvelope it && it.body() instanceof ShardMessage.Submit) {
                cluster.links().add(OUTWARD);
              }
            });
  }

  void restartAway() {
    awayNode.crash();
    awayNode.start();
  }

  void evictAway() {
    awayNode.evictIdle();
  }

  void pauseAway(long ms) {
    awayNode.process().pause(ms);
  }

  /** From now on, {@link Effort} takes its time in the far region. */
  void slowDownAway() {
    awayNode.process().starve(600_000, Effort.READING_NANOS);
  }

  /** Returns at once, with the list that will get the answers. */
  List<Answer> submit(SimClient by, Request request) {
    List<Answer> answers = new ArrayList<>();
    by.caller().call(request, answers::add);
    return answers;
  }

  /** The far region's first answer to one attempt. */
  Answer ask(Request request) {
    List<Answer> answers = new ArrayList<>();
    away.caller().callOnce(request, false, answers::add);
    assertThat(world.runUntil(() -> !answers.isEmpty(), 5000)).isTrue();
    return answers.getFirst();
  }

  /** Reads another actor in the far region again and again, and gives the longest wait. */
  long longestBystanderWaitMs(long forMs) {
    long longestMs = 0;
    for (long endMs = world.millis() + forMs; world.millis() < endMs; world.runForMs(20)) {
      long beganMs = world.millis();
      assertThat(ask(VaultRef.Requests.entries("bystander"))).isInstanceOf(Answer.Confirmed.class);
      longestMs = Math.max(longestMs, world.millis() - beganMs);
    }
    return longestMs;
  }

  long entries(View view) {
    return entriesIn(ask(VaultRef.Requests.entries(KEY).withView(view)));
  }

  static long entriesIn(Answer answer) {
    assertThat(answer).isInstanceOfAny(Answer.Tentative.class, Answer.Confirmed.class);
    byte[] result =
        answer instanceof Answer.Tentative it ? it.result() : ((Answer.Confirmed) answer).result();
    return VaultType.ENTRIES.decode(requireNonNull(result));
  }
}
