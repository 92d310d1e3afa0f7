package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The link between east and west is cut, and north and south reach both. */
@Timeout(120)
final class DetourTest {
  private final TunnelProxy proxy =
      new TunnelProxy(request -> request.contains("Tern-From: east\r\nTern-To: west"));
  private final List<Transport> transports = new ArrayList<>();
  private final Party east = node("east");
  private final Party west = node("west");
  private final Map<String, Party> relays = Map.of("north", node("north"), "south", node("south"));
  private final Address target = west.endpoint.address();

  DetourTest() throws IOException, InterruptedException {
    for (Party relay : relays.values()) {
      east.reach(relay.endpoint.address());
    }
    east.reach(target);
    proxy.cut();
    east.reach(target);
  }

  private Party node(String region) {
    TransportSettings settings = TransportSettings.of("test", region).withProxy(proxy.address());
    transports.add(Transport.listening(settings, "127.0.0.1", 0));
    return new Party(transports.getLast().endpoint(0));
  }

  private Map<String, String> detours() {
    return east.endpoint.transport().detours();
  }

  @AfterEach
  void closeAll() throws IOException {
    transports.forEach(Transport::close);
    proxy.close();
  }

  @Test
  void moreThanARelayHoldsArrivesWholeAndInOrder() throws InterruptedException {
    String[] texts =
        IntStream.range(0, 16).mapToObj(i -> i + "x".repeat(1 << 20)).toArray(String[]::new);

    assertThat(east.send(target, texts)).isTrue();

    for (String text : texts) {
      assertThat(west.next().equals(text)).isTrue();
    }
    assertThat(detours()).containsOnlyKeys("west");
    assertThat(east.disconnects).isEmpty();
  }

  @Test
  void anotherRelayTakesOverFromOneThatStops() throws InterruptedException {
    relays.get(detours().get("west")).endpoint.transport().close();

    east.reach(target);

    assertThat(detours()).containsOnlyKeys("west");
  }

  @Test
  void theWayBackLosesNothing() throws InterruptedException {
    proxy.heal();
    List<String> sent = new ArrayList<>();
    while (!detours().isEmpty()) {
      sent.add("note " + sent.size());
      east.send(target, sent.getLast());
      Thread.sleep(5);
    }

    List<String> heard = new ArrayList<>();
    while (heard.size() < sent.size()) {
      heard.add(west.next());
    }
    assertThat(heard).isNotEmpty().containsExactlyInAnyOrderElementsOf(sent);
    assertThat(east.disconnects).isEmpty();
  }

  @Test
  void aTargetThatStopsIsReportedThroughTheRelay() throws InterruptedException {
    west.endpoint.transport().close();

    assertThat(Party.next(east.disconnects)).isEqualTo(target);
  }
}
