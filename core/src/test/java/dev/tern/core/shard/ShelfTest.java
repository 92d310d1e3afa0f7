package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Output;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ShelfTest {
  private final Shelf shelf = new Shelf(1L << 30);

  @Test
  void itemsKeepTheirBytesWhileOthersGrowShrinkAndGo() {
    Random random = new Random(7);
    int[] items = new int[2000];
    byte[][] latest = new byte[items.length][];
    for (int step = 0; step < 40_000; step++) {
      int i = random.nextInt(items.length);
      if (items[i] != Shelf.NONE) {
        assertThat(shelf.read(items[i]).readRaw(latest[i].length)).isEqualTo(latest[i]);
      }
      if (items[i] != Shelf.NONE && random.nextInt(4) == 0) {
        shelf.remove(items[i]);
        items[i] = Shelf.NONE;
      } else {
        latest[i] = new byte[random.nextInt(1 << random.nextInt(17))];
        random.nextBytes(latest[i]);
        items[i] = shelf.write(items[i], new Output().writeRaw(latest[i]));
      }
    }
  }

  @Test
  void anItemOfAnySizeTakesAtMostASixteenthMoreAndAFewBytes() {
    Output bytes = new Output();
    for (int item = Shelf.NONE; bytes.size() < 9 << 20; bytes.extend(1 + bytes.size() / 300)) {
      item = shelf.write(item, bytes);
      assertThat(shelf.usedBytes()).isBetween((long) bytes.size(), bytes.size() * 17L / 16 + 52);
    }
  }
}
