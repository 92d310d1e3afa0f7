package dev.tern.testkit.upgrade;

import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.TaskContext;
import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.codec.Names;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.schema.Catalog;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One of the {@link Vaults} under the name that all share, which the compiler would not allow. */
record VaultType<A>(ActorType<A> compiled, Instances instances) implements ActorType<A> {
  private record VaultUpdate(ActorType<?> type, String name, int id, Kind kind)
      implements ActorMethod {}

  /** A build that has this class as an actor of each kind. */
  static Catalog buildOf(ActorType<?> compiled) {
    return new Catalog(
        List.of(
            new VaultType<>(compiled, Instances.SINGLE),
            new VaultType<>(compiled, Instances.MULTI)));
  }

  Request request(String key, String update) {
    ActorMethod method = Objects.requireNonNull(method(Names.hash(update)));
    return new Request(method, key, new byte[0], View.TENTATIVE, null, Request.ANY_VERSION, false);
  }

  @Override
  public String name() {
    return instances == Instances.SINGLE ? "SingleVault" : "MultiVault";
  }

  @Override
  public int id() {
    return Names.hash(name());
  }

  @Override
  public List<ActorMethod> methods() {
    return compiled.methods().stream().map(this::adopt).toList();
  }

  @Override
  public @Nullable ActorMethod method(int id) {
    return compiled.method(id) instanceof ActorMethod it ? adopt(it) : null;
  }

  private ActorMethod adopt(ActorMethod it) {
    return new VaultUpdate(this, it.name(), it.id(), it.kind());
  }

  @Override
  public Shape.Struct state() {
    return compiled.state();
  }

  @Override
  public A create() {
    return compiled.create();
  }

  @Override
  public void writeState(A actor, Output out) {
    compiled.writeState(actor, out);
  }

  @Override
  public A readState(Input in) {
    return compiled.readState(in);
  }

  @Override
  public void invoke(A actor, int methodId, Input arguments, Context context, Output result) {
    compiled.invoke(actor, methodId, arguments, context, result);
  }

  @Override
  public void checkArguments(int methodId, Input arguments, Context context) {
    compiled.checkArguments(methodId, arguments, context);
  }

  @Override
  public CompletableFuture<byte[]> start(int methodId, Input arguments, TaskContext context) {
    return compiled.start(methodId, arguments, context);
  }
}
