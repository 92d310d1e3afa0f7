package dev.tern.store.raft.group;

import dev.tern.api.spi.Malformed;
import dev.tern.core.Check;
import dev.tern.core.port.Address;
import dev.tern.store.raft.group.RaftEnvelope.Kind;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the files of the leader's snapshot that a follower lacks, and has its {@link Backlog} go
 * on from them. The leader keeps nothing for it: once it has replaced its snapshot, it answers with
 * the new manifest, and most files are the same. It runs on the loop.
 */
final class SnapshotCopier {
  private enum State {
    /** Nothing is under way. What has been copied is kept. */
    IDLE,
    /** A question is out. */
    ASKING,
    /** A job has the files. */
    WRITING,
    CLOSED
  }

  private interface Job {
    /** Returns what is to follow on the loop. */
    Runnable run() throws IOException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(SnapshotCopier.class);
  private static final int PATIENCE_MS = 2000;
  private static final int RETRY_MS = 1000;

  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final Backlog backlog;
  private final Runnable onApplied;
  private final Consumer<Exception> onFailure;
  private final CopiedFiles files;
  private State state = State.IDLE;
  private CompletableFuture<Void> job = CompletableFuture.completedFuture(null);
  private @Nullable Address source;
  private boolean hasFiles;
  private boolean unwanted;
  private long questionId;
  private long askAtMs = Long.MIN_VALUE;

  SnapshotCopier(
      ReplicaContext context,
      ReplicaStorage disk,
      Backlog backlog,
      Runnable onApplied,
      Consumer<Exception> onFailure) {
    this.context = context;
    this.disk = disk;
    this.backlog = backlog;
    this.onApplied = onApplied;
    this.onFailure = onFailure;
    files = new CopiedFiles(context.settings().folder());
  }

  /** Deletes what an earlier run had copied. It blocks, and comes before all else. */
  void start() throws IOException {
    files.delete();
  }

  /** {@code from} is whose snapshot to copy, or null to pause. */
  void tick(@Nullable Address from) {
    source = from;
    if (state == State.ASKING && (unwanted || context.nowMs() >= askAtMs)) {
      state = State.IDLE;
    }
    if (state == State.IDLE && unwanted) {
      write(
          () -> {
            files.delete();
            return this::emptied;
          });
    } else if (state == State.IDLE && context.nowMs() >= askAtMs) {
      ask(SnapshotPiece.Wanted.MANIFEST);
    }
  }

  /** Gives up what it has copied, soon. */
  void discard() {
    unwanted = hasFiles;
  }

  boolean isEmpty() {
    return !hasFiles;
  }

  void take(RaftEnvelope answer) {
    if (state != State.ASKING || answer.id() != questionId) {
      return;
    }
    switch (SnapshotPiece.read(answer.body())) {
      case SnapshotPiece.Manifest(byte[] bytes) -> {
        if (!(SnapshotManifest.parse(bytes) instanceof SnapshotManifest offered)) {
          throw new Malformed("a snapshot's manifest is damaged");
        }
        consider(offered);
      }
      case SnapshotPiece.Chunk chunk ->
          write(
              () -> {
                files.add(chunk);
                return this::next;
              });
    }
  }

  /** Completes once it has let go of the disk. */
  CompletableFuture<Void> close() {
    state = State.CLOSED;
    return job;
  }

  private void consider(SnapshotManifest offered) {
    if (!backlog.isMostlyThrough(offered.position().index())) {
      rest();
      return;
    }
    hasFiles = true;
    write(() -> files.aimAt(offered, disk.snapshot(), disk.snapshots) ? this::next : this::rest);
  }

  private void next() {
    if (unwanted || source == null) {
      state = State.IDLE;
    } else if (files.wanted() instanceof SnapshotPiece.Wanted piece) {
      ask(piece);
    } else {
      write(this::load);
    }
  }

  private Runnable load() throws IOException {
    try {
      if (!backlog.applyAfter(files.aim(), files.folder())) {
        return this::rest;
      }
    } catch (IOException | RuntimeException e) {
      onFailure.accept(e);
      return this::rest;
    }
    LOG.info(
        "Group {} went on from its leader's snapshot, of which it copied {} kB",
        context.settings().name(),
        files.copiedBytes() >> 10);
    files.delete();
    return () -> {
      emptied();
      onApplied.run();
    };
  }

  private void emptied() {
    hasFiles = false;
    unwanted = false;
    rest();
  }

  private void rest() {
    state = State.IDLE;
    askAtMs = context.nowMs() + RETRY_MS;
  }

  private void ask(SnapshotPiece.Wanted piece) {
    if (source instanceof Address leader) {
      state = State.ASKING;
      questionId = context.freshId();
      askAtMs = context.nowMs() + PATIENCE_MS;
      context.send(leader, Kind.PIECE_WANTED, questionId, piece::write);
    }
  }

  private void write(Job work) {
    Check.that(state != State.CLOSED, "a closed replica would write to its folder");
    state = State.WRITING;
    job =
        CompletableFuture.runAsync(
            () -> {
              Runnable then = attempt(work);
              context
                  .loop()
                  .execute(
                      () -> {
                        if (state == State.WRITING) {
                          then.run();
                        }
                      });
            },
            context.background());
  }

  private Runnable attempt(Job work) {
    try {
      return work.run();
    } catch (IOException e) {
      LOG.warn(
          "Group {} could not copy its leader's snapshot: {}", context.settings().name(), e + "");
    } catch (RuntimeException e) {
      onFailure.accept(e);
    }
    return this::rest;
  }
}
