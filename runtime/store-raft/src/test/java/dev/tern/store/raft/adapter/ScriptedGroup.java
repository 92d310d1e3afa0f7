package dev.tern.store.raft.adapter;

import dev.tern.core.port.Address;
import dev.tern.core.port.Loop;
import dev.tern.core.port.Message;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.ReplicaReply;
import dev.tern.store.raft.wire.ReplicaReply.Verdict;
import dev.tern.store.raft.wire.StoreMessage.Answers;
import dev.tern.store.raft.wire.StoreMessage.Questions;
import dev.tern.store.raft.wire.StoreMessage.Request;
import dev.tern.store.raft.wire.StoreMessage.Response;
import dev.tern.store.raft.wire.StoreMessage.Status;
import dev.tern.store.raft.wire.StoreMessage.Where;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Three replicas in virtual time, each of which answers with its own number, and a client of
 * theirs.
 */
final class ScriptedGroup implements Loop, Network {
  private record Turn(long atNanos, long order, Runnable task) {}

  private static final List<Address> NODES =
      IntStream.range(0, 3).mapToObj(port -> new Address("home", "host", port, 1000)).toList();

  final Set<Integer> silent = new HashSet<>();
  final Set<Integer> behind = new HashSet<>();
  int leader = 1;
  long term = 1;
  long syncMs = 1;
  long lostThroughMs = Long.MIN_VALUE;
  int requests;
  int readMessages;

  private final PriorityQueue<Turn> turns =
      new PriorityQueue<>(Comparator.comparingLong(Turn::atNanos).thenComparingLong(Turn::order));
  private long nanos;
  private long order;

  /** It runs beside node 0, which is its only seed. */
  final GroupClient client =
      new GroupClient(this, this, NODES.getFirst().withEndpoint(0), 0, NODES.subList(0, 1));

  void runMs(long ms) {
    long end = nanos + ms * 1_000_000;
    while (!turns.isEmpty() && turns.peek().atNanos() <= end) {
      Turn turn = turns.remove();
      nanos = turn.atNanos();
      turn.task().run();
    }
    nanos = end;
  }

  boolean quiet() {
    return turns.isEmpty();
  }

  void kill(int node) {
    silent.add(node);
    client.disconnected(NODES.get(node));
  }

  @Override
  public Peer peer(Address address) {
    Peer replica = replicaAt(address);
    return new Peer() {
      @Override
      public boolean send(Message message) {
        return replica.send(message);
      }

      @Override
      public long lostThroughMs() {
        return lostThroughMs;
      }
    };
  }

  private Peer replicaAt(Address address) {
    int node = address.port();
    byte[] number = {(byte) node};
    return message -> {
      if (silent.contains(node)) {
        return true;
      }
      switch (message) {
        case Where where -> {
          GroupView view = new GroupView(0, term, NODES.get(leader), NODES);
          scheduleMs(
              1, () -> client.receive(new Status(address, view, true, true, where.askedAtMs(), 1)));
        }
        case Request request -> {
          requests++;
          ReplicaReply reply =
              new ReplicaReply(
                  request.id(), node == leader ? Verdict.DONE : Verdict.ELSEWHERE, number);
          scheduleMs(syncMs, () -> client.receive(new Response(0, reply)));
        }
        case Questions asked -> {
          readMessages++;
          Verdict verdict = behind.contains(node) ? Verdict.LATER : Verdict.DONE;
          List<ReplicaReply> replies =
              asked.questions().stream()
                  .map(one -> new ReplicaReply(one.id(), verdict, number))
                  .toList();
          scheduleMs(1, () -> client.receive(new Answers(0, replies)));
        }
        default -> throw new AssertionError(message);
      }
      return true;
    };
  }

  @Override
  public void listen(Protocol protocol, Receiver receiver) {}

  @Override
  public void onDisconnect(Consumer<Address> listener) {}

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public long wallMs() {
    return millis();
  }

  @Override
  public RandomGenerator random() {
    return new SplittableRandom(order);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public Timer schedule(long delayNanos, Runnable task) {
    Turn turn = new Turn(nanos + delayNanos, order++, task);
    turns.add(turn);
    return () -> turns.remove(turn);
  }
}
