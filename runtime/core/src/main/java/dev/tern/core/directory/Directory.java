package dev.tern.core.directory;

import dev.tern.core.ActorId;
import dev.tern.core.port.Result;
import java.util.function.Consumer;

/**
 * The store replicated across regions, as one loop sees it. Every callback runs exactly once, in
 * bounded time. The adapter packs the requests of a short while into one message.
 */
public interface Directory {
  /** Linearizable put-if-absent of generation 1. Answers with the entry that then stands. */
  void claim(ActorId actor, int region, Consumer<Result<Location>> done);

  /** A hint from the nearest replica that answers; {@link Location#UNKNOWN} if it has none. */
  void lookUp(ActorId actor, Consumer<Result<Location>> done);

  /** Notes a move, unless a later one is noted. Best effort: pointers cover for a lost note. */
  void follow(ActorId actor, Location location);

  /** A committed topology, perhaps not the latest, from the nearest replica that answers. */
  void topology(Consumer<Result<Topology>> done);

  /**
   * Installs {@code next} if it {@linkplain Topology#follows follows} the latest. Answers with the
   * one that stands.
   */
  void propose(Topology next, Consumer<Result<Topology>> done);
}
