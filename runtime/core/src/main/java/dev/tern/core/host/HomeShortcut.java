package dev.tern.core.host;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorType;
import dev.tern.core.activation.Activations;
import dev.tern.core.copy.Copy;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.link.ShardMessage.Push;
import dev.tern.core.link.ShardMessage.Submit;
import dev.tern.core.ownership.Ownership;
import dev.tern.core.ownership.OwnershipRecord;
import dev.tern.core.schema.Catalog;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.shard.Shard;

/**
 * The way between a sequencer and its own region's copy. They write to one shard, whose batches are
 * atomic and confirmed in order. So neither need wait for the other's commit, and an update is
 * ordered, saved and given its verdict in the one batch that would have journaled it.
 *
 * <p>Either may decline, and is then sent the message as any other region's would be.
 */
record HomeShortcut(Shard shard, Catalog catalog, Ownership ownership, Activations<Copy> copies) {
  boolean take(ShardMessage.AboutActor message) {
    if (!(catalog.type(message.actor().type()) instanceof ActorType<?> type)
        || type.instances() != Instances.MULTI
        || !shard.witnesses().trusted()
        || shard.host().cluster().topology().lost(shard.host().cluster().region())
        || shard.storeTrouble() != null) {
      return false;
    }
    boolean[] taken = {false};
    if (message instanceof Submit submit && ownership.homes().atHand(submit.actor())) {
      OwnershipRecord home = ownership.homes().activate(type, submit.actor());
      home.submit(
          () -> taken[0] = home.sequencer() instanceof Sequencer it && it.takeAtOnce(submit));
    } else if (message instanceof Push push && copies.atHand(push.actor())) {
      Copy copy = copies.activate(type, push.actor());
      copy.submit(() -> taken[0] = copy.takeAtOnce(push));
    }
    return taken[0];
  }
}
