package dev.tern.store.raft.group;

import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.store.Commit;
import dev.tern.core.store.Commit.Operation;
import dev.tern.store.raft.machine.RegionRequests;
import dev.tern.store.raft.table.Tables;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * What the evening peak commits to one of a region's two store groups. States and updates have the
 * sizes of its players'. An update is appended until the actor's deltas are twice its state. Seven
 * in ten go to the third of the actors that is online, unevenly, and the rest to any, by Zipf 0.9.
 * One in four leaves an outcome for half a second, and each batch has its mark.
 */
final class PeakStream {
  static final int GROUPS = 2;
  static final int UPDATES_A_SECOND = 35_000;
  static final int BEATS_A_SECOND = 125;

  private static final int SHARDS = Limits.SHARDS / GROUPS;
  private static final int OUTCOMES_KEPT = UPDATES_A_SECOND / 8;
  private static final int HEADER_BYTES = 60;

  private record Outcome(int shard, byte[] key) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[] noise = new byte[1 << 20];

  /** Of the noise before each place. */
  private final int[] noiseSums = new int[noise.length + 1];

  private final int[] stateBytes;

  /** The length and the sum of the bytes that each actor's row must have. */
  private final int[] lengths;

  private final int[] sums;
  private final Output[] batches = new Output[SHARDS];
  private final long[] sequences = new long[SHARDS];
  private final ArrayDeque<Outcome> outcomes = new ArrayDeque<>();
  private int loaded;

  PeakStream(int actors) {
    random.nextBytes(noise);
    for (int i = 0; i < noise.length; i++) {
      noiseSums[i + 1] = noiseSums[i] + noise[i];
    }
    stateBytes = new int[actors];
    lengths = new int[actors];
    sums = new int[actors];
    Arrays.setAll(stateBytes, _ -> HEADER_BYTES + logNormal(600, 6000, 65_536));
    Arrays.setAll(batches, _ -> new Output());
  }

  byte[] fences() {
    Output fences = RegionRequests.fences();
    for (int shard = 0; shard < SHARDS; shard++) {
      RegionRequests.addFence(fences, shard, 1);
    }
    return fences.toBytes();
  }

  /** Null once all are stored. Those online have as many deltas as they will usually have. */
  byte @Nullable [] nextLoad() {
    if (loaded == lengths.length) {
      return null;
    }
    for (int end = Math.min(loaded + 1000, lengths.length); loaded < end; loaded++) {
      int tail = loaded < lengths.length / 3 ? random.nextInt(2 * stateBytes[loaded]) : 0;
      save(loaded, Operation.PUT, stateBytes[loaded] + tail);
    }
    return seal();
  }

  byte[] nextBeat() {
    for (int i = 0; i < UPDATES_A_SECOND / BEATS_A_SECOND; i++) {
      int actor = anyActor();
      int state = stateBytes[actor];
      int delta = HEADER_BYTES + logNormal(100, 700, 3000);
      boolean fits = delta <= Math.min(state * 3 / 4, 3 * state - lengths[actor]);
      save(actor, fits ? Operation.APPEND : Operation.PUT, fits ? delta : state);
      if (i % 4 == 0) {
        byte[] key = new Output().writeRaw(key('o', actor)).writeLong(random.nextLong()).toBytes();
        outcomes.add(new Outcome(actor % SHARDS, key));
        Commit.addWrite(batches[actor % SHARDS], Operation.PUT, key, noise, 100);
      }
    }
    while (outcomes.size() > OUTCOMES_KEPT) {
      Outcome old = outcomes.remove();
      Commit.addWrite(batches[old.shard()], Operation.DELETE, old.key(), noise, 0);
    }
    return seal();
  }

  /** Reads an actor that the heirs of a dead host would load, and checks it. */
  void checkOne(Tables tables) throws IOException {
    int actor = anyActor();
    byte[] row = tables.get(actor % SHARDS, key('a', actor));
    int sum = 0;
    for (int i = 0; row != null && i < row.length; i++) {
      sum += row[i];
    }
    if (row == null || row.length != lengths[actor] || sum != sums[actor]) {
      throw new AssertionError("actor " + actor + " is not as it was written");
    }
  }

  long dataBytes() {
    return Arrays.stream(lengths).asLongStream().sum();
  }

  private int anyActor() {
    double draw = random.nextDouble();
    return random.nextInt(10) < 7
        ? (int) (draw * draw * lengths.length / 3)
        : (int) Math.pow(1 + draw * (Math.pow(lengths.length, 0.1) - 1), 10) % lengths.length;
  }

  private void save(int actor, Operation operation, int length) {
    int from = random.nextInt(noise.length - length);
    boolean appends = operation == Operation.APPEND;
    lengths[actor] = (appends ? lengths[actor] : 0) + length;
    sums[actor] = (appends ? sums[actor] : 0) + noiseSums[from + length] - noiseSums[from];
    byte[] value = Arrays.copyOfRange(noise, from, from + length);
    Commit.addWrite(batches[actor % SHARDS], operation, key('a', actor), value, length);
  }

  /** The busy ones lie scattered among the others. */
  private static byte[] key(char kind, int actor) {
    String name = kind + "type" + Integer.toUnsignedString(actor * 0x9E3779B1);
    return name.getBytes(StandardCharsets.US_ASCII);
  }

  private int logNormal(int median, int p99, int most) {
    double sigma = Math.log((double) p99 / median) / 2.326;
    return (int) Math.min(most, median * Math.exp(sigma * random.nextGaussian()));
  }

  private byte[] seal() {
    Output commit = new Output();
    for (int shard = 0; shard < SHARDS; shard++) {
      if (batches[shard].size() > 0) {
        Commit.addWrite(batches[shard], Operation.PUT, StoreKeys.lastMark(), noise, 12);
        Commit.addBatch(commit, shard, 1, ++sequences[shard], batches[shard]);
        batches[shard].truncate(0);
      }
    }
    return RegionRequests.commit(new Commit(commit.toBytes()));
  }
}
