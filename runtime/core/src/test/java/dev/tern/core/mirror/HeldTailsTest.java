package dev.tern.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.BusyLoop;
import dev.tern.core.budget.ByteBudget;
import dev.tern.core.mirror.MirrorMessage.BatchId;
import dev.tern.core.mirror.MirrorMessage.Part;
import org.junit.jupiter.api.Test;

final class HeldTailsTest {
  private static final int SHARD = 7;

  private final BusyLoop loop = new BusyLoop();
  private final HeldTails tails = new HeldTails(loop, new ByteBudget(1000), _ -> false);

  @Test
  void aTailIsHandedOverUntilALaterEpochHasStoredSomething() {
    assertThat(tails.hold(part(3, 1, 10))).isTrue();

    assertThat(tails.handOver(SHARD, 4)).hasSize(1);
    assertThat(tails.handOver(SHARD, 5)).hasSize(1);
    tails.release(new BatchId(SHARD, 5, 0));
    assertThat(tails.handOver(SHARD, 6)).isEmpty();
  }

  @Test
  void nothingIsHeldThatTheSuccessorHasAlreadyAskedFor() {
    assertThat(tails.handOver(SHARD, 4)).isEmpty();

    assertThat(tails.hold(part(3, 1, 10))).isFalse();
    assertThat(tails.hold(part(4, 1, 10))).isTrue();
  }

  @Test
  void aReleaseDropsOnlyWhatItsOwnEpochHasStored() {
    tails.hold(part(3, 1, 1));
    tails.hold(part(3, 2, 2));
    tails.release(new BatchId(SHARD, 2, 9));
    tails.release(new BatchId(SHARD, 3, 1));

    assertThat(tails.handOver(SHARD, 4)).map(Part::bytes).containsExactly(new byte[2]);
  }

  @Test
  void aFullNeighbourHoldsAgainAfterARelease() {
    tails.hold(part(3, 1, 1000));
    assertThat(tails.hold(part(3, 2, 1))).isFalse();

    tails.release(new BatchId(SHARD, 3, 2));
    assertThat(tails.hold(part(3, 3, 1))).isTrue();
  }

  @Test
  void aTailIsNotHandedOverAfterALongPause() {
    tails.hold(part(3, 1, 10));
    loop.nanos += 61_000_000_000L;

    assertThat(tails.handOver(SHARD, 4)).isEmpty();
  }

  private static Part part(long epoch, long commit, int bytes) {
    return new Part(new BatchId(SHARD, epoch, commit), new byte[bytes]);
  }
}
