package dev.tern.server;

import dev.tern.core.directory.Standby;
import dev.tern.core.directory.Topology;
import dev.tern.core.port.Address;
import dev.tern.core.store.StoppedStore;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.postgres.PostgresDatabase;
import dev.tern.store.postgres.StoppedDatabase;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.node.StoppedLogs;
import dev.tern.store.raft.node.StoppedReplicas;
import dev.tern.store.raft.wire.GuestId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Some nodes of one region, which cannot start while this holds their folders. */
public final class StoppedNodes implements AutoCloseable {
  private final List<DataFolder> held = new ArrayList<>();
  private final List<StoppedReplicas.Node> nodes = new ArrayList<>();
  private @Nullable StoreIdentity store;
  private @Nullable NodeConfig config;

  /** The guest store on which a promoted region runs, or null for one that is at home. */
  public static @Nullable String guestOf(Topology.Region region) {
    Standby plan = region.standby();
    return plan.site() == 0 ? null : GuestId.promoted(region.id(), plan).name();
  }

  /**
   * Throws {@link BadConfig} if the node runs, or is of another store than those before it.
   *
   * @param guest the folder of a guest store to read, or null for the node's own store
   */
  public void add(NodeConfig node, @Nullable String guest, Consumer<String> progress) {
    if (guest != null && GuestId.parse(guest).isEmpty()) {
      throw new BadConfig(
          "name a folder in %s, such as guest-2-site-1-since-3"
              .formatted(DataFolder.guestsIn(node.dataDir())));
    }
    if (!Files.isDirectory(node.dataDir())) {
      throw new BadConfig(node.dataDir() + " is not there; set data_dir to where the disk is now");
    }
    held.add(DataFolder.openToRead(node));
    Path folder =
        guest == null
            ? held.getLast().store()
            : DataFolder.storeIn(DataFolder.guestsIn(node.dataDir()).resolve(guest));
    StoreIdentity found = StoreIdentity.onDisk(folder).orElse(null);
    if (found == null) {
      progress.accept(folder + " does not say which store it is of, and is left out.");
      return;
    }
    if (store != null && store.id() != found.id()) {
      throw new BadConfig(
          "%s is of %s, and an earlier node of %s; name the nodes of one region"
              .formatted(folder, found, store));
    }
    store = found;
    config = node;
    nodes.add(
        new StoppedReplicas.Node(
            new Address(found.fixed().region(), node.network().host(), node.network().port(), 0),
            folder));
  }

  /**
   * @param room a folder in which the replicas may be copied for as long as the result is open
   */
  public StoppedStore open(Path room, Consumer<String> progress) throws IOException {
    if (store == null || config == null) {
      throw new BadConfig("none of these nodes has its disk; name another, or restore a backup");
    }
    if (!store.fixed().inDatabase()) {
      return new StoppedReplicas(store, settingsOf(config), nodes, scratchIn(room), progress);
    }
    if (!(config.store().postgresUrl() instanceof String url)) {
      throw new BadConfig(store + " keeps its shards in PostgreSQL; set store.postgres_url");
    }
    String schema = PostgresDatabase.schemaOf(config.cluster(), config.region());
    return new StoppedDatabase(new PostgresDatabase(url, schema, store.database(), false));
  }

  /** The same, for only the logs, which a promotion may yet ship. Null if none is the region's. */
  public @Nullable StoppedLogs openLogs(String region, Path room) throws IOException {
    return store == null || config == null || !store.fixed().region().equals(region)
        ? null
        : new StoppedLogs(store, settingsOf(config), nodes, scratchIn(room));
  }

  private static StoreSettings settingsOf(NodeConfig node) {
    return node.store()
        .settingsOf(new StoreSettings.Node(node.name(), node.zone(), node.address()));
  }

  private static Path scratchIn(Path room) throws IOException {
    return Files.createTempDirectory(Files.createDirectories(room), "replicas");
  }

  @Override
  public void close() {
    held.forEach(DataFolder::close);
  }
}
