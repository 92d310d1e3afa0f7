package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.port.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The link from east to west hangs up on every connection, and north reaches both. */
@Timeout(120)
final class RefusingLinkTest {
  private final TunnelProxy proxy =
      new TunnelProxy(request -> request.contains("Tern-From: east\r\nTern-To: west"));
  private final List<Transport> transports = new ArrayList<>();
  private final Party east = node("east");
  private final Party west = node("west");
  private final Address target = west.endpoint.address();

  RefusingLinkTest() throws IOException, InterruptedException {
    east.reach(target);
    east.reach(node("north").endpoint.address());
    proxy.refuse();
  }

  private Party node(String region) {
    TransportSettings settings = TransportSettings.of("test", region).withProxy(proxy.address());
    transports.add(Transport.listening(settings, "127.0.0.1", 0));
    return new Party(transports.getLast().endpoint(0));
  }

  @AfterEach
  void closeAll() throws IOException {
    transports.forEach(Transport::close);
    proxy.close();
  }

  @Test
  void oldAndNewPeersAreReachedThroughTheThirdRegion() throws InterruptedException {
    east.reach(target);
    east.reach(new Party(west.endpoint.transport().endpoint(1)).endpoint.address());

    assertThat(proxy.requests).anyMatch(it -> it.contains("Tern-From: north\r\nTern-To: west"));
  }

  @Test
  void aTargetThatHasStoppedIsReportedAgainAndAgain() throws InterruptedException {
    east.reach(target);
    west.endpoint.transport().close();
    east.disconnects.clear();

    while (east.disconnects.size() < 3) {
      east.send(target, "anybody there?");
      Thread.sleep(20);
    }

    assertThat(east.disconnects).contains(target);
  }
}
