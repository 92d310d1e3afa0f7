package dev.tern.core.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Answer;
import dev.tern.core.shard.StoredOutcome.Term;
import java.util.Random;
import org.junit.jupiter.api.Test;

class UnreleasedOutcomesTest {
  @Test
  void itHoldsAFewOutcomesAndNeverOneThatWasReplacedOrDeleted() {
    UnreleasedOutcomes recent = new UnreleasedOutcomes();
    StoredOutcome[] stored = new StoredOutcome[12];
    Random random = new Random(3);
    int mostHeld = 0;
    for (int step = 0; step < 5000; step++) {
      byte written = (byte) random.nextInt(stored.length);
      if (random.nextInt(5) == 0) {
        stored[written] = null;
        recent.forget(new byte[] {written});
      } else {
        Answer answer =
            new Answer.Confirmed(
                step, new byte[random.nextInt(UnreleasedOutcomes.MOST_BYTES * 5 / 4)]);
        stored[written] =
            new StoredOutcome(0, 0, answer, 0, random.nextInt(4) == 0 ? Term.USUAL : Term.AWAITED);
        recent.written(new byte[] {written}, stored[written]);
      }
      int held = 0;
      for (int key = 0; key < stored.length; key++) {
        if (recent.find(new byte[] {(byte) key}) instanceof StoredOutcome found) {
          assertThat(found).isSameAs(stored[key]);
          held++;
        }
      }
      mostHeld = Math.max(mostHeld, held);
    }
    assertThat(mostHeld).isEqualTo(UnreleasedOutcomes.MOST);
  }
}
