package dev.tern.store.raft.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import dev.tern.core.store.Commit;
import dev.tern.core.store.EpochToken;
import dev.tern.core.store.Store.Mark;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentWritesTest {
  private static final int SHARD = 5;

  private final RecentWrites recent = new RecentWrites();

  @Test
  void aReadAlwaysAsksForTheLastConfirmedBatchThatWroteItsKey() {
    Random random = new Random(3);
    long[] lastWrite = new long[500];
    int[] keyOfBatch = new int[2001];
    for (int sequence = 1; sequence < keyOfBatch.length; sequence++) {
      keyOfBatch[sequence] = random.nextInt(lastWrite.length);
      lastWrite[keyOfBatch[sequence]] = sequence;
      commit(2, sequence, keyOfBatch[sequence], sequence);
      int repeated = 1 + random.nextInt(sequence);
      commit(2, repeated, keyOfBatch[repeated], sequence);
      commit(1, 1, 0, sequence);

      int key = random.nextInt(lastWrite.length);
      assertThat(need(2, sequence, key, sequence).mark().sequence())
          .isBetween(lastWrite[key], (long) sequence);
    }
  }

  @Test
  void anIdleKeyOfABusyShardIsReadFromTheNearestReplica() {
    commit(1, 1, 7, 0);
    commit(1, 2, 8, 1000);
    assertThat(need(1, 2, 7, 1001))
        .isEqualTo(new RecentWrites.Need(new Mark(SHARD, 1, EpochToken.NONE, 1), false));
    assertThat(need(1, 2, 8, 1001))
        .isEqualTo(new RecentWrites.Need(new Mark(SHARD, 1, EpochToken.NONE, 2), true));
  }

  @Test
  void theActorsOfAShardThatWasJustTakenAreReadFromTheNearestReplica() {
    recent.add(SHARD, 0);
    assertThat(need(2, 0, 7, 1))
        .isEqualTo(new RecentWrites.Need(new Mark(SHARD, 2, EpochToken.NONE, 0), false));
    commit(2, 1, 8, 2);
    assertThat(need(2, 1, 7, 3))
        .isEqualTo(new RecentWrites.Need(new Mark(SHARD, 2, EpochToken.NONE, 0), false));
  }

  @Test
  void aReadAsksForAllIfAnyBatchWasWrittenElsewhere() {
    commit(1, 1, 7, 0);
    assertThat(need(1, 2, 7, 1000).mark().sequence()).isEqualTo(2);
    commit(1, 3, 8, 0);
    assertThat(need(1, 3, 7, 1000).mark().sequence()).isEqualTo(3);
    assertThat(need(2, 1, 9, 1000).mark()).isEqualTo(new Mark(SHARD, 2, EpochToken.NONE, 1));
  }

  private RecentWrites.Need need(long epoch, long sequence, int key, long nowMs) {
    return recent.ofKey(new Mark(SHARD, epoch, EpochToken.NONE, sequence), key(key), nowMs);
  }

  private void commit(long epoch, long sequence, int key, long nowMs) {
    Output writes = new Output();
    Commit.addWrite(writes, Commit.Operation.PUT, key(key), new byte[1], 1);
    Output commit = new Output();
    Commit.addBatch(commit, SHARD, epoch, sequence, writes);
    recent.add(new Commit(commit.toBytes()), nowMs);
  }

  private static byte[] key(int number) {
    return new Output().writeInt(number).toBytes();
  }
}
