package dev.tern.core.ownership;

import dev.tern.core.ActorId;
import dev.tern.core.budget.BudgetShare;
import dev.tern.core.link.ShardMessage;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.WakePacer;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * What copies have sent to a shard's large or dormant sequencers while the host had no room for
 * more of those. They are woken in turn. Any message that is not kept comes again.
 */
final class PutOffMessages {
  private static final int ENTRY_BYTES = 200;

  private record Sender(ActorId actor, int region) {}

  private final Shard shard;
  private final Ownership ownership;
  private final BudgetShare held;
  private final Map<Sender, Consumer<OwnershipRecord>> waiting = new HashMap<>(0);

  PutOffMessages(Shard shard, Ownership ownership) {
    this.shard = shard;
    this.ownership = ownership;
    this.held = new BudgetShare(shard.host().budgets().putOff());
  }

  /** Runs the turn for a message now, or later, or never. */
  void receive(int region, ShardMessage.AboutActor message, Consumer<OwnershipRecord> turn) {
    // Once woken, a dormant one stays until its copies have answered, whatever it was woken for.
    if (shard.host().budgets().fullOfSequencers() && ownership.homes().isDormant(message.actor())) {
      keep(region, message, turn);
      return;
    }
    ownership.visitAny(
        message.actor(),
        home -> {
          if (home.sequencer() instanceof Sequencer it && it.lacksRoomFor(region, message)) {
            keep(region, message, turn);
          } else {
            turn.accept(home);
          }
        });
  }

  void discard() {
    held.end();
  }

  private void keep(int region, ShardMessage.AboutActor message, Consumer<OwnershipRecord> turn) {
    Sender sender = new Sender(message.actor(), region);
    if (!shard.host().budgets().putOff().exceeded() && waiting.putIfAbsent(sender, turn) == null) {
      int batchBytes = message instanceof ShardMessage.Submit it ? it.batch().length : 0;
      int bytes = ENTRY_BYTES + sender.actor().keyBytes() + batchBytes;
      held.take(bytes);
      shard.host().sequencerWakes().add(shard, wake -> giveTurn(sender, bytes, wake));
    }
  }

  private void giveTurn(Sender sender, int bytes, WakePacer.Wake wake) {
    held.take(-bytes);
    Consumer<OwnershipRecord> turn = Objects.requireNonNull(waiting.remove(sender));
    OwnershipRecord home = ownership.activate(sender.actor());
    home.submit(wake, () -> turn.accept(home));
  }
}
