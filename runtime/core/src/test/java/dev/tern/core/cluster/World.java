package dev.tern.core.cluster;

import dev.tern.core.Limits;
import dev.tern.core.port.Address;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Regions of fake processes in virtual time, for tests that read as scripts. */
final class World {
  private record Event(long atMs, long order, Runnable task) {}

  final Random random;
  final FakeDirectory directory = new FakeDirectory(this);
  final Map<Address, FakeLoop> loops = new LinkedHashMap<>();

  /** Whether what the first sends to the second is silently lost. */
  BiPredicate<Address, Address> cut = (_, _) -> false;

  int silenceMs = MembershipSettings.USUAL_SILENCE_MS;
  long nowMs;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::atMs).thenComparingLong(Event::order));
  private final Map<String, FakeStore> stores = new LinkedHashMap<>();
  private final List<Node> nodes = new ArrayList<>();
  private long order;

  World(long seed) {
    random = new Random(seed);
  }

  /** Starts a region's nodes, in three zones, with the first three as seeds. */
  List<Node> start(String region, int count, int loopsEach) {
    List<Node> started =
        IntStream.range(0, count)
            .mapToObj(i -> node(region, i, Math.min(3, count), loopsEach))
            .toList();
    started.forEach(Node::start);
    return started;
  }

  Node node(String region, int index, int seeds, int loopsEach) {
    Node node =
        new Node(this, address(region, index), "zone" + index % 3, seeds(region, seeds), loopsEach);
    nodes.add(node);
    return node;
  }

  static List<Address> seeds(String region, int count) {
    return IntStream.range(0, count).mapToObj(i -> address(region, i)).toList();
  }

  private static Address address(String region, int index) {
    return new Address(region, region, 7000 + index, 0);
  }

  FakeStore store(String region) {
    return stores.computeIfAbsent(region, _ -> new FakeStore(this));
  }

  void wipe(String region) {
    stores.remove(region);
  }

  /** Regions lie on a line, by their initials, 20 ms apart. */
  long latencyMs(Address from, Address to) {
    return 1 + 20L * Math.abs(from.region().charAt(0) - to.region().charAt(0));
  }

  void isolate(Node node) {
    cut = (from, to) -> node.has(from) != node.has(to);
  }

  void heal() {
    cut = (_, _) -> false;
  }

  void after(long delayMs, Runnable task) {
    events.add(new Event(nowMs + delayMs, order++, task));
  }

  void run(long ms) {
    long endMs = nowMs + ms;
    while (!events.isEmpty() && events.peek().atMs() <= endMs) {
      Event event = events.remove();
      nowMs = event.atMs();
      event.task().run();
    }
    nowMs = endMs;
  }

  /** Runs until the condition holds, and fails if that takes more virtual time than allowed. */
  void within(long limitMs, BooleanSupplier condition) {
    for (long startMs = nowMs; !condition.getAsBoolean(); run(10)) {
      if (nowMs - startMs >= limitMs) {
        throw new AssertionError("not within " + limitMs + " ms; nodes are " + nodes);
      }
    }
  }

  /** Runs, and fails as soon as the condition stops holding. */
  void throughout(long ms, BooleanSupplier condition) {
    for (long startMs = nowMs; nowMs - startMs < ms; run(10)) {
      if (!condition.getAsBoolean()) {
        throw new AssertionError("broken after " + (nowMs - startMs) + " ms; nodes are " + nodes);
      }
    }
  }

  static List<FakeHost> hosts(List<Node> nodes) {
    return nodes.stream().flatMap(node -> node.hosts.stream()).toList();
  }

  /** Whether these nodes alone serve every shard, and all route to the hosts that do. */
  static boolean serveAll(List<Node> nodes) {
    List<FakeHost> hosts = hosts(nodes);
    return IntStream.range(0, Limits.SHARDS)
        .allMatch(
            shard ->
                hosts.stream()
                    .anyMatch(
                        owner ->
                            owner.serves(shard)
                                && hosts.stream()
                                    .allMatch(
                                        host ->
                                            owner.address().equals(host.membership.owner(shard)))));
  }

  static Node coordinator(List<Node> nodes) {
    Address address = nodes.getFirst().first().membership.status().coordinator();
    return nodes.stream()
        .filter(node -> address != null && node.has(address))
        .findFirst()
        .orElseThrow();
  }

  static List<Node> without(List<Node> nodes, Node one) {
    return nodes.stream().filter(node -> !node.equals(one)).toList();
  }

  /** Starts a region and waits until it serves. */
  List<Node> serving(String region, int count, int loopsEach) {
    List<Node> started = start(region, count, loopsEach);
    within(5000, () -> serveAll(started));
    run(3000 + random.nextInt(200));
    return started;
  }
}
