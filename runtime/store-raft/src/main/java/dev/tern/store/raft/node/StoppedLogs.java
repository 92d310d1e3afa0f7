package dev.tern.store.raft.node;

import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.standby.StoppedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The logs of each of a region's groups that some stopped nodes hold, or have kept aside. */
public final class StoppedLogs implements AutoCloseable {
  private final ReplicaCopies copies;
  private final List<List<StoppedLog>> groups = new ArrayList<>();

  /** {@code scratch} is as for {@link StoppedReplicas}. */
  public StoppedLogs(
      StoreIdentity store, StoreSettings settings, List<StoppedReplicas.Node> nodes, Path scratch)
      throws IOException {
    copies =
        new ReplicaCopies(
            store, new MemoryBudget(settings, scratch), BackgroundJobs.threads(), scratch);
    try {
      for (int group = 0; group < copies.mostGroups(); group++) {
        groups.add(
            copies.open(group, nodes).keySet().stream()
                .map(it -> new StoppedLog(it.committedLog()))
                .toList());
      }
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  public List<StoppedLog> of(int group) {
    return group < groups.size() ? groups.get(group) : List.of();
  }

  @Override
  public void close() {
    copies.close();
  }
}
