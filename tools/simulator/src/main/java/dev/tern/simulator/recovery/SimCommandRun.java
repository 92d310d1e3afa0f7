package dev.tern.simulator.recovery;

import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import dev.tern.recovery.BackupFolder;
import dev.tern.recovery.RecoveryClient;
import dev.tern.recovery.RecoveryFailed;
import dev.tern.testkit.cluster.SimCluster;
import dev.tern.testkit.cluster.SimRegion;
import dev.tern.testkit.world.SimProcess;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One of an operator's commands, in a process of its own beside a region. */
final class SimCommandRun<T> {
  private final SimRegion beside;
  private final SimProcess process;
  private final CompletableFuture<T> outcome;

  SimCommandRun(
      SimCluster cluster,
      SimRegion beside,
      String name,
      Function<RecoveryClient, CompletableFuture<T>> command) {
    this.beside = beside;
    this.process = new SimProcess(cluster.world(), beside.name(), name, SimProcess.Role.CLIENT);
    process.stepWallClock(cluster.world().random().nextLong(-60_000, 60_000));
    Network network = cluster.internet().bind(process, new Address(beside.name(), name, 0, 0));
    this.outcome = command.apply(new RecoveryClient(process.newLoop(), network, beside.seeds()));
    var _ =
        outcome.whenComplete(
            (value, failure) ->
                cluster
                    .world()
                    .trace(
                        () ->
                            "COMMAND "
                                + name
                                + (failure == null
                                    ? " succeeded"
                                    : " failed: " + failure.getMessage())));
  }

  /** Whether it has ended, or been killed, or its machine is gone. */
  boolean over() {
    if (beside.destroyed()) {
      kill();
    }
    return outcome.isDone() || !process.alive();
  }

  void kill() {
    process.kill();
  }

  /** What it returned, if it succeeded. Any failure but one that says what to do is thrown. */
  Optional<T> result() {
    boolean explained =
        outcome.isCompletedExceptionally() && outcome.exceptionNow() instanceof RecoveryFailed;
    return !outcome.isDone() || explained ? Optional.empty() : Optional.of(outcome.join());
  }

  /** Whether it refused to go on with a backup. */
  boolean refused(BackupFolder backup) {
    return failedWith(backup.path() + " ");
  }

  /** Whether it refused this region as an heir, because it is leaving. */
  boolean refusedHeir(String region) {
    return failedWith(region + " is leaving.");
  }

  /** Whether it asked for the backups of the restore that was begun. */
  boolean refusedOtherBackups() {
    return failedWith("A restore from other backups was begun");
  }

  private boolean failedWith(String opening) {
    return outcome.isCompletedExceptionally()
        && String.valueOf(outcome.exceptionNow().getMessage()).startsWith(opening);
  }

  @Override
  public String toString() {
    return process.name()
        + (outcome.isCompletedExceptionally() ? ": " + outcome.exceptionNow().getMessage() : "");
  }
}
