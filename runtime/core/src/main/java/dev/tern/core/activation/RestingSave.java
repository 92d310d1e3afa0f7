package dev.tern.core.activation;

import dev.tern.api.spi.ActorType;
import dev.tern.core.ActorId;
import dev.tern.core.state.StoredState;
import org.jspecify.annotations.Nullable;

/**
 * A save of an actor that has no activation. Unless the shard is lost, exactly one of the two
 * methods is called.
 */
public abstract class RestingSave<A extends Activation> {
  final ActorType<?> type;
  final ActorId actor;
  final StoredState before;

  /** The shard's next older one that is unconfirmed. */
  @Nullable RestingSave<A> older;

  protected RestingSave(ActorType<?> type, ActorId actor, StoredState before) {
    this.type = type;
    this.actor = actor;
    this.before = before;
  }

  /** The store has it, and the actor is still at rest. */
  protected abstract void confirmed();

  /** The actor was woken first, as it was before the save. This is that activation's first turn. */
  protected abstract void repeatAt(A activation);
}
