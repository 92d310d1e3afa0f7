package dev.tern.core.directory;

import dev.tern.core.ActorId;
import dev.tern.core.port.Result;
import java.util.function.Consumer;

/**
 * The store replicated across regions, as one loop sees it. Every callback runs exactly once, in
 * bounded time. The adapter packs the requests of a short while into one message.
 */
public interface Directory {
  /**
   * Linearizable put-if-absent of generation 1. Answers with the entry that then stands. While the
   * name waits for the {@link DirectoryCheck}, nothing is put.
   */
  void claim(ActorId actor, int region, Consumer<Result<Claim>> done);

  /**
   * A linearizable read. It answers {@link Location#UNKNOWN} only if a claim by this region would
   * have won.
   */
  void peek(ActorId actor, int region, Consumer<Result<Claim>> done);

  /** A hint from the nearest replica that answers; {@link Location#UNKNOWN} if it has none. */
  void lookUp(ActorId actor, Consumer<Result<Location>> done);

  /**
   * Whether the nearest replica that answers {@linkplain DirectoryCheck#provesAbsent proves} that
   * no claim up to a position was for this name. It needs no majority.
   */
  void lacks(ActorId actor, ClaimPosition through, Consumer<Result<Boolean>> done);

  /** Notes a move, unless a later one is noted. Best effort: pointers cover for a lost note. */
  void follow(ActorId actor, Location location);

  /** A committed topology, perhaps not the latest, from the nearest replica that answers. */
  void topology(Consumer<Result<Topology>> done);

  /**
   * Installs {@code next} if it {@linkplain Topology#follows follows} the latest. Answers with the
   * one that stands. While the {@link DirectoryCheck} doubts that, it fails, unless {@code next} is
   * a loss or has the version that stands.
   */
  void propose(Topology next, Consumer<Result<Topology>> done);

  /** How the check stands, perhaps not by now, from the nearest replica that answers. */
  void check(Consumer<Result<DirectoryCheck>> done);

  /** Gives the check an answer, and is told where the log then is. */
  void answer(CheckAnswer answer, Consumer<Result<ClaimPosition>> done);
}
