package dev.tern.core.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.core.CallId;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class QueuedIdsTest {
  @Property(tries = 300)
  void behavesAsASetOfIds(@ForAll long seed) {
    Random random = new Random(seed);
    QueuedIds ids = new QueuedIds();
    Set<CallId> model = new HashSet<>();
    for (int step = 0; step < 400; step++) {
      CallId id = CallId.numbered(random.nextInt(2), step / 8 + random.nextInt(12));
      if (model.add(id)) {
        ids.add(id);
      } else {
        int count = 1 + random.nextInt(3);
        for (int i = 0; i < count; i++) {
          model.remove(CallId.numbered(id.client(), id.sequence() + i));
        }
        ids.remove(id, count);
      }
      assertThat(ids.lowest(id.client()))
          .isEqualTo(
              model.stream()
                  .filter(it -> it.client() == id.client())
                  .mapToLong(CallId::sequence)
                  .min()
                  .orElse(Long.MAX_VALUE));
      for (int number = 0; number < 64; number++) {
        CallId probe = CallId.numbered(id.client(), number);
        assertThat(ids.contains(probe)).isEqualTo(model.contains(probe));
        assertThat(
                model.contains(CallId.numbered(id.client(), ids.endOfRun(probe) - 1))
                    || !model.contains(probe))
            .isTrue();
      }
    }
  }
}
