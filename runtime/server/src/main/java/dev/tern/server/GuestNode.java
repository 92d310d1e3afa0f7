package dev.tern.server;

import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.identity.IdentityAgent;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.wire.GuestId;
import dev.tern.transport.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This machine's node of one guest store. It founds or joins that store, and once the region has
 * been promoted here, it becomes a whole node of that region. The store runs on meanwhile: if all
 * its nodes started again at once, they would wait for any that is down. One thread at a time may
 * change it, and that thread may block.
 */
final class GuestNode {
  private static final Logger LOG = LoggerFactory.getLogger(GuestNode.class);

  /** Marks a folder that has served, and so may have updates that no other has. */
  private static final String PROMOTED = "promoted";

  private static final String OUTLIVED = "region-lost";

  private final Path folder;
  private final Transport transport;
  private final GuestHosting hosting;
  private volatile @Nullable GuestMirror mirror;
  private volatile @Nullable TernNode whole;
  private volatile String failure = "";

  /** The store that the neighbours have shown to this blank disk. */
  private @Nullable StoreIdentity offered;

  GuestNode(Path folder, Transport transport, GuestHosting hosting) {
    this.folder = folder;
    this.transport = transport;
    this.hosting = hosting;
  }

  static boolean hasServed(Path folder) {
    return Files.exists(folder.resolve(PROMOTED));
  }

  /** Whether the folder's region was lost and fenced, so that no copy of it is from before that. */
  static boolean hasOutlived(Path folder) {
    return Files.exists(folder.resolve(OUTLIVED));
  }

  static void noteOutlived(Path folder) throws IOException {
    if (!hasOutlived(folder)) {
      Files.createFile(folder.resolve(OUTLIVED));
      DurableFolders.sync(folder);
    }
  }

  /**
   * Takes one step towards what it should be.
   *
   * @param founders of the store, should that be founded now
   */
  void advance(GuestSettings settings, boolean promoted, List<Node> founders) {
    try {
      if (mirror instanceof GuestMirror running) {
        advance(running, settings, promoted, founders);
      } else if (whole == null) {
        start(settings, promoted, founders);
      }
      if (whole instanceof TernNode node) {
        keepUp(node, settings);
      }
      if (store() instanceof StoreNode store) {
        store.identity().nameSeeds(settings.storeSeeds());
        failure = "";
      }
    } catch (IOException | RuntimeException e) {
      String now =
          "the guest store of %s cannot run: %s"
              .formatted(settings.region().name(), e.getMessage());
      if (!now.equals(failure)) {
        LOG.error("In {}, {}", folder, now, e);
      }
      failure = now;
    }
  }

  private void start(GuestSettings settings, boolean promoted, List<Node> founders)
      throws IOException {
    StoreIdentity own = StoreIdentity.onDisk(DataFolder.storeIn(folder)).orElse(null);
    StoreIdentity known = own != null ? own : offered;
    if (known == null && founders.isEmpty()) {
      return;
    }
    NodeConfig config =
        known == null ? settings.founding(folder, founders) : settings.memberOf(known, folder);
    GuestMirror started = GuestMirror.start(config, transport);
    mirror = started;
    if (own != null && promoted) {
      becomeWhole(started, config);
    }
  }

  private void becomeWhole(GuestMirror running, NodeConfig config) throws IOException {
    if (!hasServed(folder)) {
      Files.createFile(folder.resolve(PROMOTED));
      DurableFolders.sync(folder);
    }
    try {
      whole = hosting.start().apply(config, running);
    } finally {
      mirror = null;
    }
  }

  private void advance(
      GuestMirror running, GuestSettings settings, boolean promoted, List<Node> founders)
      throws IOException {
    IdentityAgent identity = running.store().identity();
    boolean blank = identity.store() == null;
    if (identity.mismatch().isDone()) {
      // A neighbour may still run an earlier guest store of the region, at the same address.
      offered =
          identity.offered() instanceof StoreIdentity it && isOf(settings.id(), it) ? it : null;
      close(false);
      if (!blank && !promoted) {
        // It may be the only copy. Under this name it is deleted along with its guest store.
        Path aside = folder.resolveSibling(folder.getFileName() + "-" + System.currentTimeMillis());
        LOG.warn("Moving {} to {}: {}", folder, aside, identity.mismatch().resultNow());
        Files.move(folder, aside);
      }
    } else if (promoted && identity.store() instanceof StoreIdentity own) {
      becomeWhole(running, settings.memberOf(own, folder));
    } else if (blank && offered == null && !running.founders().equals(founders)) {
      close(false);
      start(settings, promoted, founders);
    } else if (blank && !promoted) {
      var _ = identity.found();
    }
  }

  private void keepUp(TernNode node, GuestSettings settings) {
    if (node.refusal().isDone()) {
      throw new BadConfig(node.refusal().resultNow());
    }
    node.serveHttpOn(settings.httpPort());
  }

  /** Null while it is not running. Any thread may ask. */
  @Nullable StoreNode store() {
    if (whole instanceof TernNode node) {
      return node.parts().store();
    }
    return mirror instanceof GuestMirror running ? running.store() : null;
  }

  /** Null unless its region has been promoted here. Any thread may ask. */
  @Nullable TernNode whole() {
    return whole;
  }

  /** Why it does not run, or empty. Any thread may ask. */
  String failure() {
    return failure;
  }

  /** Has it hand over all that it holds, and returns whether it has. Any thread may ask. */
  boolean drain() {
    boolean hostsDone = !(whole instanceof TernNode node) || node.drainHosts().isDone();
    return hostsDone
        && store() instanceof StoreNode store
        && (store.identity().store() == null || store.isDrained());
  }

  /** With {@code needed}, the store goes on without this node, and is given time to be able to. */
  void close(boolean needed) {
    if (mirror instanceof GuestMirror running) {
      if (needed) {
        running.awaitSpared();
      }
      mirror = null;
      running.close();
    }
    if (whole instanceof TernNode node) {
      whole = null;
      node.close();
    }
  }

  private static boolean isOf(GuestId id, StoreIdentity store) {
    return GuestId.parse(store.fixed().founders().getFirst().name()).equals(Optional.of(id));
  }
}
