package dev.tern.core.cluster;

import java.util.Set;

/** What the process around a host remembers of its builds, and is told of the one it runs. */
public interface NodeBuild {
  /** For a process that remembers nothing. */
  NodeBuild UNREMEMBERED = new NodeBuild() {};

  /** Whether the node last served with the build of this mark, so that this is only a restart. */
  default boolean lastServed(long mark) {
    return false;
  }

  /** Tells two builds apart even if they store the same schema. */
  default long digest() {
    return 0;
  }

  /** The dropped names, as in {@code Player.gold}, that the operator has found no actor to hold. */
  default Set<String> countedDrops() {
    return Set.of();
  }

  /** Whether the operator says that this is the last build's source, compiled again. */
  default boolean typesUnchanged() {
    return false;
  }

  /** Whether the node has served no build since disk format 6, or an earlier one. */
  default boolean mayHaveOldTasks() {
    return false;
  }

  /** When the node was upgraded from disk format 3, or 0 if it never had that. */
  default long leftFormat3AtMs() {
    return 0;
  }

  default void admitted(long mark) {}

  /** The host will never serve, and the node should stop. */
  default void refused(String objection) {}
}
