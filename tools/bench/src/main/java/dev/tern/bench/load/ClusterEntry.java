package dev.tern.bench.load;

import dev.tern.bench.players.PlayerEntry;
import dev.tern.client.TernClient;
import dev.tern.core.caller.CallerSettings;
import dev.tern.core.cluster.Routes;
import dev.tern.core.port.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The way into a cluster.
 *
 * @param seeds a region's nodes, or none while it has none
 * @param linger the least time between two rounds of a client's sending
 * @param credentials gives a client whatever the cluster asks of it
 * @param players null unless the sessions are real players
 */
public record ClusterEntry(
    IntFunction<List<Address>> seeds,
    Eviction eviction,
    Duration linger,
    UnaryOperator<TernClient.Builder> credentials,
    @Nullable PlayerEntry players) {

  /** For a client whose caller keeps the pace itself, and whose calls should not wait twice. */
  ClusterEntry withoutLinger() {
    return new ClusterEntry(seeds, eviction, Duration.ZERO, credentials, players);
  }

  /** For a client that does not follow its region's routes as they are. */
  ClusterEntry routedBy(UnaryOperator<Routes> routing) {
    return new ClusterEntry(
        seeds, eviction, linger, client -> credentials.apply(client).routing(routing), players);
  }

  /** Has a region's nodes drop their idle actors from memory. */
  public interface Eviction {
    void evictIdle(int region) throws IOException, InterruptedException;
  }

  /** Throws {@link UncheckedIOException} if the region does not answer in time. */
  TernClient connect(int region, CallerSettings settings, Duration patience) {
    List<Address> nodes = seeds.apply(region);
    if (nodes.isEmpty()) {
      throw new UncheckedIOException(new IOException("region number " + region + " has no nodes"));
    }
    return credentials
        .apply(TernClient.builder())
        .seeds(nodes)
        .settings(settings)
        .linger(linger)
        .connectTimeout(patience)
        .connect();
  }
}
