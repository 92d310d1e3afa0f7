package dev.tern.simulator;

import dev.tern.simulator.recovery.RecoverySimulation;
import dev.tern.simulator.rollback.RollbackSimulation;
import dev.tern.simulator.standby.BackupSimulation;
import dev.tern.simulator.standby.MixedSimulation;
import dev.tern.simulator.standby.StandbySimulation;
import dev.tern.simulator.store.DirectorySimulation;
import dev.tern.simulator.store.GrowthSimulation;
import dev.tern.simulator.store.GuestSimulation;
import dev.tern.simulator.store.LastCopiesSimulation;
import dev.tern.simulator.store.StoreSimulation;
import dev.tern.testkit.rooms.RoomSimulation;
import dev.tern.testkit.simulation.ReceiptSimulation;
import dev.tern.testkit.simulation.SeedReport;
import dev.tern.testkit.simulation.Simulation;
import dev.tern.testkit.upgrade.UpgradeSimulation;
import dev.tern.testkit.world.World;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a seed of {@code tern sim} simulates. Its number decides, unless a kind is asked for. */
public enum SeedKind {
  /** The replicated store, with its founding, its guard and its placement, on failing disks. */
  STORE(4, StoreSimulation::run),

  /** A standby's replicas, which fold late or copy, on failing disks. Ask for it. */
  GUESTS(0, GuestSimulation::run),

  /** Calls, watches and letters under faults, joins and leaves. It has all the other seeds. */
  CALLS(0, SeedKind::calls),

  /** Receipts and keys through rejoins, closing clients and jumps in time. */
  RECEIPTS(3, ReceiptSimulation::run),

  /** Backups, lost regions and restores. */
  RECOVERY(3, RecoverySimulation::run),

  /** Nodes that restart on other builds, and updates that leave a state which cannot be loaded. */
  UPGRADES(1, UpgradeSimulation::run),

  /** A region's store goes back in time, under running nodes or restarted ones. */
  ROLLBACKS(1, RollbackSimulation::run),
  /** A region that has a standby is destroyed or cut off, and promoted. */
  STANDBYS(2, StandbySimulation::run),
  /**
   * Promotions, leaves, backups and restores amid trades. Its seeds are slow, so it has only those
   * asked for.
   */
  MIXED(0, MixedSimulation::run),

  /**
   * Backups amid tasks, trades, letters, moves and faults, which must restore whole. Ask for it.
   */
  BACKUPS(0, BackupSimulation::run),
  /** Presence, events, ticks and the calendar, through long faults. It too must be asked for. */
  ROOMS(0, RoomSimulation::run),

  /** The directory of three regions of three nodes, which lose machines and disks. Ask for it. */
  DIRECTORY(0, DirectorySimulation::run),

  /**
   * Stores that add groups. An even seed has the replicated store. An odd one has hosts, and is one
   * of the other kinds on simulated stores that grow. Ask for it.
   */
  GROWTH(0, SeedKind::growth),

  /** A region of the real store dies, and some disks are left to promote or restore. Ask for it. */
  COPIES(0, LastCopiesSimulation::run);

  /** A prime, so that a kind may still choose by whether its seed is even, or a multiple of 3. */
  private static final int CYCLE = 23;

  private interface Runner {
    SeedReport run(long seed, @Nullable Consumer<String> trace);
  }

  private final int seedsInCycle;

  @SuppressWarnings("ImmutableEnumChecker") // Each is a reference to a static method.
  private final Runner runner;

  SeedKind(int seedsInCycle, Runner runner) {
    this.seedsInCycle = seedsInCycle;
    this.runner = runner;
  }

  public static SeedKind of(long seed) {
    int left = CYCLE - Math.floorMod(seed, CYCLE);
    for (SeedKind kind : values()) {
      left -= kind.seedsInCycle;
      if (left <= 0) {
        return kind;
      }
    }
    return CALLS;
  }

  /** Runs one seed. A trace, if there is one, gets a line for all that happens. */
  public SeedReport run(long seed, @Nullable Consumer<String> trace) {
    return runner.run(seed, trace);
  }

  private static SeedReport growth(long seed, @Nullable Consumer<String> trace) {
    if (seed % 2 == 0) {
      return GrowthSimulation.run(seed, trace);
    }
    List<SeedKind> kinds = List.of(CALLS, RECOVERY, UPGRADES, ROLLBACKS, STANDBYS, MIXED, BACKUPS);
    SeedReport report =
        kinds.get(Math.floorMod(seed / 2, kinds.size())).run(seed / 2 | World.GROWING, trace);
    return new SeedReport(
        seed,
        report.failure(),
        report.digest(),
        report.virtualMs(),
        report.turns(),
        report.counters());
  }

  private static SeedReport calls(long seed, @Nullable Consumer<String> trace) {
    Simulation simulation = new Simulation(seed);
    return (trace == null ? simulation : simulation.traceTo(trace)).run();
  }
}
