package dev.tern.core.ownership;

import dev.tern.core.ActorId;
import dev.tern.core.effects.ActorEffects;
import dev.tern.core.sequencer.Sequencer;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.WakePacer;
import dev.tern.core.trade.TradeParticipant.HoldStart;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** A shard's actors that rest for lack of memory, although their letters or trades wait. */
final class PutAwayActors {
  private record Held(int stateBytes, HoldStart start) {}

  private final Shard shard;
  private final Function<ActorId, OwnershipRecord> homes;
  private final Set<ActorId> awaitingTurn = new HashSet<>();

  /** Those of them that a trade held. */
  private final Map<ActorId, Held> held = new LinkedHashMap<>();

  PutAwayActors(Shard shard, Function<ActorId, OwnershipRecord> homes) {
    this.shard = shard;
    this.homes = homes;
  }

  /** Returns whether the actor is to rest now. It is then woken in its turn. */
  boolean take(OwnershipRecord home) {
    if (!(home.affairs() instanceof ActorEffects affairs)
        || (home.sequencer() instanceof Sequencer it && it.feed().unfinished())
        || !affairs.shouldWaitAtRest()) {
      return false;
    }
    ActorId actor = home.id();
    if (affairs.isHeld()) {
      held.put(actor, new Held(home.state().length, affairs.participant().holdStart()));
    }
    if (awaitingTurn.add(actor)) {
      shard.host().retries().add(shard, wake -> giveTurn(actor, wake));
    }
    return true;
  }

  /** Tells an actor that has just been woken how old its hold is. */
  void recallHold(OwnershipRecord home) {
    if (home.affairs() instanceof ActorEffects affairs
        && affairs.isHeld()
        && held.get(home.id()) instanceof Held it) {
      affairs.participant().recall(it.start);
    }
  }

  /** As {@link OwnershipRecord#listIfHeld}. */
  void listHeld() {
    held.forEach((actor, it) -> shard.meta().changeLogs().note(actor, it.stateBytes));
  }

  private void giveTurn(ActorId actor, WakePacer.Wake wake) {
    OwnershipRecord home = homes.apply(actor);
    home.submit(
        wake,
        () -> {
          awaitingTurn.remove(actor);
          boolean wasHeld = held.remove(actor) != null;
          if (home.affairs() instanceof ActorEffects affairs) {
            affairs.beginTurn(wasHeld);
          }
        });
  }
}
