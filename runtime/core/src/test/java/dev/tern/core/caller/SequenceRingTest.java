package dev.tern.core.caller;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import java.util.TreeSet;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

final class SequenceRingTest {
  @Property(tries = 20)
  void holdsWhatWasAddedAndNotRemovedAsItGrowsAndShrinks(@ForAll long seed) {
    Random random = new Random(seed);
    SequenceRing<Long> window = new SequenceRing<>(random.nextInt(5000));
    TreeSet<Long> model = new TreeSet<>();
    for (int round = 0; round < 20; round++) {
      for (int left = random.nextInt(4000); left > 0; left--) {
        model.add(window.next());
        window.add(window.next());
      }
      for (int left = random.nextInt(4000); left > 0 && !model.isEmpty(); left--) {
        long number = model.ceiling(Math.min(model.first() + random.nextInt(9), model.last()));
        model.remove(number);
        window.remove(number);
        assertThat(window.get(number)).isNull();
      }
      assertThat(window.first()).isEqualTo(model.isEmpty() ? window.next() : model.first());
      assertThat(model).allMatch(number -> number.equals(window.get(number)));
    }
  }
}
