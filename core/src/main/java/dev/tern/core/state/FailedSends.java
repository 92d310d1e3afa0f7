package dev.tern.core.state;

import dev.tern.core.state.Effect.Send;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What an actor's dead letters weigh, by the method that they were for. It comes off the room of an
 * update that sends more of the same, so one method that keeps failing leaves room for the others.
 */
public final class FailedSends {
  public static final FailedSends NONE = new FailedSends(Map.of());

  private record Target(int type, int method) {
    static Target of(Send letter) {
      return new Target(letter.to().type(), letter.method());
    }
  }

  private final Map<Target, Long> weights;

  private FailedSends(Map<Target, Long> weights) {
    this.weights = weights;
  }

  public static FailedSends of(Stream<Send> dead) {
    return new FailedSends(
        dead.collect(Collectors.groupingBy(Target::of, Collectors.summingLong(Send::weightBytes))));
  }

  /** The weight for the heaviest method that some effects name, as a letter or as a fallback. */
  long bytesLike(List<Effect> asked) {
    long most = 0;
    for (int i = 0; i < asked.size() && !weights.isEmpty(); i++) {
      for (Send link = letterOf(asked.get(i)); link != null; link = link.otherwise()) {
        most = Math.max(most, weights.getOrDefault(Target.of(link), 0L));
      }
    }
    return most;
  }

  private static @Nullable Send letterOf(Effect effect) {
    return switch (effect) {
      case Send it -> it;
      case Effect.Reminder it -> it.letter();
      case Effect.Timer it -> it.letter();
      default -> null;
    };
  }
}
