package dev.tern.store.raft.standby;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Protocol;
import dev.tern.core.port.Result;
import dev.tern.core.store.DiskRoom;
import dev.tern.store.raft.wire.GuestId;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.store.raft.wire.ReplicaReply.Verdict;
import dev.tern.testkit.world.SimLinks;
import dev.tern.testkit.world.SimNetwork;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A region ships to a guest's group on nodes 1 to 3. The holder's one seed, node 0, has none. */
class GuestLeaderSearchTest {
  private static final int PATIENCE_MS = 2500;
  private static final int ELECTION_MS = 600;
  private static final int NOBODY = -1;
  private static final List<Address> NODES =
      IntStream.range(0, 4)
          .mapToObj(it -> new Address("holder", "host" + it, 7000, StandbyAgent.ENDPOINT))
          .toList();
  private static final Topology.Region HOLDER =
      new Topology.Region(2, "holder", Topology.Standing.ACTIVE, 0, NODES.subList(0, 1));

  private final List<SimProcess> processes = new ArrayList<>();
  private World world;
  private HolderClient client;
  private int leader = 1;
  private int logMs = 1;
  private int taken;
  private int failed;
  private int arrivedElsewhere;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void aFrozenLeadersSuccessorIsFoundSoonAfterItsElection(long seed) {
    start(seed);
    processes.get(leader).pause(20_000);
    leader = NOBODY;
    world.runForMs(ELECTION_MS);
    leader = 3;
    int before = taken;

    assertThat(world.runUntil(() -> taken > before, 1000)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aLeaderThatIsOnlySlowIsKept(long seed) {
    start(seed);
    logMs = PATIENCE_MS - 500;
    int before = taken;

    world.runForMs(10_000);

    assertThat(failed).isZero();
    assertThat(taken - before).isGreaterThan(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void nobodyElseIsAskedWhileTheLeaderAnswers(long seed) {
    start(seed);

    world.runForMs(10_000);

    assertThat(arrivedElsewhere).isZero();
  }

  private void start(long seed) {
    world = new World(seed);
    SimNetwork network = new SimNetwork(world, new SimLinks(world));
    for (int node = 0; node < NODES.size(); node++) {
      serve(node, network);
    }
    SimProcess shipper = new SimProcess(world, "home", "shipper", SimProcess.Role.NODE);
    Address address = new Address("home", "shipper", 7000, StandbyAgent.ENDPOINT);
    Loop loop = shipper.newLoop();
    client = HolderClient.on(loop, network.bind(shipper, address), PATIENCE_MS);
    loop.execute(() -> ship(loop));
    world.runForMs(5000);
    assertThat(taken).isPositive();
    failed = 0;
    arrivedElsewhere = 0;
  }

  private void serve(int node, SimNetwork network) {
    SimProcess process = new SimProcess(world, "holder", "node" + node, SimProcess.Role.NODE);
    processes.add(process);
    Loop loop = process.newLoop();
    network
        .bind(process, NODES.get(node))
        .listen(
            Protocol.STANDBY,
            (from, message) -> {
              long id = ((HolderMessage.Arrived) HolderMessage.read(message)).id();
              if (node == leader) {
                ReplicaReply done = new ReplicaReply(id, Verdict.DONE, new byte[0]);
                loop.scheduleMs(logMs, () -> from.send(new HolderMessage.Logged(done)));
              } else {
                arrivedElsewhere++;
                from.send(
                    new HolderMessage.Logged(
                        ReplicaReply.refusal(id, Verdict.ELSEWHERE, "it does not lead"),
                        node == 0 || leader == NOBODY
                            ? NODES.subList(1, 4)
                            : List.of(NODES.get(leader)),
                        DiskRoom.AMPLE));
              }
            });
  }

  /** One entry at a time. */
  private void ship(Loop loop) {
    client.send(
        new GuestId(1, 1, 1),
        HOLDER,
        0,
        out -> out.writeByte(0),
        result -> {
          if (result instanceof Result.Ok<Input>) {
            taken++;
          } else {
            failed++;
          }
          loop.scheduleMs(10, () -> ship(loop));
        });
  }
}
