package dev.tern.core.mirror;

import dev.tern.core.ActorId;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Of each actor, the latest {@link ShownState} that a host knows of, until it is saved. */
final class ShownStates {
  /** Beyond this, only their versions are kept. */
  private static final long MOST_STATE_BYTES = 8 << 20;

  /** Beyond this, a shard's newest takes the place of its oldest. */
  private static final long MOST_BYTES = 16 << 20;

  private static final int ENTRY_BYTES = 160;

  private final Int2ObjectOpenHashMap<SequencedMap<ActorId, ShownState>> byShard =
      new Int2ObjectOpenHashMap<>(0);
  private long bytes;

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
    if (of(shown.actor()) instanceof ShownState known && !isLater(shown, known)) {
      return;
    }
    saved(shown);
    ShownState kept = bytes > MOST_STATE_BYTES ? shown.withoutState() : shown;
    SequencedMap<ActorId, ShownState> ofShard =
        byShard.computeIfAbsent(shown.actor().shard(), _ -> new LinkedHashMap<>(2));
    ofShard.put(kept.actor(), kept);
    bytes += weightOf(kept);
    if (bytes > MOST_BYTES && ofShard.size() > 1) {
      bytes -= weightOf(ofShard.pollFirstEntry().getValue());
    }
  }

  /** Forgets this state, or an earlier one. */
  void saved(ShownState saved) {
    int shard = saved.actor().shard();
    if (of(saved.actor()) instanceof ShownState known && !isLater(known, saved)) {
      bytes -= weightOf(known);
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
    return (long) ENTRY_BYTES + shown.actor().bytes().length + shown.stateBytes();
  }
}
