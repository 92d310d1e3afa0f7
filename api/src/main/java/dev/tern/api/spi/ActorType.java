package dev.tern.api.spi;

import dev.tern.api.Context;
import dev.tern.api.Instances;
import dev.tern.api.TaskContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The generated description of an actor class, found through {@link java.util.ServiceLoader}.
 *
 * @param <A> the actor class
 */
public interface ActorType<A> {
  String name();

  /** A hash of the name that stands for the type on wire and disk. */
  int id();

  Instances instances();

  List<? extends ActorMethod> methods();

  @Nullable ActorMethod method(int id);

  /** An actor at version 0. */
  A create();

  void writeState(A actor, Output out);

  /**
   * Reads to the end of the input. Unknown fields are left with the input; missing ones keep their
   * defaults.
   */
  A readState(Input in);

  /**
   * Runs an update or a query.
   *
   * @throws Malformed if the arguments do not fit the method, which has then not run
   */
  void invoke(A actor, int methodId, Input arguments, Context context, Output result);

  /**
   * Starts a task, and returns its encoded result.
   *
   * @throws Malformed if the arguments do not fit the method, which has then not run
   */
  CompletableFuture<byte[]> start(int methodId, Input arguments, TaskContext context);
}
