package dev.tern.core.access;

import dev.tern.api.Identity;
import dev.tern.api.spi.ActorMethod;
import java.util.HashSet;
import java.util.Set;

/**
 * Lets some callers call some methods. Rules only ever allow.
 *
 * @param role that the caller must have, or {@link #ANY}
 * @param actor the name of a type, or {@link #ANY}
 * @param methods names, or {@link #ANY}, or {@link #QUERIES}, and perhaps {@link #MOVE}
 */
public record AccessRule(String role, String actor, KeyPattern key, Set<String> methods) {
  public static final String ANY = "*";
  public static final String QUERIES = "@queries";

  /** The right to move the actor to the caller's region. {@link #ANY} does not include it. */
  public static final String MOVE = "@move";

  boolean allows(Identity caller, ActorMethod method, String actorKey) {
    return covers(method) && reaches(caller, method, actorKey);
  }

  boolean allowsMove(Identity caller, ActorMethod method, String actorKey) {
    return methods.contains(MOVE) && reaches(caller, method, actorKey);
  }

  /** Whether it lets the caller do more than query this actor, in this build or another. */
  boolean mayHaveAllowed(Identity caller, ActorMethod absent, String actorKey) {
    Set<String> others = new HashSet<>(methods);
    others.removeAll(Set.of(QUERIES, MOVE));
    absent.type().methods().stream()
        .filter(it -> it.kind() != ActorMethod.Kind.UPDATE || it.isInternal())
        .forEach(it -> others.remove(it.name()));
    return !others.isEmpty() && reaches(caller, absent, actorKey);
  }

  private boolean reaches(Identity caller, ActorMethod method, String actorKey) {
    return (role.equals(ANY) || caller.hasRole(role))
        && (actor.equals(ANY) || actor.equals(method.type().name()))
        && key.matches(actorKey, caller);
  }

  /** No rule judges the actors that a task calls or trades with, so a task must be named. */
  private boolean covers(ActorMethod method) {
    return methods.contains(method.name())
        || (method.kind() != ActorMethod.Kind.TASK && methods.contains(ANY))
        || (method.kind() == ActorMethod.Kind.QUERY && methods.contains(QUERIES));
  }
}
