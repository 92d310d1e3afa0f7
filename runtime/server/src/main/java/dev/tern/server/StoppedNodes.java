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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Some stopped nodes, which cannot start while this holds their folders. */
public final class StoppedNodes implements AutoCloseable {
  /** One store, and those of the nodes that have a disk of it. */
  public record Found(StoreIdentity store, NodeConfig config, List<StoppedReplicas.Node> nodes) {
    public String region() {
      return store.fixed().region();
    }

    /** How often the region had been promoted when this store was its site, or its standby's. */
    public int siteTerm() {
      return StoreSettings.siteTermOf(store.fixed().founders());
    }

    /**
     * @param room a folder in which the replicas may be copied for as long as the result is open
     */
    public StoppedStore open(Path room, Consumer<String> progress) throws IOException {
      if (!store.fixed().inDatabase()) {
        return new StoppedReplicas(store, settings(), nodes, scratchIn(room), progress);
      }
      if (!(config.store().postgresUrl() instanceof String url)) {
        throw new BadConfig(store + " keeps its shards in PostgreSQL; set store.postgres_url");
      }
      String schema = PostgresDatabase.schemaOf(config.cluster(), config.region());
      return new StoppedDatabase(new PostgresDatabase(url, schema, store.database(), false));
    }

    /** The same, for only the logs, which a promotion may yet ship. */
    public StoppedLogs openLogs(Path room, Consumer<String> progress) throws IOException {
      return new StoppedLogs(store, settings(), nodes, scratchIn(room), progress);
    }

    private StoreSettings settings() {
      return config
          .store()
          .settingsOf(new StoreSettings.Node(config.name(), config.zone(), config.address()));
    }

    private static Path scratchIn(Path room) throws IOException {
      return Files.createTempDirectory(Files.createDirectories(room), "replicas");
    }
  }

  private final Map<DataFolder, NodeConfig> held = new LinkedHashMap<>();

  /** The guest store on which a promoted region runs, or null for one that is at home. */
  public static @Nullable String guestOf(Topology.Region region) {
    Standby plan = region.standby();
    return plan.site() == 0 ? null : GuestId.promoted(region.id(), plan).name();
  }

  /** Throws {@link BadConfig} if the node runs. */
  public void add(NodeConfig node) {
    if (!Files.isDirectory(node.dataDir())) {
      throw new BadConfig(node.dataDir() + " is not there; set data_dir to where the disk is now");
    }
    held.put(DataFolder.openToRead(node), node);
  }

  /**
   * Null if no node has a disk of it. Throws {@link BadConfig} if the nodes are of several stores.
   *
   * @param guest the folder of a guest store, or null for the nodes' own store
   */
  public @Nullable Found find(@Nullable String guest, Consumer<String> progress) {
    Found found = null;
    Map<Path, NodeConfig> folders = new LinkedHashMap<>();
    held.forEach((data, node) -> folders.put(storeOf(data, node, guest), node));
    for (Map.Entry<Path, NodeConfig> each : folders.entrySet()) {
      if (StoreIdentity.onDisk(each.getKey()).orElse(null) instanceof StoreIdentity store) {
        if (found != null && found.store().id() != store.id()) {
          throw new BadConfig(
              "%s is of %s, and an earlier node of %s; name the nodes of one region"
                  .formatted(each.getKey(), store, found.store()));
        }
        found = new Found(store, each.getValue(), new ArrayList<>());
      } else {
        progress.accept(
            each.getKey()
                + " does not say which store it is of, and is left out unless its replicas do.");
      }
    }
    if (found == null) {
      return null;
    }
    // A node that has lost its identity is read too, since each replica bears its store's id.
    for (Map.Entry<Path, NodeConfig> each : folders.entrySet()) {
      NodeConfig node = each.getValue();
      Address address =
          new Address(found.region(), node.network().host(), node.network().port(), 0);
      boolean outlived = GuestNode.hasOutlived(each.getKey().resolve(".."));
      found.nodes().add(new StoppedReplicas.Node(address, each.getKey(), outlived));
    }
    return found;
  }

  private static Path storeOf(DataFolder data, NodeConfig node, @Nullable String guest) {
    if (guest == null) {
      return data.store();
    }
    if (GuestId.parse(guest).isEmpty()) {
      throw new BadConfig(
          "name a folder in %s, such as guest-2-site-1-since-3"
              .formatted(DataFolder.guestsIn(node.dataDir())));
    }
    return DataFolder.storeIn(DataFolder.guestsIn(node.dataDir()).resolve(guest));
  }

  @Override
  public void close() {
    held.keySet().forEach(DataFolder::close);
  }
}
