package dev.tern.simulator.store;

import dev.tern.simulator.disk.SimDisk;
import dev.tern.testkit.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** What can happen to a machine's disk. */
final class DiskFaults {
  private final StoreCluster cluster;
  private final World world;
  private final Map<StoreMachine, List<SimDisk>> copies = new HashMap<>();

  DiskFaults(StoreCluster cluster) {
    this.cluster = cluster;
    world = cluster.world;
  }

  /** Takes copies, as of a virtual machine, to which the disks may later go back. */
  void copyAll() {
    for (StoreMachine machine : cluster.machines) {
      copies.computeIfAbsent(machine, _ -> new ArrayList<>()).add(machine.disk.copy());
    }
  }

  void forgetCopies() {
    copies.clear();
  }

  void rollBack(StoreMachine machine) {
    note(machine, "came back old");
    SimDisk old = cluster.any(copies.get(machine));
    machine.disk = world.chance(0.3) ? old.copyOfFiles() : old.copy();
    machine.remembersLastDisk = world.chance(0.5);
  }

  void empty(StoreMachine machine) {
    note(machine, "came back empty");
    machine.disk = new SimDisk();
  }

  /** Flips a bit or a few, in any files, and sometimes one at the start of each file of a log. */
  void damage(StoreMachine machine) {
    note(machine, "came back damaged");
    Map<String, Integer> targets = new TreeMap<>();
    machine.disk.files().forEach((path, file) -> targets.put(path, usedBytes(file)));
    targets.values().removeIf(bytes -> bytes <= 0);
    if (world.chance(0.3)) {
      note(machine, "had all of its logs cut short");
      targets.keySet().stream()
          .filter(it -> it.endsWith(".log"))
          .forEach(it -> machine.disk.flip(it, 0));
    }
    for (int left = world.random().nextInt(1, 5); left > 0 && !targets.isEmpty(); left--) {
      String path = cluster.any(List.copyOf(targets.keySet()));
      int bit = world.random().nextInt(8 * targets.get(path));
      world.trace(() -> "  bit " + bit + " of " + path);
      machine.disk.flip(path, bit);
    }
  }

  /** Leaves no entry of any log to salvage. */
  void destroyLogs(StoreMachine machine) {
    note(machine, "had all of its logs destroyed");
    for (Map.Entry<String, byte[]> file : machine.disk.files().entrySet()) {
      if (file.getKey().endsWith(".log")) {
        for (int at = usedBytes(file.getValue()) - 1; at >= 0; at -= 16) {
          machine.disk.flip(file.getKey(), 8 * at);
        }
      }
    }
  }

  /** Damages both copies of the disk's identity, and sometimes more. */
  void damageIdentity(StoreMachine machine) {
    if (world.chance(0.3)) {
      damage(machine);
    }
    note(machine, "lost both copies of its identity");
    for (Map.Entry<String, byte[]> file : machine.disk.files().entrySet()) {
      if (file.getKey().contains("/store/identity") && file.getValue().length > 0) {
        machine.disk.flip(file.getKey(), world.random().nextInt(8 * file.getValue().length));
      }
    }
    if (world.chance(0.5)) {
      machine.crashAtChange(world.random().nextInt(1, 40), world.chance(0.7), 100);
    }
  }

  /** Flips one bit in some file whose path has this in it, if there is any. */
  void rot(StoreMachine machine, String part) {
    List<Map.Entry<String, byte[]>> files =
        machine.disk.files().entrySet().stream()
            .filter(it -> it.getKey().contains(part) && usedBytes(it.getValue()) > 0)
            .toList();
    if (!files.isEmpty()) {
      note(machine, "had a bit flip in " + part);
      Map.Entry<String, byte[]> file = cluster.any(files);
      int bit = world.random().nextInt(8 * usedBytes(file.getValue()));
      world.trace(() -> "  bit " + bit + " of " + file.getKey());
      machine.disk.flip(file.getKey(), bit);
    }
  }

  void refuseWrites(StoreMachine machine) {
    SimDisk.Condition condition =
        cluster.any(
            List.of(SimDisk.Condition.FULL, SimDisk.Condition.READ_ONLY, SimDisk.Condition.DEAD));
    note(machine, "became " + condition);
    machine.disk.setCondition(condition);
  }

  /** Without the zeros with which a log's file is filled beforehand. */
  static int usedBytes(byte[] file) {
    int length = file.length;
    while (length > 0 && file[length - 1] == 0) {
      length--;
    }
    return length;
  }

  private void note(StoreMachine machine, String fault) {
    world.count("disk: " + fault);
    world.trace(() -> "FAULT the disk of " + machine + " " + fault);
  }
}
