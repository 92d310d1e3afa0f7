package dev.tern.core.activation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.shard.IdleActorArena;
import dev.tern.core.state.StoredState;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IdleActorIndexTest {
  private final IdleActorArena shelf = new IdleActorArena(0);
  private final IdleActorIndex table = new IdleActorIndex(shelf, new Output());

  @Test
  void evictionLosesNoOtherActorAndGivesBackEveryByte() {
    Random random = new Random(4);
    Map<ActorId, byte[]> latest = new HashMap<>();
    for (int step = 0; step < 20_000; step++) {
      ActorId actor = ActorId.of(1, "k" + random.nextInt(3000));
      byte[] state = new byte[random.nextInt(700)];
      random.nextBytes(state);
      put(actor, state, step);
      latest.put(actor, state);
      if (step % 3 == 2) {
        table.evictOne();
      }
    }
    latest.keySet().removeIf(actor -> !table.contains(actor));
    assertThat(latest).hasSize(table.size());
    latest.forEach((actor, state) -> assertThat(table.get(actor, 0).state()).isEqualTo(state));
    table.clear();
    shelf.sweep(Integer.MAX_VALUE);
    assertThat(shelf.usedBytes()).isZero();
  }

  @Test
  void aClearedTableIsEmptyAtOnceAndItsMemoryComesBackInSlices() {
    for (int i = 0; i < 100; i++) {
      put(ActorId.of(1, "k" + i), new byte[100], 0);
    }
    long bytesEach = shelf.usedBytes() / 100;
    table.clear();
    assertThat(table.contains(ActorId.of(1, "k7"))).isFalse();
    put(ActorId.of(1, "k8"), new byte[101], 0);

    assertThat(shelf.sweep(60)).isTrue();
    assertThat(shelf.usedBytes()).isEqualTo(41 * bytesEach);
    assertThat(shelf.sweep(60)).isTrue();
    assertThat(shelf.sweep(60)).isFalse();
    assertThat(shelf.usedBytes()).isEqualTo(bytesEach);
    assertThat(table.get(ActorId.of(1, "k8"), 0).state()).hasSize(101);
  }

  @Test
  void aReadKeepsAnActorFromGoingIdle() {
    for (int i = 0; i < 100; i++) {
      put(ActorId.of(1, "k" + i), new byte[1], 10);
    }
    table.get(ActorId.of(1, "k7"), 50);
    assertThat(table.evictUnusedSince(20)).isEqualTo(99);
    assertThat(table.contains(ActorId.of(1, "k7"))).isTrue();
  }

  private void put(ActorId actor, byte[] state, long nowS) {
    table.put(actor, new StoredState(new byte[3], state, 0, 0), nowS);
  }
}
