package dev.tern.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.store.StoppedStore;
import dev.tern.core.store.Store;
import dev.tern.core.store.Store.Mark;
import dev.tern.testkit.contract.Batch;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A shard's owner, which appends to a few keys and remembers what was confirmed. */
final class Owner {
  private static final int KEYS = 10;

  private final Rig.Caller caller;
  private final int shard;
  private final StringBuilder[] confirmed = new StringBuilder[KEYS];
  private Store.Fence fence;
  private int sequence;

  Owner(Rig.Caller caller, int shard) {
    this.caller = caller;
    this.shard = shard;
    fence = fence();
    Arrays.setAll(confirmed, key -> new StringBuilder());
  }

  private Store.Fence fence() {
    return caller.call((adapters, done) -> adapters.store().fence(shard, 1, done));
  }

  /** Takes a new epoch, and asserts that a cold start had ended the last. */
  void outliveColdStart() {
    long before = fence.coldStart();
    fence = fence();
    sequence = 0;
    assertThat(fence.coldStart()).isNotEqualTo(before);
  }

  void write(int batches, int bytesEach) {
    for (int i = 0; i < batches; i++) {
      int key = ++sequence % KEYS;
      String value = sequence + ".".repeat(bytesEach);
      Batch batch =
          new Batch(shard, fence.epoch(), sequence).bearing(fence.token()).append("k" + key, value);
      int[] stale =
          caller.call(
              (adapters, done) -> {
                Store store = adapters.store();
                store.commit(Store.groupOf(shard, store.groups()), Batch.commitOf(batch), done);
              });
      assertThat(stale).isEmpty();
      confirmed[key].append(value);
    }
  }

  /** Asserts that what is left of the store has all that was confirmed, once each and in order. */
  void verify(StoppedStore left) {
    Map<String, String> found = new HashMap<>();
    left.entries(shard).forEach(it -> found.put(Batch.text(it.key()), Batch.text(it.value())));
    for (int key = 0; key < KEYS; key++) {
      assertThat(found.getOrDefault("k" + key, "").contentEquals(confirmed[key]))
          .as("key %d of shard %d is as confirmed", key, shard)
          .isTrue();
    }
  }

  /** Asserts that the reader finds all that was confirmed, once each and in order. */
  void verify(Rig.Caller reader) {
    Mark mark = new Mark(shard, fence.epoch(), fence.token(), sequence);
    for (int key = 0; key < KEYS; key++) {
      byte[] name = Batch.bytes("k" + key);
      Optional<byte[]> value =
          reader.call((adapters, done) -> adapters.store().read(mark, name, done));
      assertThat(value.map(Batch::text).orElse("").contentEquals(confirmed[key]))
          .as("key %d of shard %d is as confirmed", key, shard)
          .isTrue();
    }
  }
}
