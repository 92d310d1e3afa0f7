package dev.tern.simulator.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.link.ShardEnvelope;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.port.Address;
import dev.tern.core.standby.NeedsNetwork;
import dev.tern.core.standby.StandbyGate;
import dev.tern.core.store.LogVector;
import dev.tern.testkit.cluster.RegionShape;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A host may answer one of another region on the network whose messages bear their needs. */
class ForeignNeedsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyThoseOfItsOwnRegionAreTaken(boolean own) {
    World world = new World(1);
    StandbyCluster sites = new StandbyCluster(world, true);
    SimRegion home = sites.cluster.start(new RegionShape("home", 1, 1, 1, 1 << 20));
    SimRegion abroad = sites.cluster.start(new RegionShape("abroad", 1, 1, 1, 1 << 20));
    sites.awaitServing();
    sites.awaitProtected();
    SimRegion sender = own ? home : abroad;
    int from = sender.entry().orElseThrow().id();
    StandbyGate gate = home.nodes().getFirst().hosts().getFirst().standbyGate();
    LogVector needs = gate.seen().raised(0, 1_000_000);
    ShardEnvelope nothing =
        new ShardEnvelope(
            from, home.entry().orElseThrow().id(), 0, new ShardMessage.Marks(List.of()));

    SimProcess host = new SimProcess(world, sender.name(), "other", SimProcess.Role.CLIENT);
    sites
        .cluster
        .internet()
        .bind(host, new Address(sender.name(), "other", 0, 0))
        .peer(home.seeds().getFirst())
        .send(new NeedsNetwork.WithNeeds(from, needs, nothing));
    world.runForMs(300);

    assertThat(gate.seen().reaches(needs)).isEqualTo(own);
  }
}
