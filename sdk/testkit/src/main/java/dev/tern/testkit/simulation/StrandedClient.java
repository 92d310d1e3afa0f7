package dev.tern.testkit.simulation;

import static java.util.function.UnaryOperator.identity;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.core.ActorId;
import dev.tern.core.port.Address;
import dev.tern.testkit.cluster.SimClient;
import dev.tern.testkit.cluster.SimNode;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.history.Intent;
import dev.tern.testkit.history.ProbedActor;
import dev.tern.testkit.probe.SingleProbeType;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * A client goes on calling a host that has been replaced, while another writes at the new one. A
 * storm strands clients too, but they seldom call the right actor before they find the new host.
 */
final class StrandedClient {
  private static final long STRANDED_MS = 10_000;
  private static final ProbedActor SUBJECT = new ProbedActor(Instances.SINGLE, "one");
  private static final long CALL_GAP_MS = 100;

  private StrandedClient() {}

  /** The first nodes are the region's witnesses, and so many of them are cut off with the host. */
  static void play(
      Simulation run, SimRegion region, int companions, BiConsumer<Simulation, SimClient> call) {
    World world = run.cluster.world();
    SimClient stranded = run.recorder.connect(region);
    SimClient free = run.recorder.connect(region);
    world.runForMs(3000);
    append(run, free);
    world.runForMs(1000);
    run.nemesis.strand(
        withCompanions(host(stranded), companions), stranded.process(), true, STRANDED_MS);
    for (long ms = 0; ms < STRANDED_MS; ms += CALL_GAP_MS) {
      call.accept(run, stranded);
      append(run, free);
      world.runForMs(CALL_GAP_MS);
    }
  }

  private static List<SimNode> withCompanions(SimNode host, int count) {
    List<SimNode> all = host.region().nodes();
    String coordinator = host.status().coordinator() instanceof Address it ? it.host() : "";
    Stream<SimNode> others =
        all.stream().filter(it -> it != host && !it.name().equals(coordinator));
    return Stream.concat(Stream.of(host), others.limit(count)).toList();
  }

  private static SimNode host(SimClient client) {
    int shard = ActorId.of(SingleProbeType.INSTANCE.id(), SUBJECT.key()).shard();
    Address owner = Objects.requireNonNull(client.routes().owner(shard));
    return client.region().nodes().stream()
        .filter(it -> it.name().equals(owner.host()))
        .findFirst()
        .orElseThrow();
  }

  static void read(Simulation run, SimClient client) {
    run.recorder.read(client, SUBJECT, View.LATEST, identity());
  }

  static void append(Simulation run, SimClient client) {
    run.recorder.append(client, SUBJECT, Intent.Append.plain(run.workload.nextTag()), identity());
  }
}
