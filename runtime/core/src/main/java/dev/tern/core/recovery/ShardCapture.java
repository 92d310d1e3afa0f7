package dev.tern.core.recovery;

import dev.tern.core.shard.ForgottenCalls;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.ShardMeta;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a shard's actors as of one instant, while calls go on. The store can only be scanned a page
 * at a time, so the shard's writes are recorded meanwhile, and follow as the last pages. The
 * instant is the end of the last batch recorded. Copies are left out, being caches.
 */
final class ShardCapture extends ShardReader implements Commit.Visitor {
  private static final int PAGE_BYTES = 1 << 20;
  private static final long MAX_RECORDED_BYTES = 64 << 20;

  /** The last write of each key since the capture began. An empty one is a deletion. */
  private final NavigableMap<byte[], Optional<byte[]>> recorded =
      new TreeMap<>(Arrays::compareUnsigned);

  private long recordedBytes;
  private boolean scanning;

  /** The shard's clock at the instant. It is saved, so no later reading has an earlier one. */
  private long instantS;

  private @Nullable String spoiled;

  ShardCapture(Shard shard) {
    super(
        shard,
        List.of(
            StoreKeys.erasureMark(),
            StoreKeys.images(StoreKeys.Role.HOME),
            StoreKeys.trades(),
            StoreKeys.memories(),
            StoreKeys.outboxes()));
  }

  void start(Consumer<RecoveryResponse> answer) {
    shard.tap(this);
    // What was sealed before the tap must be in the store before the scan looks there.
    shard.afterCommit(
        () -> {
          scanning = true;
          turn(0, answer);
        });
  }

  /** Stops recording, and gives back the memory. */
  void abandon(String reason) {
    shard.untap(this);
    recorded.clear();
    spoiled = reason;
  }

  @Override
  protected void read(Consumer<RecoveryResponse> answer) {
    if (scanned()) {
      answer.accept(page(List.of()));
      return;
    }
    scan(
        entries -> {
          List<Store.Entry> wanted =
              entries.stream()
                  .filter(it -> StoreKeys.ofHome(it.key()) || StoreKeys.ofErasures(it.key()))
                  .toList();
          if (scanned()) {
            shard.untap(this);
            instantS = shard.clockS();
            shard.meta().saveClockIfAheadS(0);
            // A recorded batch that the store then refused was never confirmed to anyone.
            shard.afterCommit(() -> answer.accept(page(wanted)));
          } else {
            answer.accept(page(wanted));
          }
        });
  }

  private RecoveryResponse page(List<Store.Entry> stored) {
    if (spoiled != null) {
      return new RecoveryResponse.Trouble(spoiled, false);
    }
    List<Store.Entry> present = new ArrayList<>(stored);
    present.addAll(ShardMeta.rowsOf(shard.acceptedLosses()));
    present.addAll(
        ForgottenCalls.entries(
            shard.meta().forgottenThroughMs(),
            shard.meta().keysForgottenThroughMs(),
            shard.meta().leaps()));
    present.addAll(shard.meta().expiryTerms().rows());
    List<byte[]> deleted = new ArrayList<>();
    for (long bytes = 0; scanned() && !recorded.isEmpty() && bytes < PAGE_BYTES; ) {
      Map.Entry<byte[], Optional<byte[]>> write = recorded.pollFirstEntry();
      byte[] key = write.getKey();
      write
          .getValue()
          .ifPresentOrElse(
              value -> present.add(new Store.Entry(key, value)), () -> deleted.add(key));
      bytes += sizeBytes(key, write.getValue());
    }
    return new RecoveryResponse.Rows(
        id, !scanned() || !recorded.isEmpty(), instantS, present, deleted);
  }

  @Override
  public boolean batch(int number, long epoch, long sequence) {
    return true;
  }

  @Override
  public void write(
      Commit.Operation operation,
      byte[] bytes,
      int keyAt,
      int keyLength,
      int valueAt,
      int valueLength) {
    byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
    if (spoiled != null || !StoreKeys.ofHome(key)) {
      return;
    }
    switch (operation) {
      case PUT ->
          record(key, Optional.of(Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength)));
      case DELETE -> record(key, Optional.empty());
      case APPEND, PUT_STAGED -> appended(key);
    }
  }

  /**
   * There is no telling whether a scan has seen an append, so a tapped shard saves its actors
   * whole. Only the batch that was already open may hold one, and the scan comes after that.
   */
  private void appended(byte[] key) {
    if (scanning) {
      abandon("a value was appended to while the shard was being read");
    } else {
      recorded.remove(key);
    }
  }

  private void record(byte[] key, Optional<byte[]> value) {
    Optional<byte[]> before = recorded.put(key, value);
    recordedBytes += sizeBytes(key, value) - (before == null ? 0 : sizeBytes(key, before));
    if (recordedBytes > MAX_RECORDED_BYTES) {
      abandon("the shard is written faster than it is being read");
    }
  }

  private static int sizeBytes(byte[] key, Optional<byte[]> value) {
    return key.length + value.map(bytes -> bytes.length).orElse(0);
  }
}
