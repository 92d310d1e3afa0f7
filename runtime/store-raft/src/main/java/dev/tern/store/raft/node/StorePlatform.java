package dev.tern.store.raft.node;

import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.MachineMemory;
import dev.tern.store.raft.group.jraft.RaftLibrary;
import dev.tern.store.raft.group.log.BackgroundJobs;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.identity.ShardDatabase;
import dev.tern.store.raft.machine.TableMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongConsumer;

/**
 * What a store node stands on, beside its loop, its network and the file system of its folder. The
 * simulator replaces these and nothing else.
 */
public record StorePlatform(
    RaftLibrary raft,
    BackgroundJobs background,
    DiskWorkers workers,
    TableStorage tables,
    MachineMemory memory,
    ShardDatabase database) {
  /** For a region that keeps its shards in its own replicas. */
  public StorePlatform(
      RaftLibrary raft,
      BackgroundJobs background,
      DiskWorkers workers,
      TableStorage tables,
      MachineMemory memory) {
    this(raft, background, workers, tables, memory, ShardDatabase.NONE);
  }

  /** Where each group keeps its tables. */
  public interface TableStorage extends AutoCloseable {
    TableMachine.Storage storage(int group);

    /** Says of how many of the region's groups the node has a replica. */
    default void shareAmong(int replicas) {}

    @Override
    void close();
  }

  /** JRaft, threads and RocksDB. */
  public static StorePlatform real(
      StoreSettings settings, Path folder, ShardDatabase database, LongConsumer onSync)
      throws IOException {
    return new StorePlatform(
        RaftLibrary.JRAFT,
        BackgroundJobs.threads(onSync),
        new DiskWorkers(),
        new MemoryBudget(settings, DurableFolders.create(folder)),
        new SharedMemoryFolder(folder),
        database);
  }
}
