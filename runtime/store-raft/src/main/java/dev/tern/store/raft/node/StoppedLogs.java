package dev.tern.store.raft.node;

import dev.tern.core.standby.LeftoverLog;
import dev.tern.core.store.LogLineage;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.StoppedReplica;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.machine.VectorRow;
import dev.tern.store.raft.standby.StoppedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The logs of a region's groups on some stopped nodes, as a promotion may yet ship them. */
public final class StoppedLogs implements AutoCloseable {
  private final ReplicaCopies copies;
  private final List<List<LeftoverLog>> groups = new ArrayList<>();

  /** The parameters are as for {@link StoppedReplicas}. */
  public StoppedLogs(
      StoreIdentity store,
      StorePlatform.TableStorage memory,
      BackgroundJobs background,
      List<StoppedReplicas.Node> nodes,
      Path scratch,
      Consumer<String> progress)
      throws IOException {
    copies = new ReplicaCopies(store, memory, background, scratch);
    try {
      for (int group = 0; group < copies.mostGroups(); group++) {
        groups.add(logsOf(copies.read(group, nodes, progress)));
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** The same, on a real node's tables and threads. */
  public StoppedLogs(
      StoreIdentity store,
      StoreSettings settings,
      List<StoppedReplicas.Node> nodes,
      Path scratch,
      Consumer<String> progress)
      throws IOException {
    this(
        store,
        new MemoryBudget(settings, scratch),
        BackgroundJobs.threads(),
        nodes,
        scratch,
        progress);
  }

  private static List<LeftoverLog> logsOf(StoppedGroup group) {
    List<LeftoverLog> logs = new ArrayList<>();
    for (StoppedReplica it : group.histories()) {
      logs.add(
          logOf(it, group.holdsAllCommitted() ? it.end().index() : it.committedIndex(), false));
    }
    // One that is behind may still have entries for which the furthest has only a snapshot.
    for (StoppedReplica it : group.replicas()) {
      if (!group.histories().contains(it)) {
        logs.add(logOf(it, it.committedIndex(), true));
      }
    }
    return logs;
  }

  private static LeftoverLog logOf(StoppedReplica replica, long provedThrough, boolean superseded) {
    return new StoppedLog(
        replica.log(), replica.end().index(), provedThrough, superseded, () -> lineageOf(replica));
  }

  private static LogLineage lineageOf(StoppedReplica replica) {
    try {
      return VectorRow.of((TableMachine) replica.replay()).history();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The furthest comes first. */
  public List<LeftoverLog> of(int group) {
    return group < groups.size() ? groups.get(group) : List.of();
  }

  @Override
  public void close() {
    copies.close();
  }
}
