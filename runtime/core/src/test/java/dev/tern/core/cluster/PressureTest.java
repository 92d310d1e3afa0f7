package dev.tern.core.cluster;

import static dev.tern.core.cluster.World.hosts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.Limits;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;

/** Warm shards move by choice only while some host is pressed. */
final class PressureTest {
  private static final int CAPACITY_PER_S = 30_000;

  private final World world = new World(1);
  private final FakeStore store = world.store("a");
  private final List<Node> nodes = world.serving("a", 3, 1);
  private final Node second = nodes.get(1);

  @Test
  void aHotShardThatComesAndGoesMovesNothingWhileItsLoopHasTime() {
    for (long hotPerS : new long[] {8000, 500, 8000, 500}) {
      load(shard -> shard == 400 ? hotPerS : 10);
      world.run(30_000);
    }
    assertThat(store.fences()).isEqualTo(Limits.SHARDS);
  }

  @Test
  void aReturningNodeGetsOnlyEnoughToCompileItsCode() {
    restartSecond();

    assertThat(second.first().carriedPerS()).isBetween(500L, 510L);
    assertThat(store.fences()).isEqualTo(Limits.SHARDS + 341 + second.shards().size());
  }

  @Test
  void itGetsTheRestOnceTheOthersAreBusy() {
    restartSecond();

    load(_ -> 35);

    world.within(30_000, () -> second.shards().size() == 341);
  }

  @Test
  void orAreShortOfMemory() {
    restartSecond();

    nodes.getFirst().first().evicting = true;

    world.within(30_000, () -> second.shards().size() == 341);
  }

  @Test
  void orOnceTheRegionIsQuiet() {
    restartSecond();

    load(_ -> 1);

    world.within(30_000, () -> second.shards().size() == 341);
  }

  @Test
  void aBurstOfASecondMovesNothing() {
    restartSecond();
    long fences = store.fences();

    nodes.getFirst().first().capacityPerS = 1;
    world.run(1000);
    load(_ -> 10);
    world.run(10_000);

    assertThat(store.fences()).isEqualTo(fences);
  }

  @Test
  void aLoopThatHasOnlyItsHotShardAsksForNoRelief() {
    List<Node> four = world.serving("b", 4, 1);
    IntToLongFunction work = shard -> shard == 0 ? 25_000 : 10;
    load(four, work);
    world.within(60_000, () -> four.getFirst().shards().equals(List.of(0)));

    four.getLast().kill();
    world.run(5000);
    four.getLast().start();
    load(four, work);
    world.run(60_000);

    assertThat(four.getLast().first().carriedPerS()).isBetween(500L, 510L);
  }

  private void restartSecond() {
    load(_ -> 10);
    world.run(20_000);
    second.kill();
    world.run(5000);
    second.start();
    load(_ -> 10);
    world.run(60_000);
  }

  private void load(IntToLongFunction workPerS) {
    load(nodes, workPerS);
  }

  private static void load(List<Node> region, IntToLongFunction workPerS) {
    for (FakeHost host : hosts(region)) {
      host.workPerS = workPerS;
      host.capacityPerS = CAPACITY_PER_S;
    }
  }
}
