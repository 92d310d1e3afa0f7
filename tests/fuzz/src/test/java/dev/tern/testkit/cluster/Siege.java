package dev.tern.testkit.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Request;
import dev.tern.core.call.AnswerCodec;
import dev.tern.core.call.CallMessage;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.HostStats;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import dev.tern.fuzz.LoggedErrors;
import dev.tern.store.raft.group.Replica;
import dev.tern.testkit.probe.MultiProbeRef;
import dev.tern.testkit.probe.MultiProbeType;
import dev.tern.testkit.probe.SingleProbeRef;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Two simulated regions, with an attacker and an honest client in each. */
final class Siege {
  private static final Catalog PROBES =
      new Catalog(List.of(SingleProbeType.INSTANCE, MultiProbeType.INSTANCE));

  final World world = new World(1);
  final SimCluster cluster =
      new SimCluster(
          world,
          PROBES,
          new Wiring() {
            @Override
            public Store store(Store store, Loop loop) {
              return limited(store);
            }
          });
  final List<Peer> hosts = new ArrayList<>();
  final Set<Long> unanswered = new HashSet<>();

  long resultBytes;

  Siege() {
    for (String name : List.of("west", "east")) {
      SimRegion region = cluster.start(new RegionShape(name, 1, 1, 1, 1 << 20));
      region.connect(CallerSettings.defaults());
      SimProcess attacker = new SimProcess(world, name, "attacker", SimProcess.Role.CLIENT);
      Network network = cluster.internet.bind(attacker, new Address(name, "attacker", 0, 0));
      network.listen(Protocol.CALL, (_, message) -> hear(CallMessage.read(message)));
      hosts.add(network.peer(region.seeds().getFirst()));
    }
    awaitReady();
  }

  void restart() {
    cluster.nodes().forEach(SimNode::crash);
    cluster.nodes().forEach(SimNode::start);
    awaitReady();
  }

  private void awaitReady() {
    assertThat(cluster.awaitReady(20_000)).isTrue();
    world.runForMs(2000);
  }

  void send(Peer host, long ticket, CallMessage message) {
    if (message instanceof CallMessage.Call || message instanceof CallMessage.Inquiry) {
      unanswered.add(ticket);
    }
    host.send(message);
  }

  /** The real store fails a commit that does not fit its log, each time that it is sent. */
  private static Store limited(Store store) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("commit") && arguments[1] instanceof Commit commit) {
            assertThat(commit.bytes().length).isLessThan(Replica.MAX_ENTRY_BYTES);
          }
          return method.invoke(store, arguments);
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
  }

  private void hear(CallMessage message) {
    if (message instanceof CallMessage.Reply reply) {
      assertThat(unanswered.remove(reply.ticket())).as("the first reply to %s", reply).isTrue();
      resultBytes += AnswerCodec.payloadBytes(reply.answer());
    }
  }

  void requireService() {
    List<Answer> ends = new ArrayList<>();
    List<Request> requests = new ArrayList<>();
    for (String key : Hostile.KEYS.subList(0, 3)) {
      requests.add(SingleProbeRef.Requests.append(key, 0, 0));
      requests.add(MultiProbeRef.Requests.append(key, 0, 0));
    }
    for (SimRegion region : cluster.regions()) {
      requests.forEach(it -> region.clients().getFirst().caller().callOnce(it, true, ends::add));
    }
    world.runUntil(() -> ends.size() == 2 * requests.size(), 2000);
    LoggedErrors.requireNone();
    assertThat(cluster.count(HostStats.Event.SHARD_CRASHED)).isZero();
    assertThat(cluster.count(HostStats.Event.CHECKSUM_MISMATCH)).isZero();
    assertThat(ends).hasSize(2 * requests.size()).hasOnlyElementsOfType(Answer.Confirmed.class);
  }
}
