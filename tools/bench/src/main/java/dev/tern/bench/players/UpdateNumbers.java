package dev.tern.bench.players;

import dev.tern.api.spi.Request;
import dev.tern.core.ActorId;
import dev.tern.core.NumberedKey;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.random.RandomGenerator;

/** Numbers one player's updates, as the TypeScript client's numbering.ts does. */
final class UpdateNumbers {
  private static final int MOST_ACTORS = 4096;

  private static final class Counter {
    final long stream;
    final LongArrayList open = new LongArrayList(1);
    long next;

    Counter(long stream, long next) {
      this.stream = stream;
      this.next = next;
    }
  }

  private final RandomGenerator random;
  private final SequencedMap<ActorId, Counter> counters = new LinkedHashMap<>(4, 0.75f, true);
  private long stream;
  private long highest;

  UpdateNumbers(RandomGenerator random) {
    this.random = random;
    this.stream = random.nextLong();
  }

  NumberedKey next(Request update, int regionId) {
    if (counters.size() >= MOST_ACTORS && counters.firstEntry().getValue().open.isEmpty()) {
      counters.pollFirstEntry();
    }
    Counter counter =
        counters.computeIfAbsent(actorOf(update), _ -> new Counter(stream, highest + 1));
    counter.open.add(counter.next);
    highest = Math.max(highest, counter.next);
    return new NumberedKey(regionId, counter.stream, counter.next++, counter.open.getLong(0));
  }

  /** No floor may pass a key that is in doubt, so its stream is left. */
  void end(Request update, NumberedKey key, boolean inDoubt) {
    ActorId actor = actorOf(update);
    if (counters.get(actor) instanceof Counter counter && counter.stream == key.stream()) {
      counter.open.rem(key.number());
      if (inDoubt) {
        counters.remove(actor);
        stream = stream == key.stream() ? random.nextLong() : stream;
      }
    }
  }

  private static ActorId actorOf(Request update) {
    return ActorId.of(update.method().type().id(), update.key());
  }
}
