package dev.tern.server.rehearsal;

import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Names;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Sizes;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An actor with no fields, and one method of each kind that does nothing. A generated type would be
 * found, and hosted, by every node.
 */
record BlankType(Instances instances) implements ActorType<Object> {
  private record BlankMethod(ActorType<?> type, String name, int id, Kind kind)
      implements ActorMethod {}

  @Override
  public String name() {
    return instances.name();
  }

  @Override
  public int id() {
    return Names.hash(name());
  }

  @Override
  public List<? extends ActorMethod> methods() {
    return Stream.of(ActorMethod.Kind.values())
        .map(it -> new BlankMethod(this, it.name(), Names.hash(it.name()), it))
        .toList();
  }

  @Override
  public @Nullable ActorMethod method(int id) {
    return methods().stream().filter(it -> it.id() == id).findFirst().orElse(null);
  }

  @Override
  public Shape.Struct state() {
    return new Shape.Struct(name(), List::of);
  }

  @Override
  public Object create() {
    return new Object();
  }

  @Override
  public void writeState(Object actor, Output out) {
    Sizes.write(0, out);
  }

  @Override
  public Object readState(Input in) {
    in.skip(in.remaining());
    return create();
  }

  @Override
  public boolean isAsLoaded(Object actor) {
    return true;
  }

  @Override
  public void invoke(Object actor, int methodId, Input arguments, Context context, Output result) {}

  @Override
  public CompletableFuture<byte[]> start(int methodId, Input arguments, TaskContext context) {
    return CompletableFuture.completedFuture(new byte[0]);
  }
}
