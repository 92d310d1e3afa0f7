package dev.tern.server;

import dev.tern.core.port.Loop;
import dev.tern.core.store.Store;
import dev.tern.core.witness.CommitMarkStorage;
import dev.tern.server.config.NodeConfig;
import dev.tern.store.postgres.PostgresDatabase;
import dev.tern.store.postgres.PostgresStore;
import dev.tern.store.raft.StoreAdapters;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.identity.IdentityAgent;
import dev.tern.store.raft.identity.ShardDatabase;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.transport.NodeIds;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a region keeps its shards in: its own replicas, or one PostgreSQL schema. The store's
 * identity says which, because any other store would show every actor as new.
 */
final class StoreKind implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreKind.class);

  private final @Nullable String url;
  private final String schema;
  private final boolean needsStandby;
  private final @Nullable CommitMarkFile markFile;
  private final List<PostgresStore> opened = new CopyOnWriteArrayList<>();
  private volatile @Nullable IdentityAgent agent;

  StoreKind(NodeConfig config, Path marks) {
    url = config.store().postgresUrl();
    needsStandby = config.store().postgresNeedsStandby();
    schema = PostgresDatabase.schemaOf(config.cluster(), config.region());
    // A disk that has the shards themselves would go back together with its marks.
    markFile = url != null || !config.is(NodeConfig.Role.STORE) ? new CommitMarkFile(marks) : null;
  }

  /** Uses the store that the agent finds, and has the node stop if the database is not that one. */
  void follow(IdentityAgent identity) {
    agent = identity;
    if (url != null) {
      var _ =
          identity
              .known()
              .thenRunAsync(() -> checkDatabase(identity), Thread.ofPlatform().daemon()::start);
    }
  }

  /** A database that is away is no reason to stop: every connection is checked again. */
  private void checkDatabase(IdentityAgent identity) {
    try {
      if (database() instanceof PostgresDatabase database && !database.holdsStore()) {
        identity
            .mismatch()
            .complete(
                "the database has no schema %s, or not the one that the region was founded with. Correct store.postgres_url; if the data is lost, declare the region lost and restore a backup"
                    .formatted(schema));
      }
    } catch (SQLException e) {
      LOG.warn("Cannot check the database yet: {}", e.getMessage());
    }
  }

  /** The store of this node, once it knows it. */
  @Nullable StoreIdentity identity() {
    return agent instanceof IdentityAgent known ? known.store() : null;
  }

  /** Where this node notes how far the store has come. Ask once it knows its store. */
  CommitMarkStorage marks(Loop loop) {
    return markFile != null && identity() instanceof StoreIdentity store
        ? markFile.of(store.id(), loop::execute)
        : CommitMarkStorage.NONE;
  }

  NodeIds ids() {
    return idsOf(identity());
  }

  static NodeIds idsOf(@Nullable StoreIdentity store) {
    return store != null
        ? new NodeIds(store.cluster().id(), store.id(), StoreSettings.ENDPOINT)
        : NodeIds.UNKNOWN;
  }

  ShardDatabase forFounding() {
    if (!(url instanceof String at)) {
      return ShardDatabase.NONE;
    }
    return cluster -> {
      try {
        return PostgresDatabase.provision(at, schema, cluster, needsStandby).identity();
      } catch (SQLException e) {
        throw new IOException(
            "cannot set up PostgreSQL (" + e.getMessage() + "); check store.postgres_url", e);
      }
    };
  }

  private @Nullable PostgresDatabase database() {
    return url != null && identity() instanceof StoreIdentity store
        ? new PostgresDatabase(url, schema, store.database(), needsStandby)
        : null;
  }

  Store storeFor(Loop loop, StoreAdapters replicas) {
    if (url == null) {
      return replicas.store();
    }
    PostgresStore store = new PostgresStore(loop, this::database);
    opened.add(store);
    return store;
  }

  @Override
  public void close() {
    opened.forEach(PostgresStore::close);
    if (markFile != null) {
      markFile.close();
    }
  }
}
