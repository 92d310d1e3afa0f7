package dev.tern.api.spi;

import dev.tern.api.Context;
import dev.tern.api.Dropped;
import dev.tern.api.Instances;
import dev.tern.api.Services;
import dev.tern.api.TaskContext;
import dev.tern.api.UpdateContext;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.CollectionCheck;
import dev.tern.api.spi.codec.Names;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Structs;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The generated description of an actor class, found through {@link java.util.ServiceLoader}.
 *
 * @param <A> the actor class
 */
public interface ActorType<A> {
  String name();

  /** The name that it was first deployed under. */
  default String storedName() {
    return name();
  }

  /** A hash of the stored name that stands for the type on wire and disk. */
  int id();

  Instances instances();

  List<? extends ActorMethod> methods();

  @Nullable ActorMethod method(int id);

  /** The fields that are stored, and what the class has {@linkplain Dropped dropped}. */
  Shape.Struct state();

  /** Whether the id is that of an update which was given up, and so will not come back. */
  default boolean hasDropped(int methodId) {
    return state().dropped().stream()
        .anyMatch(
            name ->
                name.equals(Dropped.EVERYTHING)
                    || (name.endsWith("()")
                        && Names.hash(name.substring(0, name.length() - 2)) == methodId));
  }

  /** Whether an update may send, remind or delete, or the type expires. */
  default boolean hasEffects() {
    return false;
  }

  /** Whether this very update may send, remind or delete, itself or by creating the actor. */
  default boolean hasEffects(int methodId) {
    return hasEffects();
  }

  /** Whether an actor may have a reminder: its own, or one that ends a presence or wakes a task. */
  default boolean mayHaveReminders() {
    return hasEffects()
        || hasPresence()
        || methods().stream().anyMatch(it -> it.kind() == ActorMethod.Kind.TASK);
  }

  /** For how long an actor lives on without an update, or 0 for ever. */
  default long expiryMs() {
    return 0;
  }

  /**
   * This type, with what its constructor takes.
   *
   * @throws IllegalArgumentException if a service is missing
   */
  default ActorType<A> with(Services services) {
    return this;
  }

  /** Runs the actor's {@link dev.tern.api.OnCreate} method, if it has one. */
  default void onCreate(A actor, UpdateContext context) {}

  /** Runs the actor's {@link dev.tern.api.OnDelete} method, if it has one. */
  default void onDelete(A actor, UpdateContext context) {}

  /** An actor at version 0. */
  A create();

  void writeState(A actor, Output out);

  /**
   * Reads to the end of the input. Unknown fields are left with the input. Missing ones get its
   * {@linkplain Input#addedValues added values}, or else keep their initial ones.
   */
  A readState(Input in);

  /**
   * Reads an object of the actor's class, or of one within it, and writes it as state is written.
   */
  default void rewrite(Shape.Struct stored, Input in, Output out) {
    Codec<?> codec = Objects.requireNonNull(stored.codec());
    if (codec.equals(state().codec())) {
      writeState(readState(in), out);
    } else {
      Structs.rewrite(codec, in, out);
    }
  }

  /** Whether the actor passes a {@link CollectionCheck}, which may run the code of its keys. */
  @SuppressWarnings("unchecked") // The codec of the state is that of the type's actors.
  default boolean isAsLoaded(A actor) {
    return CollectionCheck.passes((Codec<A>) Objects.requireNonNull(state().codec()), actor);
  }

  /**
   * Whether the compiler proved that {@link #readState} takes all that {@link #writeState} gives,
   * and changes none of it.
   */
  default boolean alwaysReadsBack() {
    return false;
  }

  /** Whether the compiler proved that a query changes nothing that is stored. */
  default boolean onlyReads(int methodId) {
    return false;
  }

  /** Whether the compiler proved that a query's result depends only on the state and arguments. */
  default boolean isTimeless(int methodId) {
    return false;
  }

  /**
   * Whether this thread's last {@link #invoke} is known to have changed no object. Only a node can
   * tell.
   */
  default boolean lastRunWroteNothing() {
    return false;
  }

  /**
   * Runs an update or a query.
   *
   * @throws Malformed if the arguments do not fit the method, which has then not run
   */
  void invoke(A actor, int methodId, Input arguments, Context context, Output result);

  /**
   * Decodes an update's arguments as {@link #invoke} would, and runs nothing else.
   *
   * @throws Malformed if they do not fit the method
   */
  default void checkArguments(int methodId, Input arguments, Context context) {}

  /**
   * Starts a task, and returns its encoded result.
   *
   * @throws Malformed if the arguments do not fit the method, which has then not run
   */
  CompletableFuture<byte[]> start(int methodId, Input arguments, TaskContext context);

  /** Whether the method is marked {@link dev.tern.api.Internal}. */
  default boolean isInternal(int methodId) {
    return false;
  }

  /** Whether every method is marked {@link dev.tern.api.Survives}, as by a mark on the class. */
  default boolean survivesRegionAsAWhole() {
    return !methods().isEmpty() && methods().stream().allMatch(ActorMethod::survivesRegion);
  }

  /** Whether the method, or the class, is marked {@link dev.tern.api.Survives}. */
  default boolean survivesRegion(int methodId) {
    return false;
  }

  /** What a query's {@link dev.tern.api.Presence} says. */
  record PresenceHooks(int joinedId, int leftId, String subject) {
    public PresenceHooks(int joinedId, int leftId) {
      this(joinedId, leftId, "");
    }
  }

  default boolean hasPresence() {
    return methods().stream().anyMatch(it -> presenceOf(it.id()) != null);
  }

  /** Null unless the query is marked {@link dev.tern.api.Presence}. */
  default @Nullable PresenceHooks presenceOf(int queryId) {
    return null;
  }
}
