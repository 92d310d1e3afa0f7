package dev.tern.core.access;

import dev.tern.api.Presence;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorMethod.Parameter;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.call.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Lets a player be present only under his own name. See {@link Presence#subject}. */
final class OwnPresence {
  private OwnPresence() {}

  /** Why the caller may not watch with these arguments, or null if he may. */
  static Answer.@Nullable Invalid objection(InterceptedCall watch) {
    ActorMethod query = watch.target();
    if (!(query.type().presenceOf(query.id()) instanceof ActorType.PresenceHooks hooks)
        || hooks.subject().equals(Presence.UNCHECKED)
        || query.parameters().isEmpty()
        || watch.caller().isAnonymous()
        || Role.SERVICE.isHeldBy(watch.caller())) {
      return null;
    }
    List<String> path =
        hooks.subject().isEmpty()
            ? defaultPath(query.parameters())
            : List.of(hooks.subject().split("\\.", -1));
    try {
      Object named = watch.arguments();
      for (String step : path) {
        named = named instanceof Map<?, ?> fields ? fields.get(step) : null;
      }
      return named != null && named.toString().equals(watch.caller().subject())
          ? null
          : new Answer.Invalid(
              Answer.Flaw.FORBIDDEN,
              "%s must give his own subject as %s to watch %s.%s; if that is not the player's name, set the subject of its @Presence"
                  .formatted(watch.caller(), String.join(".", path), watch.actor(), query.name()));
    } catch (Malformed e) {
      return AccessPolicy.unfitArguments(e);
    }
  }

  private static List<String> defaultPath(List<Parameter> parameters) {
    List<String> path = new ArrayList<>();
    // A record may hold itself.
    for (List<Parameter> among = parameters; !among.isEmpty() && path.size() < 8; ) {
      Parameter chosen =
          among.stream()
              .filter(it -> it.name().equals("player"))
              .findAny()
              .orElse(among.getFirst());
      path.add(chosen.name());
      among =
          chosen.shape().bare() instanceof Shape.Struct struct
              ? struct.fields().get().stream()
                  .map(it -> new Parameter(it.name(), it.shape()))
                  .toList()
              : List.of();
    }
    return path;
  }
}
