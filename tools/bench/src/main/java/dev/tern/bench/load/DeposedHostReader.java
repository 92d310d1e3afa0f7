package dev.tern.bench.load;

import dev.tern.api.spi.Answer;
import dev.tern.bench.actors.BenchSingleType;
import dev.tern.bench.actors.Stamp;
import dev.tern.bench.check.Findings;
import dev.tern.bench.load.SentinelActors.Witness;
import dev.tern.client.TernClient;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.Routes;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads from a host that has been replaced, after another client has written through its successor.
 * The workload's clients all follow a new owner at once, and so never meet a stale read.
 */
public final class DeposedHostReader implements AutoCloseable {
  private static final int ACTORS = 256;
  private static final int FAILOVER_PATIENCE_MS = 15_000;
  private static final int POLL_MS = 10;

  /** Long enough for reads to reach the socket of a node that is paused. */
  private static final int SENDING_MS = 200;

  private final Address node;
  private final TernClient writer;
  private final TernClient reader;
  private final List<Witness> onNode;

  /** Makes some actors on the node, and has a client that will never leave it read them. */
  public DeposedHostReader(ClusterEntry site, int region, Address node) {
    ClusterEntry direct = site.withoutLinger();
    CallerSettings settings = CallerSettings.defaults();
    this.node = node;
    this.writer = direct.connect(region, settings, SentinelActors.CONNECT_PATIENCE);
    this.reader =
        direct
            .routedBy(FirstRoutes::new)
            .connect(region, settings, SentinelActors.CONNECT_PATIENCE);
    this.onNode = routedToNode(reader, SentinelActors.mint(writer, ACTORS, 0));
    SentinelActors.insist(writer, onNode, it -> it.write(1).withIdempotencyKey("first"));
    SentinelActors.insist(reader, onNode, Witness::read);
  }

  /**
   * Call this once the node is isolated or paused. A write that reached the node would stall its
   * commits, and it would then refuse reads for that reason alone. So the writes wait for a
   * failover.
   *
   * @param meanwhile runs while the reads are under way, to resume a node that is paused
   */
  public void check(Runnable meanwhile, Findings findings) throws InterruptedException {
    for (int waitedMs = 0;
        waitedMs < FAILOVER_PATIENCE_MS && !routedToNode(writer, onNode).isEmpty();
        waitedMs += POLL_MS) {
      Thread.sleep(POLL_MS);
    }
    List<Answer> writes =
        SentinelActors.insist(writer, onNode, it -> it.write(2).withIdempotencyKey("second"));
    List<CompletableFuture<Answer>> underWay = new ArrayList<>();
    onNode.forEach(it -> underWay.add(SentinelActors.ask(reader, it.read(), 1)));
    Thread.sleep(SENDING_MS);
    meanwhile.run();
    List<Answer> reads = SentinelActors.join(underWay);
    for (int i = 0; i < onNode.size(); i++) {
      if (SentinelActors.stampOf(writes.get(i)) instanceof Stamp written) {
        findings.add(Findings.Count.READS_AT_A_DEPOSED_HOST, 1);
        if (SentinelActors.stampOf(reads.get(i)) instanceof Stamp read
            && read.version() < written.version()) {
          findings.violate(
              1,
              onNode.get(i).key(),
              "stale read: a deposed host gave version %d after %d was confirmed"
                  .formatted(read.version(), written.version()),
              1);
        }
      }
    }
  }

  @Override
  public void close() {
    reader.close();
    writer.close();
  }

  private List<Witness> routedToNode(TernClient client, List<Witness> witnesses) {
    return CompletableFuture.supplyAsync(
            () -> witnesses.stream().filter(it -> isNode(ownerOf(it, client.routes()))).toList(),
            client.loop()::execute)
        .join();
  }

  private static @Nullable Address ownerOf(Witness witness, Routes routes) {
    return routes.owner(ActorId.of(BenchSingleType.INSTANCE.id(), witness.key()).shard());
  }

  private boolean isNode(@Nullable Address host) {
    return host != null && host.host().equals(node.host()) && host.port() == node.port();
  }

  /** Keeps, for each shard, the first owner that it hears of. */
  private static final class FirstRoutes implements Routes {
    private final Routes current;
    private final @Nullable Address[] owners = new Address[Limits.SHARDS];

    FirstRoutes(Routes current) {
      this.current = current;
    }

    @Override
    public @Nullable Address owner(int shard) {
      if (owners[shard] == null) {
        owners[shard] = current.owner(shard);
      }
      return owners[shard];
    }

    @Override
    public int region() {
      return current.region();
    }

    @Override
    public Topology topology() {
      return current.topology();
    }

    @Override
    public long dateMs(long steadyMs) {
      return current.dateMs(steadyMs);
    }

    @Override
    public void doubt(int shard) {}

    @Override
    public void onChange(Runnable listener) {
      current.onChange(listener);
    }
  }
}
