package dev.tern.core.port;

/** A loop's network as its process made it, on which every message bears a {@link CutNumber}. */
public interface NodeNetwork extends Network {
  /** The same for all loops of the process. */
  CutNumber cutNumber();
}
