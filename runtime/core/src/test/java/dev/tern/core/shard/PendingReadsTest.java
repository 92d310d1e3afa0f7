package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.BusyLoop;
import org.junit.jupiter.api.Test;

final class PendingReadsTest {
  private final BusyLoop loop = new BusyLoop();
  private final PendingReads reads = new PendingReads(loop);

  @Test
  void aHostWakesEarlyOnlyWhileItLoadsActors() {
    beats(100, false);
    assertThat(reads.lead().nanos()).isZero();

    beats(100, true);
    assertThat(reads.lead().nanos()).isBetween(1_500_000L, 2_000_000L);

    beats(100, false);
    assertThat(reads.lead().nanos()).isZero();
  }

  /** Each has twenty shards, and one read that takes a millisecond. */
  private void beats(int count, boolean loadsActor) {
    for (int i = 0; i < count; i++) {
      reads.began();
      loop.nanos += 1_000_000;
      reads.ended(loadsActor ? reads.lead()::loaded : () -> {});
      reads.lead().sealed(20);
    }
  }

  @Test
  void aLoopThatCannotKeepUpWithItsReadsIsSwampedUntilItHas() {
    begin(2000);
    end(1000, 500, 0);
    assertThat(reads.swamped()).isTrue();

    end(800, 500, 0);
    assertThat(reads.swamped()).isTrue();

    end(150, 500, 0);
    assertThat(reads.swamped()).isFalse();
  }

  @Test
  void theBacklogOfAShardJustTakenIsBorneForAWhile() {
    reads.shardOpened();
    begin(2000);
    end(1000, 500, 0);
    assertThat(reads.swamped()).isFalse();

    begin(6000);
    end(6000, 500, 0);
    assertThat(reads.swamped()).isTrue();
  }

  @Test
  void butNotOneThatWouldOutlastItsCallers() {
    reads.shardOpened();
    begin(3000);
    end(1000, 500, 0);

    assertThat(reads.swamped()).isTrue();
  }

  @Test
  void andThenOnlyItsExcessIsRefused() {
    reads.shardOpened();
    begin(3000);
    end(1000, 500, 0);
    assertThat(reads.swamped()).isTrue();

    end(500, 500, 0);

    assertThat(reads.swamped()).isFalse();
  }

  @Test
  void aLoopThatMostlyWaitsForTheStoreIsNot() {
    begin(100_000);
    end(10_000, 20, 100);

    assertThat(reads.swamped()).isFalse();
  }

  @Test
  void norIsOneThatWasPaused() {
    begin(100_000);
    end(1, 1_000_000, 0);

    assertThat(reads.swamped()).isFalse();
  }

  private void begin(int count) {
    for (int i = 0; i < count; i++) {
      reads.began();
    }
  }

  private void end(int count, long workUs, long idleUs) {
    for (int i = 0; i < count; i++) {
      loop.nanos += idleUs * 1000;
      reads.ended(() -> loop.nanos += workUs * 1000);
    }
  }
}
