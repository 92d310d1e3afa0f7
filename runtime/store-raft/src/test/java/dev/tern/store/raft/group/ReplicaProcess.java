package dev.tern.store.raft.group;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Address;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A replica as a process of its own. While it leads it proposes and reads without pause, and prints
 * what it is told, with times from the clock that all processes of a machine share. Any line of
 * input has it print its ledger, and the end of input stops it.
 */
final class ReplicaProcess {
  private static final int MAX_IN_FLIGHT = 64;

  private final Endpoint endpoint;
  private final Replica replica;
  private volatile Ledger ledger;
  private long nextNumber;
  private int inFlight;

  private ReplicaProcess(Endpoint endpoint, GroupSettings settings, long firstNumber) {
    this.endpoint = endpoint;
    nextNumber = firstNumber;
    replica =
        new Replicas(endpoint, endpoint, endpoint.address())
            .open(settings, folder -> ledger = new Ledger(folder, () -> false));
    work();
    report();
  }

  /** Takes the cluster's name, a folder, a first number, its own port, and every member's port. */
  public static void main(String[] args) throws IOException {
    List<Address> founders =
        Arrays.stream(args, 4, args.length)
            .map(port -> new Address("here", "127.0.0.1", Integer.parseInt(port), 1000))
            .toList();
    GroupSettings settings =
        GroupSettings.founding("test", Path.of(args[1]), founders).withSnapshotLogBytes(4 << 20);
    try (Transport transport =
        Transport.listening(
            TransportSettings.of(args[0], "here"), "127.0.0.1", Integer.parseInt(args[3]))) {
      Endpoint endpoint = transport.endpoint(1000);
      ReplicaProcess process =
          endpoint
              .submit(() -> new ReplicaProcess(endpoint, settings, Long.parseLong(args[2])))
              .join();
      while (System.in.read() >= 0) {
        List<Long> numbers = process.ledger.numbers();
        print("ledger", numbers.stream().map(String::valueOf).collect(Collectors.joining(" ")));
      }
      endpoint.submit(process.replica::stop).join().join();
    }
  }

  private void work() {
    endpoint.scheduleMs(2, this::work);
    if (!replica.leads() || inFlight >= MAX_IN_FLIGHT) {
      return;
    }
    long number = nextNumber++;
    long beganNanos = System.nanoTime();
    inFlight++;
    replica.propose(
        Ledger.entry(number, 2000),
        outcome -> {
          inFlight--;
          if (outcome instanceof ReplicaResult.Done done) {
            print("wrote", System.nanoTime(), new Input(done.result()).readLong(), number);
          }
        });
    replica.barrier(
        outcome -> {
          if (outcome instanceof ReplicaResult.Done) {
            print("read", beganNanos, ledger.size());
          }
        });
  }

  private void report() {
    endpoint.scheduleMs(20, this::report);
    print("health", replica.health().phase(), replica.health().term());
  }

  private static void print(Object... words) {
    System.out.println(Arrays.stream(words).map(String::valueOf).collect(Collectors.joining(" ")));
  }
}
