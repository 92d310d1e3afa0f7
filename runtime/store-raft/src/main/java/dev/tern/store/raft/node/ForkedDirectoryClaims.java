package dev.tern.store.raft.node;

import static dev.tern.store.raft.wire.GroupView.DIRECTORY;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.store.Store;
import dev.tern.store.raft.adapter.RaftDirectory;
import dev.tern.store.raft.group.SetAsideFiles;
import dev.tern.store.raft.group.StoppedReplica;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.machine.DirectoryRules;
import dev.tern.store.raft.machine.TableMachine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Claims in the true directory each name that a second one had, whose replica this node has kept
 * aside. Otherwise another region could create those actors anew. A claim wins only over nothing,
 * so it is harmless that each such node does this, and again at each start. Use it on the loop.
 */
final class ForkedDirectoryClaims {
  private static final Logger LOG = LoggerFactory.getLogger(ForkedDirectoryClaims.class);
  private static final int ENTRY_BYTES = 128 << 10;
  private static final int RETRY_MS = 200;
  private static final int AFTER_FAILURE_MS = 10_000;

  private final Path replica;
  private final Path scratch;
  private final Address self;
  private final Loop loop;
  private final StorePlatform platform;
  private CompletableFuture<?> job = CompletableFuture.completedFuture(null);
  private List<Path> claimed = List.of();
  private boolean busy;
  private volatile boolean stopped;

  ForkedDirectoryClaims(Path replica, Address self, Loop loop, StorePlatform platform) {
    this.replica = replica;
    this.self = self;
    this.loop = loop;
    this.platform = platform;
    scratch = SetAsideFiles.folderFor(replica).resolve("scratch");
  }

  /** Begins on the replicas that are kept, unless it has. */
  void pursue(RaftDirectory directory) {
    if (busy) {
      return;
    }
    busy = true;
    inBackground(
        () -> SetAsideFiles.wholeReplicas(replica),
        kept -> {
          if (claimed.containsAll(kept)) {
            busy = false;
          } else {
            inBackground(() -> writeEntries(kept), count -> propose(directory, kept, count));
          }
        });
  }

  /** Completes once no tables are open. */
  CompletableFuture<?> stop() {
    stopped = true;
    return job;
  }

  /** Writes the claims as numbered files, since they may not fit in memory, and counts those. */
  private int writeEntries(List<Path> kept) throws IOException {
    DurableFolders.delete(scratch);
    Files.createDirectories(scratch);
    int count = 0;
    Output entry = new Output();
    for (Path folder : kept) {
      try (StoppedReplica copy = open(folder)) {
        TableMachine machine = (TableMachine) copy.replay();
        for (int shard = 0; shard < Limits.SHARDS && !stopped; shard++) {
          for (Store.Entry row : machine.entries(shard)) {
            DirectoryRules.addClaimOf(row, entry);
            if (entry.size() >= ENTRY_BYTES) {
              Files.write(entryFile(++count), entry.toBytes());
              entry = new Output();
            }
          }
        }
      }
    }
    if (entry.size() > 0) {
      Files.write(entryFile(++count), entry.toBytes());
    }
    return count;
  }

  private StoppedReplica open(Path folder) throws IOException {
    TableMachine.Storage storage = platform.tables().storage(DIRECTORY);
    return new StoppedReplica(
        folder,
        scratch.resolve("copy"),
        self,
        platform.background(),
        path -> new TableMachine(path, new DirectoryRules(), storage));
  }

  private void propose(RaftDirectory directory, List<Path> kept, int left) {
    if (left == 0) {
      finish(kept);
      return;
    }
    Consumer<Boolean> next =
        taken ->
            loop.scheduleMs(
                taken ? 0 : RETRY_MS, () -> propose(directory, kept, taken ? left - 1 : left));
    inBackground(
        () -> Files.readAllBytes(entryFile(left)), entry -> directory.claimAgain(entry, next));
  }

  private void finish(List<Path> kept) {
    LOG.warn("The true directory now has every name that is in {}", kept);
    claimed = kept;
    inBackground(
        () -> {
          DurableFolders.delete(scratch);
          return scratch;
        },
        _ -> busy = false);
  }

  private Path entryFile(int number) {
    return scratch.resolve("claims-" + number);
  }

  private <T> void inBackground(Callable<T> work, Consumer<T> then) {
    if (stopped) {
      return;
    }
    Runnable step =
        () -> {
          try {
            T result = work.call();
            loop.execute(() -> then.accept(result));
          } catch (Exception e) {
            LOG.warn("Cannot claim the names of the second directory yet; check the disk", e);
            loop.execute(() -> loop.scheduleMs(AFTER_FAILURE_MS, () -> busy = false));
          }
        };
    job = CompletableFuture.runAsync(step, platform.background());
  }
}
