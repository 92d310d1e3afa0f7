package dev.tern.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The number of the cut travels with whatever one node sends to another. */
class CutNumberTest {
  @Test
  void itReachesEveryLoopAndGuestOfANodeWithARequestAndWithAReply() throws InterruptedException {
    try (Transport east =
            Transport.listening(TransportSettings.of("test", "east"), "127.0.0.1", 0);
        Transport west = Transport.listening(TransportSettings.of("test", "west"), "127.0.0.1", 0);
        Transport guest = west.guest("north", () -> NodeIds.UNKNOWN)) {
      Party asking = new Party(east.endpoint(0));
      Party answering = new Party(west.endpoint(0));
      Endpoint ofGuest = guest.endpoint(1);

      asking.endpoint.cutNumber().raiseTo(5);
      asking.reach(answering.endpoint.address());
      assertThat(ofGuest.cutNumber().get()).isEqualTo(5);

      ofGuest.cutNumber().raiseTo(6);
      asking.reach(answering.endpoint.address());
      assertThat(east.endpoint(1).cutNumber().get()).isEqualTo(6);
    }
  }
}
