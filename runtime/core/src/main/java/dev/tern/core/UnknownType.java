package dev.tern.core;

import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Shape;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stands for a type that this build lacks, so that its actors can see their trades through, and be
 * handed over as the bytes that are stored. Nothing may run on them.
 */
public record UnknownType(int id) implements ActorType<Object> {
  @Override
  public String name() {
    return "%08x".formatted(id);
  }

  /** The home of a multi-instance actor finds its sequencer in the stored header. */
  @Override
  public Instances instances() {
    return Instances.SINGLE;
  }

  @Override
  public List<ActorMethod> methods() {
    return List.of();
  }

  @Override
  public @Nullable ActorMethod method(int method) {
    return null;
  }

  @Override
  public Shape.Struct state() {
    throw noCode();
  }

  @Override
  public Object create() {
    throw noCode();
  }

  @Override
  public void writeState(Object actor, Output out) {
    throw noCode();
  }

  @Override
  public Object readState(Input in) {
    throw noCode();
  }

  @Override
  public void invoke(Object actor, int methodId, Input arguments, Context context, Output result) {
    throw noCode();
  }

  @Override
  public CompletableFuture<byte[]> start(int methodId, Input arguments, TaskContext context) {
    throw noCode();
  }

  private static Check.Failed noCode() {
    return Check.failed(
        "an actor was run by a build that lacks its type", new UnsupportedOperationException());
  }
}
