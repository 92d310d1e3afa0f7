package dev.tern.server.sight;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.cluster.RemoteRoutes;
import dev.tern.core.schema.Catalog;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.raft.node.DiskStatus;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One real census, over real sockets, of a region whose other nodes only have reports to give. */
class RegionPollerTest {
  private static final int NODES = 200;

  private final List<Transport> transports = new ArrayList<>();
  private final AtomicInteger questions = new AtomicInteger();

  @AfterEach
  void close() {
    transports.parallelStream().forEach(Transport::close);
  }

  @Test
  void twoHundredNodesAreAddedUpAndTheSilentOneIsNamed() {
    Endpoint own = listen();
    List<Map<String, String>> founders = new ArrayList<>();
    for (int node = 1; node < NODES; node++) {
      Endpoint loop = listen();
      founders.add(
          Map.of("name", "n" + node, "zone", "z", "address", "127.0.0.1:" + loop.address().port()));
      if (node != 7) {
        answerAs("n" + node, loop);
      }
    }
    NodeConfig config =
        NodeConfig.of(
            Map.of(
                "name",
                "n0",
                "region",
                "east",
                "data_dir",
                "-",
                "network.port",
                own.address().port(),
                "store.founders",
                founders));
    ObservedNode subject =
        new ObservedNode(
            config,
            new Catalog(List.of()),
            List.of(),
            own,
            new RemoteRoutes(own, own, List.of(own.address())),
            Map::of,
            () -> 0,
            () -> DiskStatus.WELL,
            Map::of,
            List::of,
            Map::of,
            () -> CompletableFuture.completedFuture(List.of()),
            Map.of());
    RegionPoller census =
        own.submit(() -> new RegionPoller(own, new StatusRpc(own), subject)).join();
    assertThat(questions).as("questions while nobody looks").hasValue(0);

    List<ClusterOverview.Report> reports =
        own.submit(
                () -> ObservedNode.all(List.of(census.take(MetricsInterval.KEPT), census.take(5))))
            .join()
            .join();

    assertThat(questions).as("questions for two who look").hasValue(NODES - 2);
    ClusterOverview.Report report = reports.getFirst();
    assertThat(report.nodes())
        .hasSize(NODES)
        .filteredOn(it -> it.state() != ClusterOverview.Node.State.READY)
        .containsExactly(ClusterOverview.Node.silent("n7"));
    assertThat(report.history()).hasSize(MetricsInterval.KEPT);
    assertThat(report.history().getLast().callsPerSecond()).isEqualTo(50.0 * (NODES - 2));
    assertThat(report.history().getLast().p50Ms())
        .as("halfway through the second bucket")
        .isEqualTo(0.75);
  }

  private void answerAs(String name, Endpoint loop) {
    HistogramCounts some = new HistogramCounts(new long[] {10, 80, 10});
    NodeReport report =
        new NodeReport(
            new ClusterOverview.Node(
                name,
                "z",
                ClusterOverview.Node.State.READY,
                List.of(),
                5,
                0,
                0,
                0,
                null,
                List.of(),
                DiskStatus.WELL,
                List.of()),
            List.of(),
            List.of(),
            LongStream.range(0, MetricsInterval.KEPT)
                .mapToObj(it -> new MetricsInterval(it, 100, 0, 0, 0, some, some, some))
                .toList());
    new StatusRpc(loop)
        .serve(
            RegionPoller.NODE,
            _ -> {
              questions.incrementAndGet();
              return CompletableFuture.completedFuture(report);
            });
    // So that the census does not wait for the mapper to be built and compiled.
    StatusJson.read(StatusJson.write(report), NodeReport.class);
  }

  private Endpoint listen() {
    transports.add(Transport.listening(TransportSettings.of("tern", "east"), "127.0.0.1", 0));
    return transports.getLast().endpoint(StatusRpc.ENDPOINT);
  }
}
