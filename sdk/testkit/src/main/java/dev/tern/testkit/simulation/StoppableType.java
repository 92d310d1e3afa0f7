package dev.tern.testkit.simulation;

import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.TaskContext;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.RunStopped;
import dev.tern.api.spi.codec.Shape;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An actor type whose runs may be stopped, as a server stops one that would hold up its loop. */
final class StoppableType<A> implements ActorType<A> {
  /** Says which runs to stop. A method is stopped at its very end, when it has done its harm. */
  interface Judge {
    boolean stopsMethod(String name, Input arguments);

    /** Whether the run that has just been stopped had less than its full time. */
    default boolean cutItShort() {
      return false;
    }

    boolean stopsDecoding();

    boolean stopsSaving();
  }

  private record Method(ActorType<?> type, String name, int id, Kind kind, int resultMark)
      implements ActorMethod {}

  private final ActorType<A> plain;
  private final Judge judge;
  private final Map<Integer, ActorMethod> methods = new LinkedHashMap<>();

  StoppableType(ActorType<A> plain, Judge judge) {
    this.plain = plain;
    this.judge = judge;
    for (ActorMethod it : plain.methods()) {
      methods.put(it.id(), new Method(this, it.name(), it.id(), it.kind(), it.resultMark()));
    }
  }

  @Override
  public String name() {
    return plain.name();
  }

  @Override
  public int id() {
    return plain.id();
  }

  @Override
  public Instances instances() {
    return plain.instances();
  }

  @Override
  public List<ActorMethod> methods() {
    return List.copyOf(methods.values());
  }

  @Override
  public @Nullable ActorMethod method(int id) {
    return methods.get(id);
  }

  @Override
  public Shape.Struct state() {
    return plain.state();
  }

  @Override
  public boolean hasEffects() {
    return plain.hasEffects();
  }

  @Override
  public long expiryMs() {
    return plain.expiryMs();
  }

  @Override
  public void onCreate(A actor, UpdateContext context) {
    plain.onCreate(actor, context);
  }

  @Override
  public void onDelete(A actor, UpdateContext context) {
    plain.onDelete(actor, context);
  }

  @Override
  public A create() {
    return plain.create();
  }

  @Override
  public void writeState(A actor, Output out) {
    stopIf(judge.stopsSaving());
    plain.writeState(actor, out);
  }

  @Override
  public A readState(Input in) {
    stopIf(judge.stopsDecoding());
    return plain.readState(in);
  }

  @Override
  public boolean alwaysReadsBack() {
    return plain.alwaysReadsBack();
  }

  @Override
  public boolean isTimeless(int methodId) {
    return plain.isTimeless(methodId);
  }

  @Override
  public boolean onlyReads(int methodId) {
    return plain.onlyReads(methodId);
  }

  @Override
  public void invoke(A actor, int methodId, Input arguments, Context context, Output result) {
    boolean stopped = stops(methodId, arguments);
    try {
      plain.invoke(actor, methodId, arguments, context, result);
    } catch (RuntimeException e) {
      stopIf(stopped);
      throw e;
    }
    stopIf(stopped);
  }

  @Override
  public void checkArguments(int methodId, Input arguments, Context context) {
    plain.checkArguments(methodId, arguments, context);
  }

  @Override
  public CompletableFuture<byte[]> start(int methodId, Input arguments, TaskContext context) {
    stopIf(stops(methodId, arguments));
    return plain.start(methodId, arguments, context);
  }

  private boolean stops(int methodId, Input arguments) {
    return method(methodId) instanceof ActorMethod method
        && judge.stopsMethod(
            method.name(),
            new Input(arguments.array(), arguments.position(), arguments.remaining()));
  }

  private void stopIf(boolean stopped) {
    if (stopped) {
      throw new RunStopped(RunStopped.Kind.SPINNING, judge.cutItShort());
    }
  }
}
