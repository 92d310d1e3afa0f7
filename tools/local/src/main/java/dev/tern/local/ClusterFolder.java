package dev.tern.local;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tern.local.ClusterState.Seat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where everything lies in a cluster's folder, and the one way to change its ledger. */
record ClusterFolder(Path root) {
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .enable(SerializationFeature.INDENT_OUTPUT)
          .build();

  /** A file lock keeps other processes out, but not other threads of this one. */
  private static final ReentrantLock THREADS = new ReentrantLock();

  // The shape of cluster.json, which outside tools rely on.
  private record Listing(List<ListedRegion> regions) {}

  private record ListedRegion(String name, List<ListedNode> nodes) {}

  private record ListedNode(String name, long pid, String http, String dataDir) {}

  Path lib() {
    return root.resolve("lib");
  }

  Path emulatorLog() {
    return root.resolve("links.log");
  }

  /** Everything of one node. Only {@link #data} counts as its disk. */
  Path home(Seat seat) {
    return root.resolve("nodes").resolve(seat.name);
  }

  Path data(Seat seat) {
    return home(seat).resolve("data");
  }

  Path log(Seat seat) {
    return home(seat).resolve("node.log");
  }

  Path config(Seat seat) {
    return home(seat).resolve("node.toml");
  }

  private Path ledger() {
    return root.resolve("ledger.json");
  }

  boolean holdsCluster() {
    return Files.exists(ledger());
  }

  @Nullable Credentials credentials(ClusterState ledger) {
    return ledger.spec.secured()
        ? new Credentials(root.resolve("security"), ledger.spec.clusterName())
        : null;
  }

  private LocalNode describe(ClusterState ledger, ClusterState.GuestSeat guest) {
    LocalNode machine = describe(ledger, ledger.seat(guest.machine()));
    return new LocalNode(
        guest.name(),
        guest.region(),
        machine.zone(),
        machine.port(),
        ledger.ports().httpOf(guest.ordinal()),
        machine.dataDir(),
        machine.log(),
        machine.pid(),
        machine.state(),
        machine.credentials());
  }

  LocalNode describe(ClusterState ledger, Seat seat) {
    Ports ports = ledger.ports();
    return new LocalNode(
        seat.name,
        seat.region,
        seat.zone,
        ports.ternOf(seat.ordinal),
        ports.httpOf(seat.ordinal),
        data(seat),
        log(seat),
        seat.process.pid(),
        seat.state(),
        credentials(ledger));
  }

  /** Every node of every region. A promoted one's have the process and the disk of another. */
  Stream<LocalNode> describeAll(ClusterState ledger) {
    return Stream.concat(
        ledger.seats.stream().map(it -> describe(ledger, it)),
        ledger.servingGuests().map(it -> describe(ledger, it)));
  }

  /** Needs no lock, since the file is only ever replaced whole. */
  ClusterState read() {
    if (!holdsCluster()) {
      throw new LocalClusterException(
          "There is no cluster in %s. Start one with 'tern up --dir %s'.".formatted(root, root));
    }
    try {
      return JSON.readValue(ledger().toFile(), ClusterState.class);
    } catch (IOException e) {
      throw new LocalClusterException(
          "Cannot read " + ledger() + ". Delete the folder to start afresh.", e);
    }
  }

  void change(Consumer<ClusterState> change) {
    changeAndGet(
        ledger -> {
          change.accept(ledger);
          return ledger;
        });
  }

  /** Saves the ledger even if the change throws, so that no process it started is forgotten. */
  <T> T changeAndGet(Function<ClusterState, T> change) {
    THREADS.lock();
    try {
      read(); // For its error, which is clearer than that of a missing folder.
      try (FileChannel lock = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
          var _ = lock.lock()) {
        ClusterState ledger = read();
        try {
          return change.apply(ledger);
        } finally {
          if (holdsCluster()) {
            save(ledger);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      THREADS.unlock();
    }
  }

  void save(ClusterState ledger) {
    replace(ledger(), ledger);
    replace(
        root.resolve("cluster.json"),
        new Listing(ledger.regions().stream().map(region -> list(ledger, region)).toList()));
  }

  private ListedRegion list(ClusterState ledger, String region) {
    return new ListedRegion(
        region,
        describeAll(ledger)
            .filter(node -> node.region().equals(region))
            .map(
                node ->
                    new ListedNode(
                        node.name(), node.pid(), node.http().toString(), node.dataDir().toString()))
            .toList());
  }

  private static void replace(Path file, Object content) {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    try {
      Files.write(draft, JSON.writeValueAsBytes(content));
      Files.move(draft, file, ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
