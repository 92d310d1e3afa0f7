package dev.tern.store.raft.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.core.port.Address;
import dev.tern.core.port.Network;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import dev.tern.core.port.Result;
import dev.tern.store.raft.wire.GroupView;
import dev.tern.store.raft.wire.Reply;
import dev.tern.store.raft.wire.StoreMessage.Answers;
import dev.tern.store.raft.wire.StoreMessage.Questions;
import dev.tern.store.raft.wire.StoreMessage.Status;
import dev.tern.store.raft.wire.StoreMessage.Where;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The replica in the host's own process has a disk that hangs. Its loop still answers probes. */
class HungReplicaReadsTest implements Network {
  private static final List<Address> NODES =
      IntStream.range(0, 3).mapToObj(port -> new Address("home", "host", port, 1000)).toList();

  private final ScriptedGroup loop = new ScriptedGroup();
  private final GroupClient client =
      new GroupClient(loop, this, NODES.getFirst().withEndpoint(0), 0, NODES);

  @Test
  @ExpectedToFail("S11")
  void readsMoveToOneOfTheTwoSoundReplicas() {
    List<Result<Integer>> results = new ArrayList<>();
    for (int attempt = 0; attempt < 10; attempt++) {
      client.ask(new byte[1], ReplicaQuestions.READ_WEIGHT, false, Input::readByte, results::add);
      loop.runMs(6_000);
    }

    assertThat(results).as("the reads of a minute").anyMatch(it -> it instanceof Result.Ok);
  }

  @Override
  public Peer peer(Address node) {
    return message -> {
      if (message instanceof Where where) {
        GroupView view = new GroupView(0, 1, NODES.get(1), NODES);
        loop.scheduleMs(1, () -> client.receive(new Status(node, view, true, where.askedAtMs())));
      } else if (message instanceof Questions asked && !node.equals(NODES.getFirst())) {
        List<Reply> replies =
            asked.questions().stream()
                .map(it -> new Reply(it.id(), Reply.Verdict.DONE, new byte[1]))
                .toList();
        loop.scheduleMs(1, () -> client.receive(new Answers(0, replies)));
      }
      return true;
    };
  }

  @Override
  public void listen(Protocol protocol, Receiver receiver) {}

  @Override
  public void onDisconnect(Consumer<Address> listener) {}
}
