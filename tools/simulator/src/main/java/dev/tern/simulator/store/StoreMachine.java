package dev.tern.simulator.store;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.NodeNetwork;
import dev.tern.core.store.Store;
import dev.tern.simulator.disk.SimDisk;
import dev.tern.simulator.raft.SimRaft;
import dev.tern.simulator.raft.SimThreads;
import dev.tern.store.raft.StoreAdapters;
import dev.tern.store.raft.StoreNode;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.group.MachineMemory;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.identity.IdentityMismatch;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.store.raft.machine.TableMachine;
import dev.tern.store.raft.node.DiskWorkers;
import dev.tern.store.raft.node.StorePlatform;
import dev.tern.store.raft.standby.StandbyAgent;
import dev.tern.testkit.world.SimProcess;
import dev.tern.testkit.world.World;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One machine: its disk, its configuration, and the process that runs the shipped store node there.
 * A process that ends by itself is started again, as a service manager would.
 */
final class StoreMachine {
  private static final int RESTART_MS = 1_000;
  private static final int STOP_MS = 15_000;
  private static final long SYNC_NANOS = 3 * World.MS;

  private record Running(
      SimProcess process, Loop loop, Loop hostLoop, StoreNode node, StoreAdapters adapters) {}

  record FileStorage(IntConsumer onMoveStep) implements StorePlatform.TableStorage {
    @Override
    public TableMachine.Storage storage(int group) {
      return folder -> new FileTables(folder, onMoveStep);
    }

    @Override
    public void close() {}
  }

  static final class Pages implements MachineMemory {
    private final Map<String, ByteBuffer> pages = new TreeMap<>();

    @Override
    public ByteBuffer open(String name) {
      return pages.computeIfAbsent(name, NONE::open);
    }

    @Override
    public void delete(String name) {
      pages.remove(name);
    }

    void forgetHeldCommits() {
      pages.keySet().removeIf(name -> name.endsWith(".held"));
    }

    /**
     * A process that crashes in a write runs on to the end of its turn, and must leave no trace.
     */
    Pages copy() {
      Pages copy = new Pages();
      pages.forEach((name, page) -> copy.open(name).put(0, page, 0, PAGE_BYTES));
      return copy;
    }
  }

  final StoreSettings.Node self;
  SimDisk disk = new SimDisk();
  Pages memory = new Pages();
  int groups;

  /**
   * Whether its memory still knows how far its last disk had come, when it starts on another. That
   * hides every other sign of an old disk, so a script must ask for it.
   */
  boolean remembersLastDisk;

  private SimDisk lastDisk = disk;

  /** Whether its configuration names the nodes that came after the founders. */
  boolean knowsSeeds = true;

  /** Its {@code store.seeds}, if it does not. */
  List<Address> oldSeeds = List.of();

  /** Its {@code store.directory}, if it joins a directory that was founded without it. */
  List<Address> directorySeeds = List.of();

  /** Null unless it runs a guest store of the region under test, on another's machines. */
  @Nullable SimHolder guestOf;

  /** The longest that a write or a job takes. */
  long diskNanos = SYNC_NANOS;

  /** Whether it is to stay down until somebody starts it. */
  private boolean held = true;

  private final StoreCluster cluster;
  private final World world;
  private @Nullable SimProcess process;
  private final Map<String, LongSupplier> logEnds = new TreeMap<>();
  private @Nullable Running running;
  private @Nullable String refusal;
  private @Nullable StoreIdentity storeAtStart;

  StoreMachine(StoreCluster cluster, StoreSettings.Node self, int groups) {
    this.cluster = cluster;
    this.self = self;
    this.groups = groups;
    world = cluster.world;
  }

  void start() {
    held = false;
    if (process != null) {
      return;
    }
    world.trace(() -> this + " starts");
    process = new SimProcess(world, site(), self.name(), SimProcess.Role.NODE);
    SimProcess started = process;
    // A start may then seem earlier than the last, which a replica must get over.
    started.stepWallClock(world.random().nextInt(-60_000, 60_000));
    if (!disk.equals(lastDisk) && !remembersLastDisk) {
      memory.forgetHeldCommits();
    }
    lastDisk = disk;
    Path root = disk.mount();
    Loop loop = started.newLoop();
    loop.execute(
        () -> {
          try {
            boot(started, loop, root);
          } catch (UncheckedIOException e) {
            world.trace(() -> this + " cannot start: " + e);
            exit(started);
          } catch (IdentityMismatch e) {
            refuse(started, e.getMessage());
          }
        });
  }

  private void boot(SimProcess started, Loop loop, Path root) {
    StoreSettings settings = cluster.settingsOf(this);
    SimThreads threads = new SimThreads(loop, () -> loop.random().nextLong(diskNanos));
    StorePlatform platform =
        new StorePlatform(
            new SimRaft(
                world,
                loop,
                threads,
                root.getFileSystem(),
                () -> cluster.onDelicateStep.accept(this),
                logEnds),
            threads,
            new DiskWorkers(threads.memoryThread(), threads.diskThread()),
            new FileStorage(shard -> cluster.onMoveStep.accept(this, shard)),
            memory);
    NodeNetwork network = cluster.internet.bind(started, self.address());
    StoreNode node = StoreNode.start(root.resolve("store"), loop, network, settings, platform);
    storeAtStart = node.identity().store();
    Loop hostLoop = started.newLoop();
    Address host = self.address().withEndpoint(0);
    StoreAdapters adapters =
        StoreAdapters.connect(
            hostLoop,
            cluster.internet.bind(started, host),
            host,
            Stream.concat(
                    Stream.concat(Stream.of(self), settings.founders().stream())
                        .map(StoreSettings.Node::address),
                    settings.seeds().stream())
                .toList(),
            groups,
            StoreSettings.siteTermOf(settings.founders()),
            settings.directoryFounders(),
            node.identity()::store);
    adapters.silenceOnce(node::ranSecondDirectory);
    node.identity().mismatch().thenAccept(reason -> refuse(started, reason));
    if (started.alive()) {
      running = new Running(started, loop, hostLoop, node, adapters);
      new DirectoryCheckClient(cluster, self.address().region(), hostLoop, adapters.directory())
          .poll();
      if (cluster.followsTopology && region().equals(StoreCluster.REGION)) {
        Address desk =
            new Address(
                site(), self.address().host(), self.address().port(), StandbyAgent.ENDPOINT);
        new SimStandbyLoop(
                started.newLoop(),
                cluster.internet.bind(started, desk),
                threads.memoryThread(),
                node,
                site())
            .follow(adapters.directory(), StoreSettings.siteTermOf(settings.founders()));
      }
      if (region().equals(StoreCluster.REGION)
          && (guestOf == null || cluster.machines.contains(this))) {
        startClients();
      }
    }
  }

  void startClients() {
    if (running instanceof Running now) {
      for (int shard : cluster.shape.shards()) {
        new StoreClient(cluster, self.name(), now.hostLoop(), now.adapters(), shard).start();
      }
    }
  }

  /** The region whose machine it is. */
  private String site() {
    return guestOf == null ? region() : guestOf.region;
  }

  private void refuse(SimProcess ending, String reason) {
    if (process == ending) {
      world.count("store: a node refused its disk or its settings");
      world.trace(() -> this + " refuses to run: " + reason);
      refusal = reason;
      exit(ending);
    }
  }

  private void exit(SimProcess ending) {
    if (process == ending) {
      end(false);
      world.after(RESTART_MS * World.MS, this::resume);
    }
  }

  private void resume() {
    if (!held) {
      start();
    }
  }

  private void end(boolean powerLost) {
    disk.unmount();
    memory = powerLost ? new Pages() : memory.copy();
    if (process != null) {
      world.trace(() -> this + (powerLost ? " loses power" : " ends"));
      process.kill();
      if (!powerLost) {
        cluster.internet.hangUp(process);
      }
    }
    if (powerLost && disk.losePower(world.random())) {
      world.count("disk: unsynced writes met a power cut");
    }
    process = null;
    running = null;
    logEnds.clear();
  }

  /** Ends the process, which stays down until it is started. */
  void halt(boolean powerLost) {
    held = true;
    end(powerLost);
  }

  /** Ends the process, and starts it after a while unless it is to stay down. */
  void crash(boolean powerLost, long downMs) {
    end(powerLost);
    world.after(downMs * World.MS, this::resume);
  }

  /** Crashes in the middle of whatever it then does to its disk. */
  void crashAtChange(int changes, boolean powerLost, long downMs) {
    disk.crashAt(
        changes,
        () -> {
          world.count("disk: a crash between two changes");
          cluster.log.ignoreThisTurn();
          crash(powerLost, downMs);
        });
  }

  void restartGracefully() {
    if (running instanceof Running now) {
      now.node().stop().whenComplete((_, _) -> exit(now.process()));
    }
  }

  /** Stops the node as a signal does, and leaves it down until it is started. */
  void shutDown(boolean powerOff) {
    held = true;
    restartGracefully();
    world.runUntil(() -> process == null, STOP_MS);
    halt(powerOff);
  }

  void pause(long ms) {
    if (process != null) {
      process.pause(ms);
      lag(ms % 2 * 4 * ms); // Half of the machines that pause stay slow.
    }
  }

  /** Has it report for a while that it is much slower than its peers. */
  void lag(long ms) {
    if (process != null) {
      process.lag(ms, 20_000);
    }
  }

  void calmDisk() {
    diskNanos = SYNC_NANOS;
    disk.crashAt(0, () -> {});
  }

  /** Makes an operator's request of the node, if it runs. */
  void ask(Consumer<StoreNode> request) {
    if (running instanceof Running now) {
      now.loop().execute(() -> request.accept(now.node()));
    }
  }

  void askAdapters(Consumer<StoreAdapters> request) {
    if (running instanceof Running now) {
      now.loop().execute(() -> request.accept(now.adapters()));
    }
  }

  /** As {@link #askAdapters}, for a request that needs timers. */
  void askStore(BiConsumer<Loop, Store> request) {
    if (running instanceof Running now) {
      now.hostLoop().execute(() -> request.accept(now.hostLoop(), now.adapters().store()));
    }
  }

  String region() {
    return self.address().region();
  }

  /** See {@link StoreNode#wentBack}. */
  @Nullable String wentBack() {
    return running instanceof Running now ? now.node().wentBack() : null;
  }

  boolean isReady() {
    return running != null && running.node().ready();
  }

  /** The store that the node belongs to, or null if it is down or its disk is blank. */
  @Nullable StoreIdentity store() {
    return running == null ? null : running.node().identity().store();
  }

  /** Whether the disk already belonged to some other store when the node last started on it. */
  boolean startedOutside(StoreIdentity store) {
    return storeAtStart != null && !storeAtStart.equals(store);
  }

  /** Whether the node has refused to run since this was last asked. */
  boolean takeRefusal() {
    boolean refused = refusal != null;
    refusal = null;
    return refused;
  }

  int openGroups() {
    return running == null ? 0 : running.node().openGroups();
  }

  Map<String, ReplicaHealth> health() {
    return running == null ? Map.of() : running.node().health();
  }

  /** Where a group's log ends at this instant, or 0 if it is closed. Its health is a tick old. */
  long logEnd(String group) {
    return logEnds.getOrDefault(group, () -> 0).getAsLong();
  }

  String status() {
    if (running == null) {
      return this + " is down" + (refusal == null ? "" : ": " + refusal);
    }
    StringBuilder text = new StringBuilder(this + (isReady() ? " is ready" : " is not ready"));
    if (running.node().identity().waitingFor() instanceof String reason) {
      text.append(": ").append(reason);
    }
    health()
        .forEach(
            (group, it) ->
                text.append(
                    "%n      %s is %s in term %d at %d: %s"
                        .formatted(group, it.phase(), it.term(), it.lastLogIndex(), it.detail())));
    return text.toString();
  }

  @Override
  public String toString() {
    return self.name();
  }
}
