package dev.tern.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.BusyLoop;
import dev.tern.core.port.Peer;
import org.junit.jupiter.api.Test;

final class ArrivalOrderTest {
  @Test
  void aCallerWhoseBacklogComesLastIsNotServedLast() {
    ArrivalOrder order = new ArrivalOrder(new BusyLoop());
    Peer first = _ -> true;
    Peer last = _ -> false;

    assertThat(order.next(first)).isEqualTo(1);
    assertThat(order.next(first)).isEqualTo(2);
    assertThat(order.next(last)).isEqualTo(1);
  }
}
