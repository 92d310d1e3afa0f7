package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.runner.FreePorts;
import dev.tern.transport.Endpoint;
import dev.tern.transport.Transport;
import dev.tern.transport.TransportSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** A group in this JVM, over real sockets, whose links and disks a test controls. */
final class LocalGroup implements AutoCloseable {
  private record Link(Address from, Address to) {}

  final List<Node> nodes = new ArrayList<>();

  /** Every number that the group has confirmed. */
  final List<Long> confirmed = new ArrayList<>();

  boolean guarded = true;
  UnaryOperator<GroupSettings> tuning = settings -> settings;

  /** Sees each message, with the node that it is for, and says whether it arrives. */
  volatile BiPredicate<Node, RaftEnvelope> arrives = (_, _) -> true;

  private final Path root;
  private final String cluster = UUID.randomUUID().toString();
  private final Set<Link> cuts = ConcurrentHashMap.newKeySet();
  private final Set<Long> confirmedLater = ConcurrentHashMap.newKeySet();
  private final List<Address> founders;
  private long nextNumber;

  LocalGroup(Path root, int size) {
    this.root = root;
    while (nodes.size() < size) {
      addNode();
    }
    founders = addresses(nodes);
  }

  static List<Address> addresses(List<Node> nodes) {
    return nodes.stream().map(node -> node.address).toList();
  }

  static boolean carriesEntriesAfter(long index, RaftEnvelope message) {
    return message.kind() == RaftEnvelope.Kind.APPEND
        && appendIn(message) instanceof AppendEntriesRequest append
        && append.getEntriesCount() > 0
        && append.getPrevLogIndex() + append.getEntriesCount() > index;
  }

  static AppendEntriesRequest appendIn(RaftEnvelope message) {
    var _ = TermHistory.read(message.body());
    return Protobufs.parse(AppendEntriesRequest.parser(), message.body());
  }

  Node addNode() {
    Address address;
    do {
      address = new Address("here", "127.0.0.1", FreePorts.next(), 1000);
    } while (addresses(nodes).contains(address));
    nodes.add(new Node(address, new Folder(root.resolve("node" + nodes.size()))));
    return nodes.getLast();
  }

  /** Starts every node, and returns the leader once all have caught up. */
  Node start() {
    nodes.forEach(Node::start);
    nodes.forEach(Node::awaitCaughtUp);
    return awaitLeader(nodes);
  }

  Node awaitLeader(List<Node> among) {
    List<Node> leaders = new ArrayList<>();
    await(() -> leaders.addAll(among.stream().filter(Node::leads).toList()));
    return leaders.getFirst();
  }

  List<Node> others(Node node) {
    return nodes.stream().filter(other -> other != node).toList();
  }

  /** Has this many more numbers confirmed, by whoever leads. */
  void write(int count, List<Node> among) {
    int goal = confirmed.size() + count;
    await(
        () -> {
          Node leader = awaitLeader(among);
          List<CompletableFuture<ReplicaResult>> outcomes = new ArrayList<>();
          long first = nextNumber;
          while (outcomes.size() < Math.min(200, goal - confirmed.size())) {
            outcomes.add(leader.propose(nextNumber++, 100));
          }
          for (int i = 0; i < outcomes.size(); i++) {
            if (outcomes.get(i).join() instanceof ReplicaResult.Done) {
              confirmed.add(first + i);
            }
          }
          return confirmed.size() == goal;
        });
  }

  /** Proposes to all who believe that they lead, and notes whatever they come to confirm. */
  void writeWithoutWaiting(int count) {
    for (Node leader : nodes.stream().filter(Node::leads).toList()) {
      for (int i = 0; i < count; i++) {
        long number = nextNumber++;
        leader
            .propose(number, 100)
            .thenAccept(
                outcome -> {
                  if (outcome instanceof ReplicaResult.Done) {
                    confirmedLater.add(number);
                  }
                });
      }
    }
  }

  void write(int count) {
    write(count, nodes);
  }

  /**
   * Checks that these nodes come to agree on a history that has all that was confirmed, in order.
   */
  void assertNothingLost(List<Node> among) {
    write(1, among);
    List<Long> history = awaitLeader(among).ledger.numbers();
    assertThat(history).doesNotHaveDuplicates().isSorted();
    assertThat(Set.copyOf(history).containsAll(confirmed)).as("all confirmed is kept").isTrue();
    assertThat(Set.copyOf(history).containsAll(confirmedLater)).as("and confirmed later").isTrue();
    for (Node node : among) {
      await(() -> node.replica.caughtUp() && node.ledger.numbers().equals(history));
    }
  }

  long freshNumber() {
    return nextNumber++;
  }

  /** Stops every node, with no hand-over. */
  void cutPower() {
    nodes.forEach(this::isolate);
    nodes.forEach(Node::stop);
    heal();
  }

  /** Checks that some node comes to say this, and that none leads for many elections' time. */
  void assertWaits(String explanation) {
    await(() -> nodes.stream().anyMatch(node -> node.toString().contains(explanation)));
    for (int waitedMs = 0; waitedMs < 2500; waitedMs += 10) {
      assertThat(nodes).noneMatch(Node::leads);
      Await.ms(10);
    }
  }

  /**
   * Stops the nodes. A backup of their disks must have one history, with all that was confirmed.
   */
  void assertBackupLacksNothing(Path room) throws IOException {
    nodes.forEach(Node::stop);
    List<Path> folders = nodes.stream().map(it -> it.folder.path()).filter(Files::exists).toList();
    assertThat(StoppedReplicaTest.historiesIn(room, nodes.getFirst(), folders))
        .singleElement()
        .satisfies(history -> assertThat(history).containsAll(confirmed));
  }

  void await(BooleanSupplier condition) {
    Await.until(
        condition, () -> nodes.stream().map(Node::toString).collect(Collectors.joining("\n")));
  }

  /** Silently drops all that one node sends to another. */
  void cut(Node from, Node to) {
    cuts.add(new Link(from.address, to.address));
  }

  void isolate(Node node) {
    for (Node other : others(node)) {
      cut(node, other);
      cut(other, node);
    }
  }

  void heal() {
    cuts.clear();
  }

  @Override
  public void close() {
    nodes.forEach(this::isolate);
    nodes.forEach(Node::stop);
  }

  final class Node {
    final Address address;
    final Folder folder;
    volatile boolean diskFull;

    /** The machine cannot even be opened, as RocksDB cannot on a full disk. */
    volatile boolean unwritable;

    /** The machine breaks an invariant at its next entry. */
    volatile boolean buggy;

    volatile Ledger ledger;
    Replica replica;
    private Transport transport;
    private Endpoint endpoint;
    private boolean startedBefore;

    private Node(Address address, Folder folder) {
      this.address = address;
      this.folder = folder;
    }

    /** Always with the contacts of its first start. Only then does it found the group. */
    void start() {
      transport =
          Transport.listening(
              TransportSettings.of(cluster, "here"), address.host(), address.port());
      endpoint = transport.endpoint(address.endpoint());
      GroupSettings settings =
          tuning.apply(
              founders.contains(address) && !startedBefore
                  ? GroupSettings.founding("test", folder.path(), founders)
                  : GroupSettings.joining("test", folder.path(), founders));
      startedBefore = true;
      ReplicatedStateMachine.Opener opener = this::openLedger;
      replica =
          endpoint
              .submit(
                  () ->
                      new Replicas(endpoint, new Links(), address, guarded).open(settings, opener))
              .join();
    }

    private Ledger openLedger(Path path) throws IOException {
      if (unwritable) {
        throw new IOException("No space left on device");
      }
      ledger =
          new Ledger(
              path,
              () -> {
                Check.that(!buggy, "the ledger is wrong");
                return diskFull || unwritable;
              });
      return ledger;
    }

    void stop() {
      if (transport != null) {
        endpoint.submit(replica::stop).join().orTimeout(60, TimeUnit.SECONDS).join();
        transport.close();
        transport = null;
      }
    }

    /** Stops with no word to the others. */
    void vanish() {
      Set<Link> before = Set.copyOf(cuts);
      isolate(this);
      stop();
      cuts.retainAll(before);
    }

    boolean isUp() {
      return transport != null;
    }

    boolean leads() {
      return transport != null && replica.leads();
    }

    void awaitCaughtUp() {
      await(replica::caughtUp);
    }

    CompletableFuture<ReplicaResult> propose(long number, int bytes) {
      return ask((it, callback) -> it.propose(Ledger.entry(number, bytes), callback));
    }

    CompletableFuture<ReplicaResult> ask(BiConsumer<Replica, Consumer<ReplicaResult>> request) {
      CompletableFuture<ReplicaResult> outcome = new CompletableFuture<>();
      tell(it -> request.accept(it, outcome::complete));
      return outcome.orTimeout(60, TimeUnit.SECONDS);
    }

    /** Sends a message in this node's name, of which its replica knows nothing. */
    void forge(Node to, RaftEnvelope.Kind kind, long id, Consumer<Output> body) {
      endpoint.execute(
          () ->
              endpoint
                  .peer(to.address)
                  .send(
                      new ReplicaContext.Letter(
                          "test", address, kind, id, body, ReplicaIncarnations.Stamp.NONE)));
    }

    void tell(Consumer<Replica> action) {
      endpoint.execute(() -> action.accept(replica));
    }

    @Override
    public String toString() {
      return address + " " + (transport == null ? "is down" : replica.health());
    }

    private final class Links implements Network {
      @Override
      public Peer peer(Address other) {
        return endpoint.peer(other);
      }

      @Override
      public void listen(Protocol protocol, Receiver receiver) {
        endpoint.listen(
            protocol,
            (from, message) -> {
              Input copy = new Input(message.array(), message.position(), message.remaining());
              RaftEnvelope envelope = RaftEnvelope.read(from, copy);
              if (!cuts.contains(new Link(envelope.sender(), address))
                  && arrives.test(Node.this, envelope)) {
                receiver.receive(from, message);
              }
            });
      }

      @Override
      public void onDisconnect(Consumer<Address> listener) {
        endpoint.onDisconnect(listener);
      }
    }
  }
}
