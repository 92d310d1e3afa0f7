package dev.tern.server;

import dev.tern.server.config.NodeConfig;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.identity.ShardDatabase;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A guest store's node before any promotion: replicas, with no hosts and no HTTP.
 *
 * @param onSync who hears how many nanoseconds each sync of a log takes
 */
record GuestMirror(
    Transport transport,
    Endpoint loop,
    StoreNode store,
    AtomicReference<LongConsumer> onSync,
    List<StoreSettings.Node> founders)
    implements AutoCloseable {
  private static final long SPARED_WITHIN_S = 5;

  static GuestMirror start(NodeConfig config, Transport holder) {
    AtomicReference<@Nullable StoreNode> started = new AtomicReference<>();
    Transport transport =
        holder.guest(
            config.region(),
            () ->
                StoreKind.idsOf(
                    started.get() instanceof StoreNode it ? it.identity().store() : null));
    try {
      Endpoint loop = transport.endpoint(StoreSettings.ENDPOINT);
      StoreSettings settings =
          config
              .store()
              .settingsOf(new StoreSettings.Node(config.name(), config.zone(), loop.address()));
      Path folder = DataFolder.storeIn(config.dataDir());
      AtomicReference<LongConsumer> onSync = new AtomicReference<>(_ -> {});
      StoreNode store =
          loop.submit(
                  () ->
                      StoreNode.start(
                          folder,
                          loop,
                          loop,
                          settings,
                          ShardDatabase.NONE,
                          it -> onSync.get().accept(it)))
              .join();
      started.set(store);
      return new GuestMirror(transport, loop, store, onSync, settings.founders());
    } catch (RuntimeException e) {
      transport.close();
      throw e;
    }
  }

  /** Waits a while for the other replicas to be able to do without these. */
  void awaitSpared() {
    TernNode.await(
        "wait for a guest store's other replicas",
        store.awaitSpared(1000 * SPARED_WITHIN_S),
        SPARED_WITHIN_S + 1);
  }

  @Override
  public void close() {
    TernNode.await("close a guest store's replicas", store.stop(), 15);
    transport.close();
  }
}
