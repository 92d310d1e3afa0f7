package dev.tern.store.raft.group;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import com.alipay.sofa.jraft.entity.LeaderChangeContext;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import dev.tern.core.Check;
import dev.tern.store.raft.group.Proposals.Proposal;
import dev.tern.store.raft.group.guard.LogPosition;
import dev.tern.store.raft.group.log.DurableFolders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Drives the {@link ReplicatedStateMachine} on JRaft's apply thread. */
final class LogApplier extends StateMachineAdapter {
  final Backlog backlog;
  private final ReplicaContext context;
  private final ReplicaStorage disk;
  private final Consumer<Exception> onFailure;
  private final Runnable onProgress;
  private long machineIndex;
  private volatile long appliedIndex;
  private volatile long leaderTerm;
  private volatile long begunIndex;

  /** The first entry since the term or the members last changed. Either leaves a gap in indexes. */
  private volatile long unbrokenFromIndex;

  private volatile @Nullable SnapshotManifest written;

  /**
   * @param onProgress run on the loop after proposals are answered or the leader changes
   */
  LogApplier(
      ReplicaContext context,
      ReplicaStorage disk,
      Consumer<Exception> onFailure,
      Runnable onProgress) {
    this.context = context;
    this.disk = disk;
    this.onFailure = onFailure;
    this.onProgress = onProgress;
    machineIndex = disk.machine.appliedIndex();
    backlog = new Backlog(disk.log, disk.machine);
  }

  /** The last entry applied or put in the backlog, but for those that only change the members. */
  long appliedIndex() {
    return appliedIndex;
  }

  /** The last term in which this replica led and applied all that earlier leaders committed. */
  long leaderTerm() {
    return leaderTerm;
  }

  /** The snapshot last written, which JRaft may not have put in place yet. */
  @Nullable SnapshotManifest written() {
    return written;
  }

  @Override
  public void onApply(Iterator entries) {
    List<Proposal> answered = new ArrayList<>();
    long index = 0;
    long term = 0;
    try {
      for (; entries.hasNext(); entries.next()) {
        index = entries.getIndex();
        term = entries.getTerm();
        if (index != begunIndex + 1) {
          unbrokenFromIndex = index;
        }
        begunIndex = index;
        Check.that(
            index > machineIndex || !(entries.done() instanceof Proposal),
            "a new entry has the index of one that the machine already holds");
        if (index > machineIndex) {
          byte[] result = backlog.take(index, term, entries.getData());
          if (entries.done() instanceof Proposal proposal) {
            answered.add(proposal.applied(result));
          }
        }
      }
      backlog.endBatch();
    } catch (IOException | RuntimeException e) {
      onFailure.accept(e);
      throw new IllegalStateException("the machine failed", e); // JRaft then applies no more.
    }
    appliedIndex = index;
    disk.log.noteApplied(new LogPosition(term, index));
    if (!answered.isEmpty()) {
      context
          .loop()
          .execute(
              () -> {
                answered.forEach(Proposal::report);
                onProgress.run();
              });
    }
  }

  @Override
  public void onSnapshotSave(SnapshotWriter writer, Closure done) {
    long index = writer.getCurrentMeta().getLastIncludedIndex();
    boolean replaying = index < machineIndex;
    context
        .background()
        .execute(
            () -> {
              Status status = Status.OK();
              try {
                applyBacklog();
                Path folder = disk.snapshots.getFileSystem().getPath(writer.getPath());
                written =
                    SnapshotManifest.save(
                        disk.machine,
                        () -> reachIndex(index, replaying),
                        writer,
                        folder,
                        disk.snapshot(),
                        disk.repair,
                        context.background());
              } catch (CancellationException e) {
                status = new Status(RaftError.EBUSY, "%s", e.getMessage());
              } catch (IOException | RuntimeException e) {
                if (e instanceof CorruptData
                    || e instanceof Check.Failed
                    || e.getCause() instanceof Check.Failed) {
                  onFailure.accept(e);
                }
                // Not EIO, which would stop the node: the log still holds everything.
                status = new Status(RaftError.EAGAIN, "%s", e);
              }
              done.run(status);
            });
  }

  /** The log that it waits in goes with the next snapshot. */
  private void applyBacklog() throws IOException {
    try {
      backlog.apply();
    } catch (IOException | RuntimeException e) {
      onFailure.accept(e);
      throw e;
    }
  }

  /**
   * See {@link SnapshotManifest#reachIndex}. A snapshot that cannot keep to that is taken again
   * later.
   */
  private long reachIndex(long snapshotIndex, boolean replaying) {
    long reached = Math.max(snapshotIndex, begunIndex);
    if (replaying || unbrokenFromIndex > snapshotIndex + 1) {
      throw new CancellationException("the leader or the members may have changed meanwhile");
    }
    return reached;
  }

  @Override
  public boolean onSnapshotLoad(SnapshotReader reader) {
    Path folder = disk.snapshots.getFileSystem().getPath(reader.getPath());
    try {
      SnapshotManifest snapshot = disk.repair.read(folder);
      Path files = DurableFolders.create(SnapshotManifest.machineFiles(folder));
      if (snapshot.position().index() > disk.end().index()) {
        DurableFolders.sync(files); // JRaft synced the files that it fetched, but not their folder.
      }
      if (snapshot.position().index() > machineIndex) {
        disk.repair.keepOnly(snapshot);
        disk.repair.verify(folder);
        backlog.load(files);
        machineIndex = disk.machine.appliedIndex();
      }
      disk.adopt(snapshot);
      return true;
    } catch (IOException | RuntimeException e) {
      onFailure.accept(e);
      return false;
    }
  }

  @Override
  public void onLeaderStart(long term) {
    leaderTerm = term;
    context.loop().execute(onProgress);
  }

  @Override
  public void onLeaderStop(Status status) {
    context.loop().execute(onProgress);
  }

  @Override
  public void onStartFollowing(LeaderChangeContext change) {
    context.loop().execute(onProgress);
  }

  @Override
  public void onStopFollowing(LeaderChangeContext change) {}

  @Override
  public void onConfigurationCommitted(Configuration members) {}

  @Override
  public void onShutdown() {}

  @Override
  public void onError(RaftException e) {
    onFailure.accept(new IOException(String.valueOf(e.getStatus()), e));
  }
}
