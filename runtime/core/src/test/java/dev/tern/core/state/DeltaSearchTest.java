package dev.tern.core.state;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DeltaSearchTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 9, 60, 400})
  void toMoveAFewRecordsOfOneShapeCostsLittle(int sharedBytes) {
    List<Integer> ids = new ArrayList<>(IntStream.range(0, 15_000).boxed().toList());
    for (int round = 0; round < 10; round++) {
      byte[] from = records(ids, sharedBytes);
      for (int moves = 0; moves <= round; moves++) {
        int one = random.nextInt(ids.size());
        int other = random.nextInt(ids.size());
        Collections.rotate(ids.subList(Math.min(one, other), Math.max(one, other)), -1);
      }

      assertFound(from, records(ids, sharedBytes), 8192);
    }
  }

  @Test
  void anyBytesComeBack() {
    for (int round = 0; round < 2000; round++) {
      byte[] from = records(random.ints(random.nextInt(40), 0, 8).boxed().toList(), round % 7);
      byte[] to = records(random.ints(random.nextInt(40), 0, 8).boxed().toList(), round % 7);

      if (DeltaSearch.between(from, to, random.nextInt(200)) instanceof byte[] delta) {
        assertThat(Delta.apply(from, new Input(delta))).isEqualTo(to);
      }
    }
  }

  private static void assertFound(byte[] from, byte[] to, int maxBytes) {
    byte[] delta = requireNonNull(DeltaSearch.between(from, to, maxBytes));
    assertThat(Arrays.mismatch(Delta.apply(from, new Input(delta)), to)).isEqualTo(-1);
  }

  private static byte[] records(List<Integer> ids, int sharedBytes) {
    byte[] shared = new byte[sharedBytes];
    new Random(2).nextBytes(shared);
    Output out = new Output();
    ids.forEach(id -> out.writeLong(id).writeRaw(shared));
    return out.toBytes();
  }
}
