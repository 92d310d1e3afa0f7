package dev.tern.core.mirror;

import dev.tern.core.ActorId;
import dev.tern.core.budget.ByteBudget;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/** Of each actor, the latest {@link ShownState} that a host knows of, until it is saved. */
final class ShownStates {

  private static final long LEAST_ROOM_BYTES = 8 << 20;

  /**
   * A copy that shows such a state stays awake until it is saved, and weighs over ten entries. So
   * this part of a host's memory has room for all that it and two like it can keep awake.
   */
  private static final int MEMORY_PARTS = 16;

  private static final int ENTRY_BYTES = 160;

  private final Int2ObjectOpenHashMap<SequencedMap<ActorId, ShownState>> byShard =
      new Int2ObjectOpenHashMap<>(0);
  private final SequencedSet<ActorId> withState = new LinkedHashSet<>(0);
  private long bytes;

  /** Beyond this, only the versions of the oldest are kept. */
  private final ByteBudget states;

  /** Beyond this, not counting states, a shard's newest takes the place of its oldest. */
  private final long mostBytes;

  ShownStates(ByteBudget states, long hostMemoryBytes) {
    this.mostBytes = Math.max(LEAST_ROOM_BYTES, hostMemoryBytes / MEMORY_PARTS);
    this.states = states;
  }

  @Nullable ShownState of(ActorId actor) {
    return !byShard.isEmpty()
            && byShard.get(actor.shard()) instanceof SequencedMap<ActorId, ShownState> it
        ? it.get(actor)
        : null;
  }

  List<ShownState> ofShard(int shard) {
    return byShard.get(shard) instanceof SequencedMap<ActorId, ShownState> it
        ? List.copyOf(it.values())
        : List.of();
  }

  void keep(ShownState shown) {
    if (of(shown.actor()) instanceof ShownState known
        && (shown.state() == null ? !isLater(shown, known) : isLater(known, shown))) {
      return;
    }
    saved(shown);
    SequencedMap<ActorId, ShownState> ofShard =
        byShard.computeIfAbsent(shown.actor().shard(), _ -> new LinkedHashMap<>(2));
    ofShard.put(shown.actor(), shown);
    bytes += weightOf(shown);
    states.take(shown.stateBytes());
    if (shown.stateBytes() > 0) {
      withState.add(shown.actor());
    }
    if (bytes > mostBytes && ofShard.size() > 1) {
      saved(ofShard.firstEntry().getValue());
    }
    while (states.exceeded()) {
      ShownState oldest = Objects.requireNonNull(of(withState.removeFirst()));
      byShard.get(oldest.actor().shard()).put(oldest.actor(), oldest.withoutState());
      states.take(-oldest.stateBytes());
    }
  }

  /** Forgets this state, or an earlier one. */
  void saved(ShownState saved) {
    int shard = saved.actor().shard();
    if (of(saved.actor()) instanceof ShownState known && !isLater(known, saved)) {
      bytes -= weightOf(known);
      states.take(-known.stateBytes());
      withState.remove(known.actor());
      byShard.get(shard).remove(saved.actor());
      if (byShard.get(shard).isEmpty()) {
        byShard.remove(shard);
      }
    }
  }

  private static boolean isLater(ShownState one, ShownState other) {
    return one.acceptedLosses() == other.acceptedLosses()
        ? one.isBeyond(other.sequencer().era(), other.version())
        : one.acceptedLosses() > other.acceptedLosses();
  }

  private static long weightOf(ShownState shown) {
    return (long) ENTRY_BYTES + shown.actor().bytes().length;
  }
}
