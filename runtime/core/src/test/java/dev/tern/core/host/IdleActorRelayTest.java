package dev.tern.core.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.store.Store;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IdleActorRelayTest {
  @Test
  void aParcelHoldsOnlyInTheNextEpochOfAStoreThatHasLostNothing() {
    assertThat(holds(new Store.Fence(7, 3), new Store.Fence(8, 3))).isTrue();

    assertThat(holds(new Store.Fence(7, 3), new Store.Fence(9, 3))).isFalse();
    assertThat(holds(new Store.Fence(7, 3), new Store.Fence(7, 3))).isFalse();
    assertThat(holds(new Store.Fence(7, 3), new Store.Fence(8, 4))).isFalse();
  }

  @Test
  void andNeverInAStoreThatCannotTell() {
    long none = Store.NO_COLD_START;

    assertThat(holds(new Store.Fence(7, none), new Store.Fence(8, none))).isFalse();
  }

  private static boolean holds(Store.Fence left, Store.Fence taken) {
    return new IdleActorRelay.Parcel(left, List.of(), List.of()).holdsUnder(taken);
  }
}
