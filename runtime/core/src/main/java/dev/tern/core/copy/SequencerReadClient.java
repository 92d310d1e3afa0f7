package dev.tern.core.copy;

import dev.tern.core.ActorId;
import dev.tern.core.link.ShardMessage.AboutActor;
import dev.tern.core.link.ShardMessage.Glance;
import dev.tern.core.shard.Shard;

/** Reaches a sequencer, wherever it is, without the region's own store. */
final class SequencerReadClient {
  private SequencerReadClient() {}

  static void sendToAll(Shard shard, ActorId actor, long version) {
    long nowMs = shard.host().loop().millis();
    sendToAll(shard, new Glance(actor, shard.nextTicket(), version, shard.epoch(), nowMs));
  }

  static void sendToAll(Shard shard, AboutActor question) {
    shard.send(shard.host().cluster().region(), question);
    shard.host().links().others().stream()
        .filter(region -> shard.reaches(region.id()))
        .forEach(region -> shard.send(region.id(), question));
  }
}
