package dev.tern.store.raft.node;

import dev.tern.core.directory.Topology;
import dev.tern.core.port.Loop;
import dev.tern.store.raft.identity.KnownRegions;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps on this node's disk the regions that it has heard of. After a restart, a group that has
 * lost most of its disks cannot be asked for them, and that is when they matter.
 */
final class KnownRegionsFile {
  private static final Logger LOG = LoggerFactory.getLogger(KnownRegionsFile.class);
  private static final int RETRY_MS = 1000;

  private final StoreFolder folder;
  private final Loop loop;
  private final DiskWorkers workers;
  private KnownRegions known;
  private KnownRegions saved;

  KnownRegionsFile(StoreFolder folder, Loop loop, DiskWorkers workers) {
    this.folder = folder;
    this.loop = loop;
    this.workers = workers;
    known = folder.readRegions();
    saved = known;
  }

  /** On the loop. */
  KnownRegions known() {
    return known;
  }

  /** From any thread. */
  void learn(Topology topology) {
    loop.execute(
        () -> {
          boolean saving = !known.equals(saved);
          known = known.with(KnownRegions.of(topology));
          if (!saving) {
            saveNews();
          }
        });
  }

  private void saveNews() {
    KnownRegions regions = known;
    if (!regions.equals(saved) && !workers.chore(() -> write(regions))) {
      retry();
    }
  }

  private void write(KnownRegions regions) {
    try {
      folder.writeRegions(regions);
      loop.execute(
          () -> {
            saved = regions;
            saveNews();
          });
    } catch (IOException e) {
      LOG.warn("Could not note which regions there are ({}); check the disk", e.toString());
      loop.execute(this::retry);
    }
  }

  private void retry() {
    loop.scheduleMs(RETRY_MS, this::saveNews);
  }
}
