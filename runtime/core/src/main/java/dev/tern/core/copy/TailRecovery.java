package dev.tern.core.copy;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.Catalog;
import dev.tern.core.activation.Activations;
import dev.tern.core.shard.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a shard's copies the updates that the epoch before left with its neighbours. Until then a
 * copy must show no view, take no update and call none lost, for it has only part of its journal.
 */
public final class TailRecovery {
  private final Shard shard;
  private final Catalog catalog;
  private final Activations<Copy> copies;
  private final List<Runnable> waiting = new ArrayList<>(0);
  private boolean done;

  public TailRecovery(Shard shard, Catalog catalog, Activations<Copy> copies) {
    this.shard = shard;
    this.catalog = catalog;
    this.copies = copies;
    this.done = shard.epoch() == 1;
  }

  /** Call it once the copies that have stored journals are known. */
  public void start() {
    if (!done) {
      shard
          .site()
          .mirror()
          .fetch(shard.number(), shard.epoch(), parts -> shard.run(() -> take(parts)));
    }
  }

  public boolean done() {
    return done;
  }

  /** Runs a turn when it is {@link #done}. Whoever calls this has a budget for what waits. */
  public void await(Runnable turn) {
    if (done) {
      turn.run();
    } else {
      waiting.add(turn);
    }
  }

  private void take(List<byte[]> parts) {
    Map<ActorId, List<TailPart>> byActor = new LinkedHashMap<>();
    parts.stream()
        .map(TailPart::read)
        .sorted(Comparator.comparingLong(part -> part.updates().first()))
        .forEach(part -> byActor.computeIfAbsent(part.actor(), _ -> new ArrayList<>()).add(part));
    byActor.forEach(
        (actor, tail) -> {
          if (catalog.type(actor.type()) instanceof ActorType<?> type
              && type.instances() == Instances.MULTI) {
            copies.activate(type, actor).inherit(tail);
          }
        });
    done = true;
    waiting.forEach(Runnable::run);
    waiting.clear();
  }
}
