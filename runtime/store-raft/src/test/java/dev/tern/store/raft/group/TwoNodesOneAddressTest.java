package dev.tern.store.raft.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A machine is cut off, is taken for dead, and is replaced at its address. It is still running. */
@Execution(ExecutionMode.CONCURRENT)
class TwoNodesOneAddressTest {
  private static final List<Address> MEMBERS =
      IntStream.range(1, 4).mapToObj(port -> new Address("here", "host", port, 1000)).toList();

  private static final int LARGE_BYTES = 10_000;

  @TempDir Path root;
  private final PrivateLoop loop = new PrivateLoop("test");
  private final List<Node> nodes = new CopyOnWriteArrayList<>();

  /** The sides of a partition. A message reaches whoever has its address on the sender's side. */
  private volatile List<Set<String>> sides = List.of(Set.of("a", "b", "c"));

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theReplacedNodeNoLongerCountsTowardsAMajority(boolean itsPartnerRestarts) {
    Node a = new Node("a", 0, true);
    Node b = new Node("b", 1, true);
    Node c = new Node("c", 2, true);
    assertThat(confirmsWithin(30, 1, a, b, c)).isTrue();
    Await.until(() -> nodes.stream().allMatch(it -> it.replica.caughtUp()), () -> "a founding");

    sides = List.of(Set.of("a"), Set.of("new a", "b", "c"));
    Node newA = new Node("new a", 0, false);
    Await.until(newA.replica::caughtUp, () -> "the replacement to catch up");
    if (itsPartnerRestarts) {
      b.stop();
      sides = List.of(Set.of("a", "b"), Set.of("b", "c"), Set.of("new a", "c"));
      b = new Node("b", 1, false);
      Await.until(b.replica::caughtUp, () -> "the partner to catch up");
    }
    sides = List.of(Set.of("a", "b"), Set.of("new a", "c"));
    boolean oneSide = confirmsWithin(10, 2, a, b);
    boolean otherSide = confirmsWithin(10, 3, newA, c);

    nodes.forEach(Node::stop);
    loop.close();
    assertThat(oneSide && otherSide)
        .as("both sides confirm: b has %s, and c has %s", b.ledger.numbers(), c.ledger.numbers())
        .isFalse();
    assertThat(otherSide || itsPartnerRestarts).as("the replacement serves").isTrue();
  }

  @Test
  void whatTheReplacedNodeWasStillSyncingIsNotAcknowledgedUnderItsNewNumber() {
    Node a = new Node("a", 0, true);
    Node b = new Node("b", 1, true);
    Node c = new Node("c", 2, true);
    Await.until(() -> nodes.stream().allMatch(it -> it.replica.caughtUp()), () -> "a founding");
    Await.until(() -> takesTheLead(b), () -> "the partner to lead");
    assertThat(confirmsWithin(30, 1, b, c)).isTrue();
    sides = List.of(Set.of("a"), Set.of("new a", "b", "c"));
    Await.until(new Node("new a", 0, false).replica::caughtUp, () -> "the replacement to catch up");

    a.hearsOfItsReplacementAfterALargeEntry = true;
    sides = List.of(Set.of("a", "b"), Set.of("new a", "b", "c"));
    assertThat(confirmsWithin(30, 2, b, c)).isTrue();
    Await.until(() -> !a.withheld.isEmpty(), () -> "the partner to turn the old node away");
    CompletableFuture<ReplicaResult> outcome = new CompletableFuture<>();
    loop.execute(
        () -> {
          sides = List.of(Set.of("a", "b"), Set.of("new a", "c"));
          b.replica.propose(Ledger.entry(3, LARGE_BYTES), outcome::complete);
        });
    ReplicaResult withTheOldNodeAlone = outcome.orTimeout(30, TimeUnit.SECONDS).join();

    nodes.forEach(Node::stop);
    loop.close();
    assertThat(withTheOldNodeAlone).isNotInstanceOf(ReplicaResult.Done.class);
  }

  @Test
  void theTwoDoNotBothCountAfterTheOtherMembersRestartTogether() {
    try {
      Node a = new Node("a", 0, true);
      List<Node> others = List.of(new Node("b", 1, true), new Node("c", 2, true));
      Await.until(() -> nodes.stream().allMatch(it -> it.replica.caughtUp()), () -> "a founding");
      sides = List.of(Set.of("a"), Set.of("new a", "b", "c"));
      Node newA = new Node("new a", 0, false);
      Await.until(newA.replica::caughtUp, () -> "the replacement to catch up");

      others.forEach(Node::stop);
      sides = List.of(Set.of("a", "b", "c"), Set.of("new a"));
      Node b = new Node("b", 1, false);
      Node c = new Node("c", 2, false);
      Await.until(() -> b.replica.caughtUp() && c.replica.caughtUp(), () -> "both to catch up");
      assertThat(confirmsWithin(30, 1, a, b, c)).isTrue();

      assertOnlyOneSideConfirms(a, b, newA, c);
    } finally {
      nodes.forEach(Node::stop);
      loop.close();
    }
  }

  @Test
  void theAnswerOfAMemberThatHasSinceRestartedDoesNotAdmitTheReplacement() {
    try {
      Node a = new Node("a", 0, true);
      Node formerB = new Node("b", 1, true);
      Node c = new Node("c", 2, true);
      Await.until(() -> nodes.stream().allMatch(it -> it.replica.caughtUp()), () -> "a founding");
      sides = List.of(Set.of("a", "c"), Set.of("new a", "b"));
      Node newA = new Node("new a", 0, false);
      Await.until(
          () -> newA.replica.health().detail().contains(List.of(c.address) + " to answer"),
          () -> "the replacement to hear from one member");

      formerB.stop();
      sides = List.of(Set.of("a", "b", "c"));
      Node b = new Node("b", 1, false);
      Await.until(b.replica::caughtUp, () -> "that member to catch up");
      Await.until(() -> takesTheLead(c), () -> "the other to lead");

      assertOnlyOneSideConfirms(a, b, newA, c);
    } finally {
      nodes.forEach(Node::stop);
      loop.close();
    }
  }

  /** Parts the group, and then heals it without the old node. */
  private void assertOnlyOneSideConfirms(Node a, Node b, Node newA, Node c) {
    sides = List.of(Set.of("a", "b"), Set.of("new a", "c"));
    assertThat(confirmsWithin(60, 2, a, b)).as("the side that has not heard serves").isTrue();
    assertThat(confirmsWithin(60, 3, newA, c)).as("both sides confirm").isFalse();

    a.stop();
    sides = List.of(Set.of("new a", "b", "c"));
    assertThat(confirmsWithin(60, 4, newA, b, c)).isTrue();
    for (Node node : nodes) {
      Await.until(
          () -> node.ledger.numbers().containsAll(List.of(2L, 4L)),
          () -> node.name + " to have all that was confirmed");
    }
  }

  private boolean takesTheLead(Node node) {
    nodes.stream()
        .filter(other -> other != node)
        .forEach(other -> loop.execute(() -> other.replica.transferLeadership(node.address)));
    return node.replica.leads();
  }

  private boolean confirmsWithin(int seconds, long number, Node... among) {
    for (int tries = 0; tries < 10 * seconds; tries++, Await.ms(100)) {
      for (Node node : among) {
        CompletableFuture<ReplicaResult> outcome = new CompletableFuture<>();
        loop.execute(() -> node.replica.propose(Ledger.entry(number, 8), outcome::complete));
        if (outcome.orTimeout(30, TimeUnit.SECONDS).join() instanceof ReplicaResult.Done) {
          Await.ms(500); // For the follower to apply it.
          return true;
        }
      }
    }
    return false;
  }

  private final class Node implements Network {
    final String name;
    final Address address;
    final Replica replica;
    volatile Ledger ledger;
    final List<Runnable> withheld = new CopyOnWriteArrayList<>();
    volatile boolean hearsOfItsReplacementAfterALargeEntry;
    private Receiver receiver;

    Node(String name, int member, boolean founding) {
      this.name = name;
      address = MEMBERS.get(member);
      GroupSettings settings =
          founding
              ? GroupSettings.founding("test", root.resolve(name), MEMBERS)
              : GroupSettings.joining("test", root.resolve(name), MEMBERS);
      ReplicatedStateMachine.Opener opener = folder -> ledger = new Ledger(folder, () -> false);
      replica =
          CompletableFuture.supplyAsync(
                  () -> new Replicas(loop, this, address).open(settings, opener), loop::execute)
              .join();
      nodes.add(this);
    }

    void stop() {
      CompletableFuture.supplyAsync(replica::stop, loop::execute).join().join();
      nodes.remove(this);
    }

    @Override
    public Peer peer(Address other) {
      return message -> {
        Output out = new Output();
        message.write(out);
        for (Node to : nodes) {
          if (to.address.equals(other)
              && sides.stream().anyMatch(it -> it.contains(name) && it.contains(to.name))) {
            loop.execute(
                () -> to.take(address, ((ReplicaContext.Letter) message).kind(), out.toBytes()));
          }
        }
        return true;
      };
    }

    private void take(Address sender, RaftEnvelope.Kind kind, byte[] message) {
      Runnable receive = () -> receiver.receive(peer(sender), new Input(message));
      if (hearsOfItsReplacementAfterALargeEntry
          && (kind == RaftEnvelope.Kind.REPLACED || kind == RaftEnvelope.Kind.ANSWER)) {
        withheld.add(receive);
        return;
      }
      receive.run();
      if (message.length > LARGE_BYTES) {
        withheld.forEach(Runnable::run);
        withheld.clear();
      }
    }

    @Override
    public void listen(Protocol protocol, Receiver listener) {
      receiver = listener;
    }

    @Override
    public void onDisconnect(Consumer<Address> listener) {}
  }
}
