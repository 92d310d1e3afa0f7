package dev.tern.testkit.wayward;

import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.TaskContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.codec.Shape;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** {@link Wayward}, as it would be built with either value in its annotation. */
public record Build(Instances instances) implements ActorType<Wayward> {
  private static final WaywardType TYPE = WaywardType.INSTANCE;

  private record Method(ActorType<?> type, String name, int id, Kind kind, int resultMark)
      implements ActorMethod {}

  /** The same call, as a client of this build makes it. */
  public Request rebuild(Request it) {
    return new Request(
        Objects.requireNonNull(method(it.method().id())),
        it.key(),
        it.arguments(),
        it.view(),
        it.idempotencyKey(),
        it.ifVersion(),
        it.moveHere());
  }

  @Override
  public String name() {
    return TYPE.name();
  }

  @Override
  public int id() {
    return TYPE.id();
  }

  @Override
  public List<ActorMethod> methods() {
    return TYPE.methods().stream()
        .<ActorMethod>map(it -> new Method(this, it.name(), it.id(), it.kind(), it.resultMark()))
        .toList();
  }

  @Override
  public @Nullable ActorMethod method(int id) {
    return methods().stream().filter(it -> it.id() == id).findAny().orElse(null);
  }

  @Override
  public Shape.Struct state() {
    return TYPE.state();
  }

  @Override
  public Wayward create() {
    return TYPE.create();
  }

  @Override
  public void writeState(Wayward actor, Output out) {
    TYPE.writeState(actor, out);
  }

  @Override
  public Wayward readState(Input in) {
    return TYPE.readState(in);
  }

  @Override
  public void invoke(Wayward actor, int methodId, Input arguments, Context context, Output result) {
    TYPE.invoke(actor, methodId, arguments, context, result);
  }

  @Override
  public CompletableFuture<byte[]> start(int methodId, Input arguments, TaskContext context) {
    return TYPE.start(methodId, arguments, context);
  }
}
