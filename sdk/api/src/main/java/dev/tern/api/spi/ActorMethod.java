package dev.tern.api.spi;

import dev.tern.api.Instances;
import dev.tern.api.spi.codec.Shape;
import java.util.List;

/** One callable method of an actor type. */
public interface ActorMethod {
  /** What a method may do. */
  enum Kind {
    UPDATE,
    QUERY,
    TASK
  }

  /** One argument that a caller supplies. A context is not one. */
  record Parameter(String name, Shape shape, boolean added) {
    public Parameter(String name, Shape shape) {
      this(name, shape, false);
    }

    /** Whether the arguments hold its value, which is then next. See {@link AddedArguments}. */
    public boolean isNextIn(Input arguments) {
      return !added || AddedArguments.follows(arguments);
    }
  }

  ActorType<?> type();

  String name();

  /** The name that it was first deployed under. */
  default String storedName() {
    return name();
  }

  /**
   * A hash of the stored name, unique within the type, that stands for the method on wire and disk.
   */
  int id();

  Kind kind();

  /** Whether it is an update that a copy takes, ahead of the actor's owner. */
  default boolean mayBeTentative() {
    return kind() == Kind.UPDATE && type().instances() == Instances.MULTI;
  }

  /** What the argument bytes hold, one value after another. */
  default List<Parameter> parameters() {
    return List.of();
  }

  /** What the result bytes hold. */
  default Shape result() {
    return Shape.Primitive.VOID;
  }

  /** The {@linkplain Shape#mark mark} of its result, whose bytes do not say what type it has. */
  default int resultMark() {
    return result() == Shape.Primitive.VOID ? 0 : result().mark();
  }

  /** Whether it is answered only once another region holds what the answer rests on. */
  default boolean survivesRegion() {
    return type().survivesRegion(id());
  }

  /** Whether no client may call it. */
  default boolean isInternal() {
    return id() == TradePart.METHOD || type().isInternal(id());
  }
}
