package dev.tern.store.raft.group;

import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.scrub.ScrubSettings;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads all of a replica's files now and then, so that damage is found while there is still a good
 * copy. It takes one file at a time, in the background, and mends what can be mended in place.
 */
final class Scrubber {
  /**
   * Damage that cannot be mended in place.
   *
   * @param inTables whether the replica's own snapshot and log can make it good
   */
  record Finding(String problem, boolean inTables) {}

  private interface Step {
    @Nullable Finding run() throws IOException;
  }

  private interface SnapshotCheck {
    void run(SnapshotManifest snapshot, Path folder) throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

  /**
   * Soon, for files that have lain idle are the most suspect; but a start is busy enough. A replica
   * that opens blank has none.
   */
  private static final long FIRST_PASS_MS = 60_000;

  private static final long LONGEST_REST_NANOS = 50_000_000;
  private static final int SNAPSHOTS_TRIED = 3;

  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final ScrubSettings settings;

  /** The rest of the pass. Only the step under way touches it, or the loop if there is none. */
  private final Queue<Step> steps = new ArrayDeque<>();

  private CompletableFuture<Void> step = CompletableFuture.completedFuture(null);
  private boolean busy;
  private long nextPassMs;
  private @Nullable Finding finding;
  private @Nullable Finding foundInPass;
  private volatile boolean closed;

  Scrubber(ReplicaContext context, ReplicaStorage disk) {
    this.context = context;
    this.disk = disk;
    settings = context.settings().scrub();
    boolean blank = disk.end().equals(LogPosition.NONE);
    nextPassMs =
        context.nowMs() + Math.min(settings.intervalMs(), blank ? Long.MAX_VALUE : FIRST_PASS_MS);
  }

  /** The latest damage, until a whole pass has found none. */
  @Nullable Finding finding() {
    return finding;
  }

  void tick() {
    if (!busy && context.nowMs() >= nextPassMs) {
      nextPassMs = context.nowMs() + settings.intervalMs();
      busy = true;
      foundInPass = null;
      start(this::listFiles);
    }
  }

  /** Completes once no file is being read or mended. */
  CompletableFuture<Void> close() {
    closed = true;
    return step;
  }

  private void start(Step next) {
    step =
        CompletableFuture.runAsync(
            () -> {
              Finding found = attempt(next);
              context.loop().execute(() -> ended(found));
            },
            context.background());
  }

  private @Nullable Finding attempt(Step next) {
    try {
      return next.run();
    } catch (CorruptData e) {
      return new Finding(String.valueOf(e.getMessage()), false);
    } catch (IOException | RuntimeException e) {
      if (!closed) {
        LOG.warn(
            "A file of group {} was not scrubbed: {}", context.settings().name(), e.toString());
      }
      return null;
    }
  }

  private void ended(@Nullable Finding found) {
    if (closed) {
      return;
    }
    if (found != null) {
      LOG.error("Scrubbing group {} found that {}", context.settings().name(), found.problem());
      finding = found;
      foundInPass = found;
    }
    if (steps.poll() instanceof Step next) {
      start(next);
    } else {
      busy = false;
      finding = foundInPass;
      context.counters().scrubPasses.increment();
    }
  }

  private @Nullable Finding listFiles() {
    steps.add(this::ballot);
    SnapshotManifest snapshot = disk.snapshot();
    if (snapshot != null) {
      steps.add(() -> inSnapshot((_, folder) -> disk.repair.verifyManifest(folder)));
      snapshot.checksums().keySet().forEach(name -> steps.add(() -> snapshotFile(name)));
    }
    disk.log.segments().forEach(first -> steps.add(() -> segment(first)));
    disk.machine.files().forEach(file -> steps.add(() -> table(file)));
    return null;
  }

  private @Nullable Finding ballot() throws IOException {
    if (disk.ballot.scrub()) {
      context.counters().repairs.increment();
      LOG.warn(
          "The term file of group {} was damaged, and is written anew", context.settings().name());
    }
    return null;
  }

  private @Nullable Finding snapshotFile(String name) throws IOException {
    return inSnapshot(
        (snapshot, folder) -> {
          if (snapshot.checksums().containsKey(name)) {
            disk.repair.verifyFile(folder, snapshot, name, this::pace);
          }
        });
  }

  /** A snapshot may be replaced and deleted while it is read, which is no sign of damage. */
  private @Nullable Finding inSnapshot(SnapshotCheck check) throws IOException {
    for (int tries = 0; tries < SNAPSHOTS_TRIED; tries++) {
      if (disk.snapshot() instanceof SnapshotManifest snapshot && !isReplaced(snapshot)) {
        try {
          check.run(snapshot, SnapshotManifest.folder(disk.snapshots, snapshot.position().index()));
          return null;
        } catch (IOException e) {
          if (closed || !isReplaced(snapshot)) {
            throw e;
          }
        }
      }
      context.background().rest(LONGEST_REST_NANOS);
    }
    return null;
  }

  private boolean isReplaced(SnapshotManifest snapshot) throws IOException {
    return SnapshotManifest.newestIndex(disk.snapshots) > snapshot.position().index();
  }

  private @Nullable Finding segment(long firstIndex) throws IOException {
    long damaged = disk.log.scrub(firstIndex, this::pace);
    return damaged == 0 ? null : new Finding("entry " + damaged + " of the log is damaged", false);
  }

  private @Nullable Finding table(Path file) throws IOException {
    try {
      if (!isInSnapshot(file)) {
        long bytes = Files.size(file);
        disk.machine.verify(file);
        pace(bytes);
      }
      return null;
    } catch (IOException e) {
      if (!disk.machine.files().contains(file)) {
        return null;
      }
      if (e instanceof CorruptData) {
        return new Finding(file + " is damaged: " + e.getMessage(), true);
      }
      throw e;
    }
  }

  private boolean isInSnapshot(Path file) throws IOException {
    SnapshotManifest snapshot = disk.snapshot();
    if (snapshot == null) {
      return false;
    }
    Path folder = SnapshotManifest.folder(disk.snapshots, snapshot.position().index());
    Path twin = SnapshotManifest.machineFiles(folder).resolve(file.getFileName().toString());
    return Files.exists(twin) && Files.isSameFile(twin, file);
  }

  private void pace(long bytes) throws InterruptedIOException {
    context.counters().scrubbedBytes.add(bytes);
    long owedNanos = (long) (1e9 * (double) bytes / (double) settings.bytesPerSecond());
    for (; owedNanos > 0 && !closed; owedNanos -= LONGEST_REST_NANOS) {
      context.background().rest(Math.min(owedNanos, LONGEST_REST_NANOS));
    }
    if (closed) {
      throw new InterruptedIOException("the replica has closed");
    }
  }
}
