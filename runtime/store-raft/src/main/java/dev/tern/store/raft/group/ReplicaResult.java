package dev.tern.store.raft.group;

import dev.tern.core.port.Address;
import org.jspecify.annotations.Nullable;

/** How a request to a replica ended. */
public sealed interface ReplicaResult {
  /**
   * It took effect.
   *
   * @param result what the machine returned for a proposal; empty for any other request
   */
  record Done(byte[] result) implements ReplicaResult {}

  /**
   * It did not take effect and never will: this replica does not lead, or is overloaded.
   *
   * @param leader whom to ask instead, if known
   */
  record Refused(String reason, @Nullable Address leader) implements ReplicaResult {}

  /** It may have taken effect, and may still. */
  record InDoubt(String reason, @Nullable Address leader) implements ReplicaResult {}
}
