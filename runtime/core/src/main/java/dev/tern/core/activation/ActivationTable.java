package dev.tern.core.activation;

import dev.tern.core.ActorId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard's activations of one role, by actor. There are seldom more than two, and those need no
 * hash table, whose lines would each be a cache miss.
 */
final class ActivationTable<A extends Activation> {
  private @Nullable A first;
  private @Nullable A second;
  private int firstHash;
  private int secondHash;
  private int otherCount;
  private final Map<ActorId, A> others = new HashMap<>();

  @Nullable A get(ActorId actor) {
    if (first != null && firstHash == actor.hashCode() && first.id.equals(actor)) {
      return first;
    }
    if (second != null && secondHash == actor.hashCode() && second.id.equals(actor)) {
      return second;
    }
    return otherCount == 0 ? null : others.get(actor);
  }

  boolean containsKey(ActorId actor) {
    return get(actor) != null;
  }

  /** The actor must have none yet. */
  void put(ActorId actor, A activation) {
    if (first == null) {
      first = activation;
      firstHash = actor.hashCode();
    } else if (second == null) {
      second = activation;
      secondHash = actor.hashCode();
    } else {
      others.put(actor, activation);
      otherCount = others.size();
    }
  }

  @Nullable A remove(ActorId actor) {
    A removed = get(actor);
    if (removed == null) {
      return null;
    } else if (removed == first) {
      first = null;
    } else if (removed == second) {
      second = null;
    } else {
      others.remove(actor);
      otherCount = others.size();
    }
    return removed;
  }

  /** A copy. */
  List<A> values() {
    List<A> all = new ArrayList<>(otherCount == 0 ? List.of() : others.values());
    if (first != null) {
      all.add(first);
    }
    if (second != null) {
      all.add(second);
    }
    return all;
  }

  void clear() {
    first = null;
    second = null;
    others.clear();
    otherCount = 0;
  }
}
