package dev.tern.core;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;

/**
 * Stands for an update that a receipt names, and that this build has dropped or never had. Its
 * verdict needs no code, but its result cannot be read.
 */
public record AbsentUpdate(ActorType<?> type, int id) implements ActorMethod {
  @Override
  public String name() {
    return "(absent)";
  }

  @Override
  public Kind kind() {
    return Kind.UPDATE;
  }
}
