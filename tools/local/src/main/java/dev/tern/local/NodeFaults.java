package dev.tern.local;

import dev.tern.local.ClusterState.Seat;
import dev.tern.local.shim.Shim;
import dev.tern.store.raft.node.SharedMemoryFolder;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * What can be done to a node. Each fault is in force when its method returns. Isolation, a stepped
 * clock and a slow or full disk belong to the machine, so they last across restarts of the node.
 */
public final class NodeFaults {
  private final ClusterFolder folder;
  private final Launcher launcher;

  NodeFaults(ClusterFolder folder, Launcher launcher) {
    this.folder = folder;
    this.launcher = launcher;
  }

  /** SIGKILL. What the node wrote survives, synced or not. */
  public void kill(String node) {
    kill(List.of(node));
  }

  /** SIGKILL for all at once. */
  public void kill(Collection<String> nodes) {
    folder.change(ledger -> launcher.kill(ledger, nodes.stream().map(ledger::seat).toList()));
  }

  /** SIGKILL for whatever nodes the region still has. */
  public void killRegion(String region) {
    folder.change(
        ledger ->
            launcher.kill(
                ledger, ledger.machines().filter(it -> it.region.equals(region)).toList()));
  }

  /**
   * Kills any node that has this port, and drops what it kept in the machine's memory. It needs no
   * fault shim.
   */
  public void fence(int port) {
    folder.change(
        ledger -> {
          List<Seat> seats =
              ledger.machines().filter(it -> ledger.ports().ternOf(it.ordinal) == port).toList();
          launcher.kill(ledger, seats);
          seats.forEach(it -> SharedMemoryFolder.forget(folder.data(it)));
        });
  }

  /** Kills the node and empties its disk. */
  public void wipe(String node) {
    folder.change(
        ledger -> {
          Seat seat = ledger.seat(node);
          launcher.kill(ledger, List.of(seat));
          FileTrees.renew(folder.data(seat));
        });
  }

  /**
   * Drops every write that the nodes had not synced, and what they kept in the machine's memory. A
   * machine without power closes no connection, so their processes are frozen, and only killed when
   * the nodes are started again.
   */
  public void powerLoss(Collection<String> nodes) {
    folder.change(
        ledger -> {
          requireShim(ledger);
          List<Seat> seats = nodes.stream().map(ledger::seat).toList();
          OsProcess.freeze(seats.stream().map(seat -> seat.process).toList());
          for (Seat seat : seats) {
            seat.intended = NodeState.POWERED_OFF;
            launcher.shim(seat).dropUnsyncedWrites();
            SharedMemoryFolder.forget(folder.data(seat));
          }
        });
  }

  public void pause(String node) {
    folder.change(
        ledger -> {
          Seat seat = living(ledger, node);
          OsProcess.freeze(List.of(seat.process));
          seat.intended = NodeState.PAUSED;
        });
  }

  public void resume(String node) {
    folder.change(
        ledger -> {
          Seat seat = living(ledger, node);
          seat.process.thaw();
          seat.intended = NodeState.RUNNING;
        });
  }

  /** Cuts the node off from all other servers, silently, or ends that. Clients still reach it. */
  public void isolate(String node, boolean isolated) {
    steer(node, shim -> shim.isolate(isolated));
  }

  /** Sets the node's wall clock this far from the true time. 0 steps it back. */
  public void stepClock(String node, long offsetMs) {
    steer(node, shim -> shim.offsetClock(offsetMs));
  }

  /** Replaces the spec's delay of each sync. */
  public void slowSync(String node, SyncDelay delay) {
    steer(node, shim -> shim.delaySyncs(delay.p50Ms(), delay.p99Ms(), delay.maxMs()));
  }

  public void restoreSync(String node) {
    slowSync(node, folder.read().spec.syncDelay());
  }

  /** While the disk is full, whatever would take more room in the data folder fails with ENOSPC. */
  public void fillDisk(String node, boolean full) {
    steer(node, shim -> shim.fillDisk(full));
  }

  private void steer(String node, Consumer<Shim> fault) {
    folder.change(
        ledger -> {
          ledger.requireUp();
          requireShim(ledger);
          fault.accept(launcher.shim(ledger.seat(node)));
        });
  }

  private static Seat living(ClusterState ledger, String node) {
    Seat seat = ledger.seat(node);
    if (!seat.state().holdsProcess()) {
      throw new LocalClusterException(node + " is not running. Start it with 'tern fault start'.");
    }
    return seat;
  }

  private static void requireShim(ClusterState ledger) {
    if (!ledger.spec.faultShim()) {
      throw new LocalClusterException(
          "This fault needs the fault shim, and the cluster was made without it. Make one with 'tern up --fault-shim'.");
    }
  }
}
