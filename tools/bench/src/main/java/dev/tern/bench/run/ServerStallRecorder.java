package dev.tern.bench.run;

import dev.tern.bench.control.ControlLeader;
import dev.tern.bench.control.ControlReplica;
import dev.tern.bench.explain.LatencyCause;
import dev.tern.bench.load.RunClock;
import dev.tern.bench.workload.LogNormal;
import dev.tern.bench.workload.Workload;
import dev.tern.core.port.Address;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.raft.config.StoreSettings;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a server's meter does to explain a run across machines. On a region's first three servers it
 * keeps a replica of the control, and on the first its leader too. They listen for UDP, on the
 * numbers that the node uses for TCP.
 */
final class ServerStallRecorder implements AutoCloseable {
  private static final int REPLICAS = 3;

  private final NodeConfig config;
  private final Consumer<String> say;
  private final Set<Path> logs = new LinkedHashSet<>();
  private @Nullable ControlReplica replica;
  private @Nullable ControlLeader leader;

  ServerStallRecorder(NodeConfig config, Consumer<String> say) {
    this.config = config;
    this.say = say;
    try {
      startControl();
    } catch (IOException e) {
      say.accept("this server takes no part in the control: " + e);
    }
  }

  /** Where the leader of a region's control listens, given the region's first server. */
  static InetSocketAddress leaderAt(Address first) {
    return new InetSocketAddress(first.host(), first.port() + 1);
  }

  private void startControl() throws IOException {
    List<StoreSettings.Node> nodes = config.store().founders().stream().limit(REPLICAS).toList();
    List<InetSocketAddress> replicas =
        nodes.stream()
            .map(it -> new InetSocketAddress(it.address().host(), it.address().port()))
            .toList();
    int place = nodes.stream().map(StoreSettings.Node::name).toList().indexOf(config.name());
    if (place >= 0) {
      Path file = config.dataDir().toAbsolutePath().resolveSibling(config.name() + ".control");
      Files.createDirectories(file.getParent());
      // Whatever slows this machine's disk for the node slows it for the control.
      replica = new ControlReplica(replicas.get(place), file, LogNormal.exactly(0));
    }
    if (place == 0) {
      leader = new ControlLeader(leaderAt(nodes.getFirst().address()), replicas);
    }
  }

  /** Notes the file that a process of the node writes its log to, if it is a file. */
  void follow(long pid) {
    try {
      Path log = Files.readSymbolicLink(Path.of("/proc/" + pid + "/fd/1"));
      if (Files.isRegularFile(log)) {
        logs.add(log);
      }
    } catch (IOException _) {
      // It has just ended.
    }
  }

  List<LatencyCause> stalls(Workload workload, RunClock clock) {
    if (logs.isEmpty()) {
      say.accept("the node's output does not go to a file, so its stalls will not be reported");
    }
    List<LatencyCause> stalls = new ArrayList<>();
    for (Path log : logs) {
      try {
        stalls.addAll(
            LatencyCause.inLog(log, config.name(), workload.region(config.region()), clock));
      } catch (IOException e) {
        say.accept("the stalls in " + log + " could not be read: " + e);
      }
    }
    return stalls;
  }

  @Override
  public void close() throws IOException {
    if (leader != null) {
      leader.close();
    }
    if (replica != null) {
      replica.close();
    }
  }
}
