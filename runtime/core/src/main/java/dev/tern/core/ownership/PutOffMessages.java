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
import java.util.function.Function;

/**
 * What copies have asked of a shard's large sequencers while the host had no room for more of
 * those. The actors rest meanwhile, and are woken in turn. Any message that is not kept comes
 * again.
 */
final class PutOffMessages {
  private static final int ENTRY_BYTES = 200;

  private record Sender(ActorId actor, int region) {}

  private final Shard shard;
  private final Function<ActorId, OwnershipRecord> homes;
  private final BudgetShare held;
  private final Map<Sender, Consumer<OwnershipRecord>> waiting = new HashMap<>(0);

  PutOffMessages(Shard shard, Function<ActorId, OwnershipRecord> homes) {
    this.shard = shard;
    this.homes = homes;
    this.held = new BudgetShare(shard.host().budgets().putOff());
  }

  /** Runs the turn for a message now, or later, or never. */
  void receive(
      OwnershipRecord home, int region, ShardMessage message, Consumer<OwnershipRecord> turn) {
    if (!(home.sequencer() instanceof Sequencer sequencer
        && sequencer.lacksRoomFor(region, message))) {
      turn.accept(home);
      return;
    }
    Sender sender = new Sender(home.id(), region);
    int bytes =
        ENTRY_BYTES
            + sender.actor().keyBytes()
            + (message instanceof ShardMessage.Submit it ? it.batch().length : 0);
    if (!shard.host().budgets().putOff().exceeded() && waiting.putIfAbsent(sender, turn) == null) {
      held.take(bytes);
      shard
          .host()
          .sequencerWakes()
          .add(
              shard,
              wake -> {
                held.take(-bytes);
                giveTurn(sender, wake);
              });
    }
  }

  void discard() {
    held.end();
  }

  private void giveTurn(Sender sender, WakePacer.Wake wake) {

    Consumer<OwnershipRecord> turn = Objects.requireNonNull(waiting.remove(sender));
    OwnershipRecord home = homes.apply(sender.actor());
    home.submit(wake, () -> turn.accept(home));
  }
}
