package dev.tern.store.raft.node;

import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.placement.InitialMembers;
import dev.tern.store.raft.table.BlockCache;
import dev.tern.store.raft.table.BufferedTables;
import dev.tern.store.raft.table.Compaction;
import dev.tern.store.raft.table.DirectTables;
import dev.tern.store.raft.wire.GroupView;
import java.io.IOException;
import java.nio.file.Path;

/**
 * Shares out a node's memory: a quarter to the block cache, an eighth to the directory's recent
 * writes, and the rest to those of the groups that the node holds.
 */
final class MemoryBudget implements StorePlatform.TableStorage {
  private final StoreSettings.WritePath writePath;
  private final BlockCache cache;
  private final long directoryBytes;
  private final long groupsBytes;
  private volatile int replicas;

  MemoryBudget(StoreSettings settings, Path folder) throws IOException {
    long eighth = settings.memoryBytes() / 8;
    int evenShare =
        Math.ceilDiv(settings.groups() * InitialMembers.REPLICAS, settings.founders().size());
    writePath = settings.writePath();
    cache = new BlockCache(2 * eighth, folder);
    directoryBytes = eighth;
    groupsBytes = 5 * eighth;
    replicas = Math.min(settings.groups(), evenShare);
  }

  @Override
  public void shareAmong(int held) {
    replicas = Math.max(1, held);
  }

  @Override
  public TableMachine.Storage storage(int group) {
    if (group == GroupView.DIRECTORY) {
      return folder -> new BufferedTables(folder, cache, directoryBytes, Compaction.TIERED);
    }
    return switch (writePath) {
      case FOLDED ->
          folder ->
              new BufferedTables(folder, cache, () -> groupsBytes / replicas, Compaction.LEVELED);
      case DIRECT -> folder -> new DirectTables(folder, cache, groupsBytes / replicas);
    };
  }

  @Override
  public void close() {
    cache.close();
  }
}
