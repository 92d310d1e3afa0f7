package dev.tern.bench.check;

/** What the checker must know of the actors before it hears anything. */
public interface CheckedActors {
  /** Actors are numbered from 0 up to this. */
  int count();

  boolean multiInstance(int actor);

  /** 1 for an actor that was loaded before the run, and otherwise 0. */
  long firstVersion(int actor);

  long firstChain(int actor);

  String name(int actor);
}
