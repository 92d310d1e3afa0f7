package dev.tern.lanternfall;

import dev.tern.api.Forbidden;
import dev.tern.api.Identity;
import dev.tern.api.Interceptor;
import dev.tern.api.Intercepts;
import dev.tern.api.Invocation;

/**
 * Keeps a player from acting in another's name. Guilds, lobbies and matches are shared, so a rule
 * on their keys cannot do that: who acts is the argument called {@code player}.
 */
@Intercepts
public final class OwnNameOnly implements Interceptor {
  @Override
  public void intercept(Invocation call) {
    Identity caller = call.caller();
    if (caller.isAnonymous() || caller.hasRole("service") || caller.hasRole("admin")) {
      return;
    }
    Object player = call.arguments().getOrDefault("player", caller.subject());
    if (!caller.subject().equals(player)) {
      throw new Forbidden(caller.subject() + " cannot act for " + player);
    }
  }
}
