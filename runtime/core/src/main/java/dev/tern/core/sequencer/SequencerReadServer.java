package dev.tern.core.sequencer;

import dev.tern.core.directory.Location;
import dev.tern.core.link.ShardMessage.Glance;
import dev.tern.core.link.ShardMessage.Glimpse;

/** Shows a sequencer's saved state to a region that cannot load its copy. */
public final class SequencerReadServer {
  private SequencerReadServer() {}

  public static Glimpse answer(
      Glance glance, int region, Sequencer sequencer, Location at, long version, byte[] state) {
    long position =
        sequencer.feed().followers().stream()
            .filter(it -> it.region == region)
            .mapToLong(it -> it.position)
            .findAny()
            .orElse(0);
    return new Glimpse(
        glance.actor(),
        at,
        version,
        position,
        version == glance.version() ? null : state,
        glance.epoch(),
        glance.sentMs(),
        sequencer.feed().keysFor(region));
  }
}
