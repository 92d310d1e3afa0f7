package dev.tern.store.raft.node;

import dev.tern.core.port.Loop;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.SetAsideFiles;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Judges a node's disk, from its replicas and from a small write every few seconds. The write is
 * for a node that has no replica or only idle ones, which would otherwise look the best place for
 * the next.
 */
final class DiskMonitor {
  private record Probe(String failure, List<String> kept) {}

  private static final int PROBE_GAP_MS = 5_000;
  private static final int PROBE_BYTES = 16 << 10;

  private final Path root;
  private final Loop loop;
  private final DiskWorkers workers;
  private final long restMs;
  private Probe last = new Probe("", List.of());
  private boolean probing;
  private long nextProbeMs;
  private long restUntilMs;
  private String restingFrom = "";
  private volatile DiskStatus status = DiskStatus.WELL;

  /**
   * @param restMs how long the node takes no replica after one was moved off it for failing
   */
  DiskMonitor(Path root, Loop loop, DiskWorkers workers, long restMs) {
    this.root = root;
    this.loop = loop;
    this.workers = workers;
    this.restMs = restMs;
    nextProbeMs = loop.millis();
    restUntilMs = loop.millis();
  }

  /** From any thread. */
  DiskStatus status() {
    return status;
  }

  /** A disk can take a small write and still not hold a replica. */
  void retired(String group, ReplicaHealth health) {
    if (health.disk().failing()) {
      restUntilMs = loop.millis() + restMs;
      restingFrom = group + " was moved away after " + health.disk().problem();
    }
  }

  DiskStatus update(Map<String, ReplicaHealth> replicas) {
    if (!probing && loop.millis() >= nextProbeMs) {
      probing = workers.chore(this::probe);
    }
    List<String> problems = new ArrayList<>();
    if (!last.failure().isEmpty()) {
      problems.add("the disk takes no writes: " + last.failure());
    } else if (loop.millis() < restUntilMs) {
      problems.add(restingFrom);
    }
    boolean failing =
        !problems.isEmpty() || replicas.values().stream().anyMatch(it -> it.disk().failing());
    replicas.forEach(
        (group, health) -> {
          if (!health.disk().problem().isEmpty()) {
            problems.add(group + ": " + health.disk().problem());
          }
        });
    status = new DiskStatus(failing, List.copyOf(problems), last.kept());
    return status;
  }

  private void probe() {
    Probe result = attemptProbe();
    loop.execute(
        () -> {
          last = result;
          probing = false;
          nextProbeMs = loop.millis() + PROBE_GAP_MS;
        });
  }

  private Probe attemptProbe() {
    List<String> kept = List.of();
    try {
      kept = SetAsideFiles.folders(root).stream().map(Path::toString).toList();
      DurableFolders.sync(Files.write(root.resolve("probe"), new byte[PROBE_BYTES]));
      return new Probe("", kept);
    } catch (IOException e) {
      return new Probe(e.toString(), kept);
    }
  }
}
