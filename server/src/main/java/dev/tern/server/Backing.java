package dev.tern.server;

import dev.tern.core.port.Loop;
import dev.tern.core.store.Store;
import dev.tern.server.config.BadConfig;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.postgres.Database;
import dev.tern.store.postgres.PostgresStore;
import dev.tern.store.raft.StoreAdapters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/**
 * What a region keeps its shards in: its own replicas, or one PostgreSQL schema. A node remembers
 * which from its first start, because any other store would show it every actor as new.
 */
final class Backing implements AutoCloseable {
  private static final String REPLICAS = "replicas";

  private final @Nullable Database database;
  private final List<PostgresStore> opened = new CopyOnWriteArrayList<>();

  private Backing(@Nullable Database database) {
    this.database = database;
  }

  static Backing of(NodeConfig config, DataFolder folder) {
    String url = config.store().postgresUrl();
    String schema = config.cluster() + "_" + config.region();
    try {
      Optional<String> known = folder.backing();
      if (known.isEmpty()) {
        Backing first = new Backing(url == null ? null : Database.provision(url, schema));
        folder.markBacking(first.name());
        return first;
      }
      if (known.get().equals(REPLICAS) != (url == null)) {
        throw new BadConfig(
            "this region keeps its shards in %s, and cannot change; %s store.postgres_url"
                .formatted(
                    url == null ? "PostgreSQL" : "its own replicas",
                    url == null ? "set" : "remove"));
      }
      return new Backing(url == null ? null : new Database(url, schema, known.get()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (SQLException e) {
      throw new BadConfig(
          "cannot set up PostgreSQL (" + e.getMessage() + "); check store.postgres_url", e);
    }
  }

  /** The same on all nodes that share a store, and on no others of their region. */
  String name() {
    return database == null ? REPLICAS : database.identity();
  }

  Store storeFor(Loop loop, StoreAdapters replicas) {
    if (database == null) {
      return replicas.store();
    }
    PostgresStore store = new PostgresStore(loop, database);
    opened.add(store);
    return store;
  }

  @Override
  public void close() {
    opened.forEach(PostgresStore::close);
  }
}
