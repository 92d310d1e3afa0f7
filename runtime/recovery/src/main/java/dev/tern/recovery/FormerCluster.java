package dev.tern.recovery;

import dev.tern.core.directory.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;

/** The cluster that a new one replaces, of which the backups may not know every region. */
final class FormerCluster {
  private final List<BackupManifest> backups;

  /** Of these, only those of the latest cluster count. Its own restore replaced the others. */
  FormerCluster(List<BackupManifest> given) {
    BackupManifest latest =
        Collections.max(given, Comparator.comparingInt(it -> it.founder().id()));
    backups = given.stream().filter(it -> it.isOf(latest.topology())).toList();
  }

  /** A fence that overlooks the lack of a region's name is still given each name that is known. */
  CompletableFuture<Void> powerOff(Function<String, ClusterFence> fences) {
    ClusterFence fence = fences.apply(backups.getFirst().cluster());
    CompletableFuture<Void> off =
        fence
            .powerOffAll()
            .exceptionallyCompose(it -> CompletableFuture.failedFuture(explained(it)));
    for (String machines : machines()) {
      off = off.thenCompose(_ -> fence.powerOff(machines));
    }
    return off;
  }

  private Throwable explained(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RecoveryFailed
        ? new RecoveryFailed(
            "%s\nNothing was changed. Given a cluster's name alone, the fence must power off all of it, since a region may have joined after the backups. They know of %s. To go on without that, stop those and any later region for good, and give --without-fence."
                .formatted(cause.getMessage(), String.join(", ", machines())),
            cause)
        : failure;
  }

  /** Those on which a region ran, in the latest topology that any backup has. */
  private List<String> machines() {
    Topology last =
        backups.stream()
            .map(BackupManifest::topology)
            .max(Comparator.comparingLong(Topology::version))
            .orElseThrow();
    return last.regions().stream()
        .filter(it -> !it.standing().gone())
        .map(it -> last.siteOf(it).name())
        .distinct()
        .toList();
  }
}
