package dev.tern.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import dev.tern.core.port.Result;
import dev.tern.runner.FreePorts;
import dev.tern.store.raft.config.StoreSettings;
import dev.tern.store.raft.config.StoreSettings.Node;
import dev.tern.store.raft.group.ReplicaHealth;
import dev.tern.store.raft.group.log.DurableFolders;
import dev.tern.store.raft.identity.FoundingProgress;
import dev.tern.store.raft.identity.ShardDatabase;
import dev.tern.store.raft.identity.StoreIdentity;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Store nodes and their callers in one process, with real sockets and disks. */
final class Rig implements AutoCloseable {
  private record Running(Transport transport, Endpoint endpoint, StoreNode store) {}

  /** A loop with adapters of its own. */
  record Caller(Endpoint loop, StoreAdapters adapters) {
    <T> Result<T> attempt(BiConsumer<StoreAdapters, Consumer<Result<T>>> call) {
      CompletableFuture<Result<T>> result = new CompletableFuture<>();
      loop.execute(() -> call.accept(adapters, result::complete));
      return await(result);
    }

    /** Retries until it succeeds, as a host would. */
    <T> T call(BiConsumer<StoreAdapters, Consumer<Result<T>>> call) {
      long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
      while (true) {
        Result<T> result = attempt(call);
        if (result instanceof Result.Ok<T>(T value)) {
          return value;
        }
        assertThat(System.nanoTime()).as("still %s", result).isLessThan(deadline);
      }
    }
  }

  static final long MEMORY_BYTES = 32 << 20;
  private static final int PATIENCE_SECONDS = 90;
  private static final String HOST = "127.0.0.1";

  private final Path root;
  private final Map<Node, StoreSettings> settings = new LinkedHashMap<>();
  private final Map<Node, Running> running = new LinkedHashMap<>();
  private final List<Transport> callers = new ArrayList<>();
  private final Map<Node, StoreIdentity> identities = new ConcurrentHashMap<>();
  private final Set<List<Node>> founded = new HashSet<>();
  private int named;

  Rig(Path root) {
    this.root = root;
  }

  /** Names nodes, in three zones by turns, without starting them. */
  List<Node> nodes(String region, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new Node(
                    region + "-" + named++,
                    "zone" + i % 3,
                    new Address(region, HOST, FreePorts.next(), 0)))
        .toList();
  }

  static List<Address> addresses(List<Node> nodes) {
    return nodes.stream().map(Node::address).toList();
  }

  /** Starts a node, and founds its region if it is the first founder and has never been started. */
  void start(StoreSettings chosen) {
    startOnly(chosen);
    Node node = chosen.self();
    if (node.equals(chosen.founders().getFirst()) && founded.add(chosen.founders())) {
      keepFounding(running.get(node));
    }
  }

  /** Has the next start of the region's first founder found it anew. */
  void forgetFounding(List<Node> founders) {
    founded.remove(founders);
  }

  private static void keepFounding(Running node) {
    var _ =
        node.store()
            .identity()
            .found()
            .thenAccept(
                progress -> {
                  if (progress instanceof FoundingProgress.Waiting) {
                    node.endpoint().scheduleMs(50, () -> keepFounding(node));
                  }
                });
  }

  void startOnly(StoreSettings chosen) {
    Node node = chosen.self();
    Transport transport = listen(node.address().region(), node.address().port());
    Endpoint endpoint = transport.endpoint(StoreSettings.ENDPOINT);
    StoreNode store;
    try {
      store =
          await(
              endpoint.submit(
                  () ->
                      StoreNode.start(
                          folder(node), endpoint, endpoint, chosen, ShardDatabase.NONE)));
    } catch (CompletionException e) {
      transport.close();
      throw e;
    }
    identities.remove(node);
    var _ = store.identity().known().thenAccept(disk -> identities.put(node, disk.store()));
    settings.put(node, chosen);
    running.put(node, new Running(transport, endpoint, store));
  }

  void restart(Node node) {
    start(settings.get(node));
  }

  void stop(Node node) {
    Running stopping = running.remove(node);
    await(stopping.store().stop());
    stopping.transport().close();
  }

  /** Freezes the node's loop, with its connections open, until the future is completed. */
  CompletableFuture<Void> pause(Node node) {
    CompletableFuture<Void> resume = new CompletableFuture<>();
    running.get(node).endpoint().execute(resume::join);
    return resume;
  }

  void wipe(Node node) throws IOException {
    DurableFolders.delete(folder(node));
  }

  Path folder(Node node) {
    return root.resolve(node.name());
  }

  StoreNode store(Node node) {
    return running.get(node).store();
  }

  /** The running nodes whose replica of the group has caught up. */
  List<Node> serving(String group) {
    return inPhase(group, Set.of(ReplicaHealth.Phase.FOLLOWING, ReplicaHealth.Phase.LEADING));
  }

  Node leader(String group) {
    List<Node> leaders = new ArrayList<>();
    eventually(
        "a leader", () -> leaders.addAll(inPhase(group, Set.of(ReplicaHealth.Phase.LEADING))));
    return leaders.getFirst();
  }

  private List<Node> inPhase(String group, Set<ReplicaHealth.Phase> phases) {
    return running.keySet().stream()
        .filter(
            node ->
                store(node).health().get(group) instanceof ReplicaHealth health
                    && phases.contains(health.phase()))
        .toList();
  }

  /** A caller in a process of its own, which knows only the seeds, all of its own region. */
  Caller caller(List<Node> seeds, int groups) {
    Transport transport = listen(seeds.getFirst().address().region(), FreePorts.next());
    callers.add(transport);
    return connect(transport.endpoint(0), seeds, groups);
  }

  /** A caller in the node's own process, which therefore reads from that node first. */
  Caller callerBeside(Node node) {
    StoreSettings its = settings.get(node);
    return connect(running.get(node).transport().endpoint(0), its.founders(), its.groups());
  }

  void awaitReady() {
    eventually(
        "every node ready", () -> running.keySet().stream().allMatch(node -> store(node).ready()));
  }

  void eventually(String what, BooleanSupplier holds) {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(PATIENCE_SECONDS);
    while (!holds.getAsBoolean()) {
      if (System.nanoTime() > deadline) {
        throw new AssertionError(
            "never saw "
                + what
                + ": "
                + running.keySet().stream()
                    .map(node -> node.name() + store(node).health())
                    .toList());
      }
      LockSupport.parkNanos(20_000_000);
    }
  }

  static <T> T await(CompletableFuture<T> future) {
    return future.copy().orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
  }

  @Override
  public void close() {
    callers.forEach(Transport::close);
    running.values().forEach(node -> node.store().stop());
    List.copyOf(running.keySet()).forEach(this::stop);
  }

  /** The caller belongs to the store of its first seed, as a host would once it had asked. */
  private Caller connect(Endpoint loop, List<Node> seeds, int groups) {
    eventually("a store", () -> identities.containsKey(seeds.getFirst()));
    return connect(loop, seeds, groups, identities.get(seeds.getFirst()));
  }

  /** A caller of a given store, whatever its seeds belong to. */
  Caller callerOf(StoreIdentity store, List<Node> seeds) {
    Transport transport = listen(store.fixed().region(), FreePorts.next());
    callers.add(transport);
    return connect(transport.endpoint(0), seeds, store.fixed().groups(), store);
  }

  private static Caller connect(Endpoint loop, List<Node> seeds, int groups, StoreIdentity store) {
    return new Caller(
        loop,
        await(
            loop.submit(
                () ->
                    StoreAdapters.connect(
                        loop,
                        loop,
                        loop.address(),
                        addresses(seeds),
                        groups,
                        0,
                        List.of(),
                        () -> store))));
  }

  private static Transport listen(String region, int port) {
    return Transport.listening(TransportSettings.of("test", region), HOST, port);
  }
}
