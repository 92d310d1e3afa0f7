package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IdleActorArenaTest {
  private final IdleActorArena shelf = new IdleActorArena(1L << 30);

  @Test
  void itemsKeepTheirBytesWhileOthersGrowShrinkAndGo() {
    Random random = new Random(7);
    int[] items = new int[2000];
    byte[][] latest = new byte[items.length][];
    for (int step = 0; step < 40_000; step++) {
      int i = random.nextInt(items.length);
      if (items[i] != IdleActorArena.NONE) {
        assertThat(shelf.read(items[i]).readRaw(latest[i].length)).isEqualTo(latest[i]);
      }
      if (items[i] != IdleActorArena.NONE && random.nextInt(4) == 0) {
        shelf.remove(items[i]);
        items[i] = IdleActorArena.NONE;
      } else {
        latest[i] = new byte[random.nextInt(1 << random.nextInt(17))];
        random.nextBytes(latest[i]);
        items[i] = shelf.write(items[i], new Output().writeRaw(latest[i]));
      }
    }
  }

  @Test
  void anItemOfUpToAQuarterMegabyteTakesAtMostASixteenthMoreAndAFewBytes() {
    Output bytes = new Output();
    for (int item = IdleActorArena.NONE;
        bytes.size() < 240 << 10;
        bytes.extend(1 + bytes.size() / 300)) {
      item = shelf.write(item, bytes);
      assertThat(shelf.usedBytes()).isBetween((long) bytes.size(), bytes.size() * 17L / 16 + 52);
    }
  }

  @Test
  void aLargerItemIsCountedWithThePartOfItsRegionsThatNoOtherCanUse() {
    assertThat(countedMib(1_000_000)).isEqualTo(1);
    assertThat(countedMib(1_500_000)).isEqualTo(2);
    assertThat(countedMib(2_200_000)).isEqualTo(4);
    assertThat(countedMib(3_900_000)).isEqualTo(4);
    assertThat(countedMib(4_200_000)).isEqualTo(8);
    assertThat(countedMib(8 << 20)).isEqualTo(12);
    assertThat(shelf.usedBytes()).isZero();
  }

  private long countedMib(int bytes) {
    int item = shelf.write(IdleActorArena.NONE, new Output().writeRaw(new byte[bytes]));
    long mib = shelf.usedBytes() >> 20;
    shelf.remove(item);
    return mib;
  }
}
