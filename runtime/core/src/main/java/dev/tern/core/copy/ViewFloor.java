package dev.tern.core.copy;

import dev.tern.api.spi.Answer;
import dev.tern.core.ActorId;
import dev.tern.core.directory.Location;
import dev.tern.core.mirror.ShownState;
import dev.tern.core.shard.Shard;
import org.jspecify.annotations.Nullable;

/**
 * The least that a copy may show, where the region has shown more than its store holds. Callers see
 * such a state only once a neighbour knows of it, and every later owner asks the neighbours.
 */
final class ViewFloor {
  static final Answer NOT_REACHED =
      new Answer.Refused(
          Answer.Cause.REGION_UNREACHABLE,
          "this region has shown a later state than its copy now has, and has yet to hear from the sequencer; try again");

  private final Shard shard;
  private final ActorId id;
  private final Runnable resume;
  private long lastKeyVersion;
  private long offers;
  private long answeredOffers;

  /** {@code resume} runs when calls need no longer {@linkplain #awaitsNeighbour wait}. */
  ViewFloor(Shard shard, ActorId id, Runnable resume) {
    this.shard = shard;
    this.id = id;
    this.resume = resume;
  }

  /** The state that was last shown unsaved, if the store is not known to have it. */
  static @Nullable ShownState of(Shard shard, ActorId id) {
    return shard.host().mirror().shown(id) instanceof ShownState it
            && it.acceptedLosses() == shard.acceptedLosses()
        ? it
        : null;
  }

  /** That state, if to show this version would take some of it back. */
  @Nullable ShownState above(Location sequencer, long version) {
    return of(shard, id) instanceof ShownState it && it.isBeyond(sequencer.era(), version)
        ? it
        : null;
  }

  /** Says that the states from this version on rest on a key which the store may lack. */
  void noteKeyAt(long version) {
    lastKeyVersion = Math.max(lastKeyVersion, version);
  }

  /** Call this before a state that the store may lack can be seen. */
  void raise(Location sequencer, long version, long position, byte[] state) {
    long offer = ++offers;
    ShownState shown =
        new ShownState(
            id,
            shard.epoch(),
            sequencer,
            version,
            position,
            Math.min(lastKeyVersion, version),
            state);
    shard.host().mirror().offer(shown, _ -> shard.run(() -> endWait(offer)));
  }

  boolean awaitsNeighbour() {
    return answeredOffers < offers;
  }

  /** Says that the store has this version. */
  void saved(Location sequencer, long version) {
    if (of(shard, id) instanceof ShownState it && !it.isBeyond(sequencer.era(), version)) {
      shard.host().mirror().saved(it);
    }
  }

  private void endWait(long offer) {
    if (offer > answeredOffers) {
      answeredOffers = offer;
      resume.run();
    }
  }
}
