package dev.tern.store.raft.identity;

/** How far the founding of a region's store has come. */
public sealed interface FoundingProgress {
  /** The store exists, by this command or an earlier one. */
  record Founded(StoreIdentity store) implements FoundingProgress {}

  /** Ask again. Nothing is founded unless somebody does. */
  record Waiting(String reason) implements FoundingProgress {}

  /** Asking again will not help until an operator has done what the reason says. */
  record Refused(String reason) implements FoundingProgress {}
}
