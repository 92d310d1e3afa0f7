package dev.tern.store.raft;

import dev.tern.core.port.Address;
import dev.tern.core.port.CutNumber;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Network;
import dev.tern.core.port.NodeNetwork;
import dev.tern.core.port.Protocol;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.identity.IdentityAgent;
import dev.tern.store.raft.identity.IdentityMismatch;
import dev.tern.store.raft.identity.ShardDatabase;
import dev.tern.store.raft.identity.StampedNetwork;
import dev.tern.store.raft.node.DiskStatus;
import dev.tern.store.raft.node.LocalReplicas;
import dev.tern.store.raft.node.PlacementAgent;
import dev.tern.store.raft.node.ReplicaPurge;
import dev.tern.store.raft.node.ReplicaService;
import dev.tern.store.raft.node.ShippingService;
import dev.tern.store.raft.node.StorePlatform;
import dev.tern.store.raft.placement.GuestFounders;
import dev.tern.store.raft.standby.GuestDesk;
import dev.tern.store.raft.standby.StandbyAgent;
import dev.tern.store.raft.wire.DiskShare;
import dev.tern.store.raft.wire.StoreMessage;
import dev.tern.store.raft.wire.StoreMessage.DirectoryPlan;
import dev.tern.store.raft.wire.StoreMessage.Hosting;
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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The replicas of one node, which open once it knows its store. Its methods may be called from any
 * thread.
 */
public final class StoreNode {
  private record Running(
      LocalReplicas holdings, PlacementAgent steward, ReplicaService service, ReplicaPurge purge) {}

  private final Loop loop;
  private final StorePlatform platform;
  private final CutNumber cutNumber;
  private final IdentityAgent identity;
  private final CompletableFuture<PlacementAgent> steward = new CompletableFuture<>();
  private final CompletableFuture<StandbyAgent> standby = new CompletableFuture<>();
  private volatile @Nullable Running running;
  private boolean stopped;

  private StoreNode(
      Path folder, Loop loop, NodeNetwork network, StoreSettings settings, StorePlatform platform)
      throws IOException {
    this.loop = loop;
    this.platform = platform;
    cutNumber = network.cutNumber();
    identity =
        new IdentityAgent(
            folder, loop, network, settings, platform.workers()::chore, platform.database());
    Network stamped = new StampedNetwork(network, identity::store, identity::heardStranger);
    if (identity.store() != null) {
      run(folder, stamped);
      return;
    }
    identity.onAdopted(
        () -> {
          try {
            run(folder, stamped);
          } catch (IOException | IdentityMismatch e) {
            identity.mismatch().complete("cannot use " + folder + ": " + e);
          }
        });
  }

  private void run(Path folder, Network network) throws IOException {
    if (stopped) {
      return;
    }
    StoreSettings settings = identity.settingsIn(Objects.requireNonNull(identity.store()));
    LocalReplicas holdings =
        new LocalReplicas(folder, loop, network, cutNumber, settings, platform, identity);
    ShippingService shipping = new ShippingService(loop, folder, holdings, platform.workers());
    PlacementAgent steward =
        new PlacementAgent(
            loop, network, settings.withSeeds(identity.seeds()), holdings, shipping, platform);
    var _ = standby.thenAcceptAsync(it -> shipping.start(it, steward.routes()), loop::execute);
    ReplicaService service =
        new ReplicaService(loop, settings.self().address(), holdings, platform.workers(), shipping);
    identity.describeWith(holdings::summary);
    running =
        new Running(
            holdings,
            steward,
            service,
            new ReplicaPurge(holdings, settings.groups(), platform.background()));
    this.steward.complete(steward);
    network.listen(
        Protocol.STORE,
        (from, message) -> {
          switch (StoreMessage.read(message)) {
            case Where where -> service.locate(from, where);
            case Request request -> service.serve(from, request);
            case Questions questions -> service.answer(from, questions);
            case ToCaller reply -> steward.receive(reply);
            case Report report -> steward.plan(from, report);
            case Hosting hosting -> steward.note(hosting);
            case StoreMessage.Stored word -> shipping.learn(word.vector());
            case Layout layout -> steward.follow(layout);
            case Offer offer -> steward.consider(from, offer);
            case DirectoryPlan plan -> steward.relay(plan);
          }
        });
  }

  /**
   * Call it on the loop of endpoint {@link StoreSettings#ENDPOINT}, whose STORE, RAFT and IDENTITY
   * protocols it takes over. It returns at once, and the replicas open in the background.
   *
   * @throws IdentityMismatch if the folder does not fit the settings
   */
  public static StoreNode start(
      Path folder, Loop loop, NodeNetwork network, StoreSettings settings, ShardDatabase database) {
    return start(folder, loop, network, settings, database, _ -> {});
  }

  /** The same, with a listener to how many nanoseconds each sync of a log takes. */
  public static StoreNode start(
      Path folder,
      Loop loop,
      NodeNetwork network,
      StoreSettings settings,
      ShardDatabase database,
      LongConsumer onSync) {
    try {
      return start(
          folder, loop, network, settings, StorePlatform.real(settings, folder, database, onSync));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the store's folder " + folder, e);
    }
  }

  /** As the other {@code start}, on a platform that may be simulated. */
  public static StoreNode start(
      Path folder, Loop loop, NodeNetwork network, StoreSettings settings, StorePlatform platform) {
    try {
      return new StoreNode(folder, loop, network, settings, platform);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot use the store's folder " + folder, e);
    }
  }

  /** Has the logs of the groups that this node leads shipped, whenever the region has a standby. */
  public void shipWith(StandbyAgent agent) {
    standby.complete(agent);
  }

  /** As {@link GuestDesk#log}, for a guest store. Returns false if the node has no store yet. */
  public boolean logShipped(int group, long id, byte[] entry, GuestDesk.Answer answer) {
    if (running instanceof Running now) {
      now.service().logShipped(group, id, entry, answer);
      return true;
    }
    return false;
  }

  /**
   * Has the groups of a guest store that this node holds take no more rows, on any member, for a
   * few seconds. They can still be promoted.
   */
  public void giveWay() {
    loop.execute(
        () -> {
          if (running instanceof Running now) {
            now.service().giveWay();
          }
        });
  }

  /** Tells a guest store's planner what else is on this node's disk. */
  public void shareDisk(DiskShare with) {
    if (running instanceof Running now) {
      now.steward().shareDisk(with);
    }
  }

  /** Tells a region's own planner whether a guest store may begin on this node. */
  public void noteRoomForGuests(boolean has) {
    if (running instanceof Running now) {
      now.steward().noteRoomForGuests(has);
    }
  }

  /** Where a guest store could begin, as far as this node knows. */
  public CompletableFuture<GuestFounders> guestFounders() {
    return CompletableFuture.supplyAsync(
        () ->
            running instanceof Running now ? now.steward().guestFounders() : GuestFounders.UNKNOWN,
        loop::execute);
  }

  /** Founds the region's store on command, and says why this node cannot run if it cannot. */
  public IdentityAgent identity() {
    return identity;
  }

  /**
   * Whether the replicas of the region's groups that this node started with have caught up. The
   * directory does not count, so that a region which is cut off can restart.
   */
  public boolean ready() {
    return running instanceof Running now && now.holdings().ready();
  }

  /** Each replica's health, by the name of its group. */
  public Map<String, ReplicaHealth> health() {
    return running instanceof Running now ? now.holdings().health() : Map.of();
  }

  /** How many groups may have shards, as far as this node knows, or 0 if it has no store yet. */
  public int openGroups() {
    return running instanceof Running now ? now.holdings().known().ledger().open() : 0;
  }

  /** What an operator should know of this node's replicas, besides their health. */
  public List<String> warnings() {
    return running instanceof Running now ? now.holdings().warnings() : List.of();
  }

  /**
   * Whether this disk has ever held a second directory, which gave way to the true one. The region
   * may then have actors whose names are free for others to claim, so it must not serve.
   */
  public boolean ranSecondDirectory() {
    return running instanceof Running now && now.holdings().ranSecondDirectory();
  }

  /**
   * What shows that a group which this node has led went back to before it gave a shard to another,
   * or null. Both then hold that shard, so the region must not serve.
   */
  public @Nullable String wentBack() {
    return running instanceof Running now ? now.steward().wentBack() : null;
  }

  /** As of a second ago. */
  public DiskStatus disk() {
    return running instanceof Running now
        ? now.holdings().disk()
        : new DiskStatus(false, List.of(), identity.keptAtStart());
  }

  /**
   * Has every replica here made anew elsewhere, and completes once none is left. It waits for as
   * long as there is no other node to take one. A restart ends the draining.
   */
  public CompletableFuture<Void> drain() {
    return steward.thenCompose(PlacementAgent::drain);
  }

  /** Starts to {@link #drain} if it has not, and says whether that is done. */
  public boolean isDrained() {
    return running instanceof Running now && now.steward().drain().isDone();
  }

  /**
   * An operator's word that a store node will never return, so that groups with no leader stop
   * waiting for it. Whatever survives only on that node is lost.
   */
  public void declareGone(Address node) {
    loop.execute(
        () -> {
          if (running instanceof Running now) {
            now.holdings().declareGone(node.withEndpoint(StoreSettings.ENDPOINT));
          }
        });
  }

  /** Takes a step of a {@link ReplicaPurge}. Ask again until nothing is left. */
  public CompletableFuture<ReplicaPurge.PurgeProgress> purge(
      int shard, long mark, boolean asStandby) {
    return purge(it -> it.ofShard(shard, mark, asStandby));
  }

  private CompletableFuture<ReplicaPurge.PurgeProgress> purge(
      Function<ReplicaPurge, ReplicaPurge.PurgeProgress> step) {
    return CompletableFuture.supplyAsync(
        () ->
            running instanceof Running now
                ? step.apply(now.purge())
                : ReplicaPurge.PurgeProgress.NOT_READY,
        loop::execute);
  }

  /** As {@link #purge}, for a spare. The marks are positions in its region's logs, by group. */
  public CompletableFuture<ReplicaPurge.PurgeProgress> purgeAsSpare(Map<Integer, Long> marks) {
    return purge(it -> it.ofHeldEntries(marks));
  }

  /**
   * Completes once each of the region's groups that is being written to would go on without this
   * node, or when the time is up.
   */
  public CompletableFuture<Void> awaitSpared(long limitMs) {
    return CompletableFuture.supplyAsync(
            () ->
                running instanceof Running now
                    ? now.holdings().awaitSpared(limitMs)
                    : CompletableFuture.<Void>completedFuture(null),
            loop::execute)
        .thenCompose(Function.identity());
  }

  /** Hands over leadership and closes the replicas. The loop must run until it completes. */
  public CompletableFuture<Void> stop() {
    return CompletableFuture.supplyAsync(
            () -> {
              stopped = true;
              identity.stop();
              if (!(running instanceof Running now)) {
                platform.tables().close();
                return CompletableFuture.<Void>completedFuture(null);
              }
              now.steward().stop();
              return now.holdings().stop();
            },
            loop::execute)
        .thenCompose(Function.identity())
        .whenComplete((_, _) -> platform.workers().close());
  }
}
