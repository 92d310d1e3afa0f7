package dev.tern.store.raft.machine;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Check;
import dev.tern.core.directory.Claim;
import dev.tern.core.directory.Topology;
import dev.tern.store.raft.table.AtomicFolders;
import dev.tern.store.raft.table.BlockCache;
import dev.tern.store.raft.table.BufferedTables;
import dev.tern.store.raft.table.Compaction;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Times one replica of the directory, with no Raft and no network, as it takes new names from five
 * regions. Arguments: millions of names, names in an entry, the store's memory in MiB, scratch
 * folder.
 */
final class ClaimsBenchmark {
  private static final int REGIONS = 5;
  private static final int NAMES_A_REPORT = 4_000_000;

  private final TableMachine machine;
  private long index;

  private ClaimsBenchmark(TableMachine machine) {
    this.machine = machine;
  }

  static void main(String[] args) throws IOException {
    long eighth = (Long.parseLong(args[2]) << 20) / 8;
    Path folder = Files.createTempDirectory(Path.of(args[3]), "claims");
    try (BlockCache cache = new BlockCache(2 * eighth, folder);
        TableMachine machine =
            new TableMachine(
                folder,
                new DirectoryRules(),
                live -> new BufferedTables(live, cache, eighth, Compaction.TIERED))) {
      new ClaimsBenchmark(machine)
          .run(Integer.parseInt(args[0]) * 1_000_000, Integer.parseInt(args[1]));
    } finally {
      AtomicFolders.delete(folder);
    }
  }

  private void run(int names, int namesAnEntry) throws IOException {
    apply(machine.coldStart(1));
    Topology topology = Topology.EMPTY;
    for (int region = 1; region <= REGIONS; region++) {
      topology =
          topology.with(
              new Topology.Region(region, "r" + region, Topology.Standing.ACTIVE, 0, List.of()));
      Output entry = new Output();
      DirectoryRequests.addTopology(entry, topology);
      apply(entry.toBytes());
    }
    for (int first = 0; first < names; first += NAMES_A_REPORT) {
      long startNanos = System.nanoTime();
      long startCpuNanos = cpuNanos();
      for (int name = first; name < first + NAMES_A_REPORT; name += namesAnEntry) {
        claim(name, namesAnEntry, names / REGIONS);
      }
      System.out.printf(
          "to %,d names: %,.0f a second, %.2f us each on the applying thread, %d files%n",
          first + NAMES_A_REPORT,
          NAMES_A_REPORT * 1e9 / (double) (System.nanoTime() - startNanos),
          (double) (cpuNanos() - startCpuNanos) / 1e3 / NAMES_A_REPORT,
          machine.files().size());
    }
  }

  /** Each region goes through a range of numbers of its own, as the bench's generators do. */
  private void claim(int first, int count, int namesARegion) throws IOException {
    int region = 1 + first / count % REGIONS;
    int number = (region - 1) * 2 * namesARegion + first / count / REGIONS * count;
    Output entry = new Output();
    for (int i = 0; i < count; i++) {
      DirectoryRequests.addClaim(entry, ActorId.of(1, "p" + (number + i)), region);
    }
    Claim claim = Claim.read(new Input(apply(entry.toBytes())));
    Check.that(claim.binding() && claim.location().region() == region, "a new name was refused");
  }

  private byte[] apply(byte[] entry) throws IOException {
    return machine.apply(++index, 1, new Input(entry));
  }

  private static long cpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
