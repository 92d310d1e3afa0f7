package dev.tern.store.raft;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.Protocol;
import dev.tern.store.raft.group.Health;
import dev.tern.store.raft.node.Holdings;
import dev.tern.store.raft.node.ReplicaService;
import dev.tern.store.raft.node.Steward;
import dev.tern.store.raft.node.StorePlatform;
import dev.tern.store.raft.node.Workers;
import dev.tern.store.raft.wire.StoreMessage;
import dev.tern.store.raft.wire.StoreMessage.DirectoryPlan;
import dev.tern.store.raft.wire.StoreMessage.Layout;
import dev.tern.store.raft.wire.StoreMessage.Offer;
import dev.tern.store.raft.wire.StoreMessage.Questions;
import dev.tern.store.raft.wire.StoreMessage.Report;
import dev.tern.store.raft.wire.StoreMessage.Request;
import dev.tern.store.raft.wire.StoreMessage.ToCaller;
import dev.tern.store.raft.wire.StoreMessage.Where;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The replicas of one node. Its methods may be called from any thread. */
public final class StoreNode {
  private final Loop loop;
  private final Workers workers;
  private final Holdings holdings;
  private final Steward steward;

  private StoreNode(
      Path folder, Loop loop, Network network, StoreSettings settings, StorePlatform platform)
      throws IOException {
    this.loop = loop;
    workers = platform.workers();
    holdings = new Holdings(folder, loop, network, settings, platform);
    steward = new Steward(loop, network, settings, holdings);
    ReplicaService service = new ReplicaService(loop, settings.self().address(), holdings, workers);
    network.listen(
        Protocol.STORE,
        (from, message) -> {
          switch (StoreMessage.read(message)) {
            case Where where -> service.locate(from, where);
            case Request request -> service.serve(from, request);
            case Questions questions -> service.answer(from, questions);
            case ToCaller reply -> steward.receive(reply);
            case Report report -> steward.plan(from, report);
            case Layout layout -> steward.follow(layout);
            case Offer offer -> steward.consider(from, offer);
            case DirectoryPlan plan -> steward.relay(plan);
          }
        });
  }

  /**
   * Call it on the loop of endpoint {@link StoreSettings#ENDPOINT}, whose STORE and RAFT protocols
   * it takes over. It returns at once, and the replicas open in the background.
   */
  public static StoreNode start(Path folder, Loop loop, Network network, StoreSettings settings) {
    try {
      return start(folder, loop, network, settings, StorePlatform.real(settings, folder));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the store's folder " + folder, e);
    }
  }

  /** As the other {@code start}, on a platform that may be simulated. */
  public static StoreNode start(
      Path folder, Loop loop, Network network, StoreSettings settings, StorePlatform platform) {
    try {
      return new StoreNode(folder, loop, network, settings, platform);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the store's folder " + folder, e);
    }
  }

  /**
   * Whether the replicas of the region's groups that this node started with have caught up. The
   * directory does not count, so that a region which is cut off can restart.
   */
  public boolean ready() {
    return holdings.ready();
  }

  /** Each replica's health, by the name of its group. */
  public Map<String, Health> health() {
    return holdings.health();
  }

  /**
   * Has every replica here made anew elsewhere, and completes once none is left. It waits for as
   * long as there is no other node to take one. A restart ends the draining.
   */
  public CompletableFuture<Void> drain() {
    return steward.drain();
  }

  /**
   * An operator's word that a store node will never return, so that groups with no leader stop
   * waiting for it. Whatever survives only on that node is lost.
   */
  public void declareGone(Address node) {
    loop.execute(() -> holdings.declareGone(node.withEndpoint(StoreSettings.ENDPOINT)));
  }

  /** Hands over leadership and closes the replicas. The loop must run until it completes. */
  public CompletableFuture<Void> stop() {
    return CompletableFuture.supplyAsync(
            () -> {
              steward.stop();
              return holdings.stop();
            },
            loop::execute)
        .thenCompose(Function.identity())
        .whenComplete((stopped, failure) -> workers.close());
  }
}
