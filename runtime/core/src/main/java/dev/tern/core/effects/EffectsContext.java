package dev.tern.core.effects;

import dev.tern.api.Tern;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.schema.Catalog;
import dev.tern.core.shard.Shard;
import dev.tern.core.state.Effect.Send;

/** What the {@link ActorEffects} of all the actors of one shard share. */
public record EffectsContext(
    Shard shard,
    Catalog catalog,
    Tern caller,
    ReminderIndex alarms,
    PresenceHolds holds,
    TaskStarter tasks,
    DeadLetterIndex deadLetters) {
  /** For a shard that this host has just opened. */
  public EffectsContext(
      Shard shard,
      Catalog catalog,
      Tern caller,
      ReminderIndex alarms,
      PresenceHolds holds,
      TaskStarter tasks) {
    this(shard, catalog, caller, alarms, holds, tasks, new DeadLetterIndex());
    shard.meta().noteExpiryTerms(catalog.types());
  }

  String describe(ActorId actor) {
    return catalog.type(actor.type()) instanceof ActorType<?> type
        ? type.name() + " '" + actor.key() + "'"
        : actor.toString();
  }

  String describe(Send letter) {
    return catalog.type(letter.to().type()) instanceof ActorType<?> type
            && type.method(letter.method()) instanceof ActorMethod method
        ? method.name() + " of " + describe(letter.to())
        : describe(letter.to());
  }
}
