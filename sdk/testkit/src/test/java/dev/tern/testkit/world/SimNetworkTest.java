package dev.tern.testkit.world;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.port.Address;
import dev.tern.core.port.Message;
import dev.tern.core.port.Peer;
import dev.tern.core.port.Protocol;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * The checkers blame a node for silence, so the network may lose only what a fault accounts for.
 */
final class SimNetworkTest {
  private record Text(String text) implements Message {
    @Override
    public Protocol protocol() {
      return Protocol.CALL;
    }

    @Override
    public void write(Output out) {
      out.writeString(text);
    }
  }

  @Test
  void aHealedLinkLosesNothingWhileEarlierMessagesAreStillHeld() {
    // The seed decides whether a connection holds messages at all, and both kinds must be met.
    assertThat(LongStream.range(0, 20).mapToObj(SimNetworkTest::deliveredAroundACut))
        .containsOnly(List.of("held", "healed"), List.of("healed"));
  }

  private static List<String> deliveredAroundACut(long seed) {
    World world = new World(seed);
    SimLinks links = new SimLinks(world);
    SimNetwork internet = new SimNetwork(world, links);
    Address host = new Address("here", "host", 7000, 0);
    List<String> delivered = new ArrayList<>();
    internet
        .bind(new SimProcess(world, "here", "host", SimProcess.Role.NODE), host)
        .listen(Protocol.CALL, (_, message) -> delivered.add(message.readString()));
    Peer peer =
        internet
            .bind(
                new SimProcess(world, "here", "client", SimProcess.Role.CLIENT),
                new Address("here", "client", 0, 0))
            .peer(host);

    SimLinks.Cut cut = (_, _) -> true;
    links.add(cut);
    peer.send(new Text("held"));
    links.loseBehindCuts();
    peer.send(new Text("lost"));
    links.remove(cut);
    peer.send(new Text("healed"));
    world.runForMs(1000);
    return delivered;
  }
}
