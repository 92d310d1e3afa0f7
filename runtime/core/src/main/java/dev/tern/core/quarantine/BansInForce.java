package dev.tern.core.quarantine;

import dev.tern.core.ActorId;
import dev.tern.core.call.CallerNames;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The bans of one build, ready to be looked up. It never changes, so any thread may use it. */
final class BansInForce {
  static final BansInForce NONE = new BansInForce(0, List.of());

  private final long build;
  private final List<Ban> oldestFirst;
  private final Map<Ban, Ban> byUndated;
  private final Map<String, Ban> oldestByCaller;

  BansInForce(long build, List<Ban> ofAllBuilds) {
    this.build = build;
    this.oldestFirst =
        ofAllBuilds.stream()
            .filter(it -> it.build() == build)
            .sorted(Comparator.comparingLong(Ban::sinceMs).thenComparing(Ban::id))
            .toList();
    this.byUndated = oldestFirst.stream().collect(Collectors.toMap(Ban::undated, it -> it));
    this.oldestByCaller =
        oldestFirst.stream().collect(Collectors.toMap(Ban::caller, it -> it, (older, _) -> older));
  }

  List<Ban> oldestFirst() {
    return oldestFirst;
  }

  boolean isEmpty() {
    return oldestFirst.isEmpty();
  }

  boolean has(Ban ban) {
    return byUndated.containsKey(ban.undated());
  }

  /** One that names this very caller, of any method. */
  @Nullable Ban naming(String caller) {
    return oldestByCaller.get(caller);
  }

  boolean condemnsAnyOf(ActorId actor) {
    return (naming(CallerNames.ANYONE) != null || naming(CallerNames.ANYONE_FOR_NOW) != null)
        && oldestFirst.stream()
            .anyMatch(
                it ->
                    CallerNames.isAnyone(it.caller())
                        && it.type() == actor.type()
                        && actor.key().equals(it.key()));
  }

  /** The narrowest that takes in a run. */
  @Nullable Ban covering(String caller, ActorId actor, int method) {
    if (isEmpty()) {
      return null;
    }
    for (String who :
        List.of(
            caller, CallerNames.groupOf(caller), CallerNames.ANYONE, CallerNames.ANYONE_FOR_NOW)) {
      for (String key : new String[] {actor.key(), null}) {
        if (byUndated.get(new Ban(build, who, actor.type(), method, key, 0)) instanceof Ban ban) {
          return ban;
        }
      }
    }
    return null;
  }
}
