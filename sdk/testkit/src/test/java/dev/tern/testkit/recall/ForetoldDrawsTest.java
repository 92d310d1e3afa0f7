package dev.tern.testkit.recall;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.core.access.VerifiedToken;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.schema.Catalog;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.Wiring;
import dev.tern.testkit.junit.SimulatedTern;
import dev.tern.testkit.world.World;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * A player picks his call's id and can guess the time, so a draw must depend on more than those.
 */
final class ForetoldDrawsTest {
  @Test
  void aPlayerCannotRehearseHisDrawOnClustersOfHisOwn() {
    List<Long> rehearsed = LongStream.rangeClosed(-5, 5).mapToObj(offMs -> draw(2, offMs)).toList();

    assertThat(draw(1, 0)).as("the real draw").isNotIn(rehearsed);
  }

  @Test
  void norIsHisClientToldTheSecret() {
    SimCluster cluster =
        new SimCluster(new World(1), new Catalog(List.of(PunterType.INSTANCE)), Wiring.DIRECT);
    cluster.secure(List.of(), VerifiedToken.until(Long.MAX_VALUE, Identity.of("mallory")));
    SimClient client =
        cluster.start(new RegionShape("west", 1, 1, 1, 1 << 20)).connect(CallerSettings.defaults());

    cluster.world().runUntil(client::connected, 20_000);

    assertThat(client.connected()).isTrue();
    assertThat(cluster.directory().topology().schemas().secret()).isNotZero();
    assertThat(client.routes().topology().schemas().secret()).isZero();
  }

  /** Clusters with different seeds share a clock, and no secret. */
  private static long draw(long seed, long offMs) {
    try (SimulatedTern tern =
        new SimulatedTern(List.of("virginia"), 1, seed, List.of(PunterType.INSTANCE))) {
      PunterRef punter = PunterRef.of(tern.in("virginia"), "mallory");
      punter.earn(1).join();
      tern.advance(Duration.ofSeconds(20).plusMillis(offMs).minus(tern.elapsed()));
      return punter.withIdempotencyKey("lucky").draw().join();
    }
  }
}
