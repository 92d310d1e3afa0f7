package dev.tern.testkit.simulation;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Loop;
import dev.tern.core.port.Result;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.Store;
import dev.tern.testkit.backlog.RealmRef;
import dev.tern.testkit.backlog.RealmType;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.Wiring;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A reminder in a time zone that the node's JVM lacks, for which a misspelt one stands here. */
final class UnknownZoneTest {
  private static final String KNOWN = "Asia/Kathmandu";
  private static final String UNKNOWN = "Asia/Kathmand_";

  private boolean lacksZone;
  private final Scenario scenario =
      new Scenario(
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              return new RenamingStore(store);
            }
          });

  @Test
  void itWaitsForANodeThatKnowsTheZoneAndCostsNothingElse() {
    scenario.deploy(new Catalog(List.of(RealmType.INSTANCE)));
    scenario.settled(scenario.inEast, RealmRef.Requests.turnDailyIn("ana", 30_000, KNOWN));

    restartEast(true);
    scenario.world.runForMs(40_000);
    assertThat(scenario.cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
    assertThat(scenario.confirmed(scenario.inEast, RealmRef.Requests.grow("ana", 7))).isEqualTo(7);
    assertThat(scenario.confirmed(scenario.inEast, RealmRef.Requests.turns("ana"))).isEqualTo(0);

    restartEast(false);
    scenario.world.runForMs(10_000);
    assertThat(scenario.confirmed(scenario.inEast, RealmRef.Requests.turns("ana"))).isEqualTo(1);
  }

  private void restartEast(boolean lackingZone) {
    scenario.east.nodes().forEach(SimNode::crash);
    lacksZone = lackingZone;
    scenario.east.nodes().forEach(SimNode::start);
    assertThat(scenario.cluster.awaitReady(10_000)).isTrue();
  }

  private final class RenamingStore extends ForwardingStore {
    RenamingStore(Store store) {
      super(store);
    }

    @Override
    public void read(Mark mark, byte[] key, Consumer<Result<Optional<byte[]>>> done) {
      super.read(
          mark,
          key,
          result ->
              done.accept(
                  result instanceof Result.Ok<Optional<byte[]>>(Optional<byte[]> value)
                      ? new Result.Ok<>(value.map(this::renamed))
                      : result));
    }

    private byte[] renamed(byte[] stored) {
      String text = new String(stored, ISO_8859_1);
      return (lacksZone ? text.replace(KNOWN, UNKNOWN) : text.replace(UNKNOWN, KNOWN))
          .getBytes(ISO_8859_1);
    }
  }
}
