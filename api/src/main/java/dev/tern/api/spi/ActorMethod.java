package dev.tern.api.spi;

/** One callable method of an actor type. */
public interface ActorMethod {
  /** What a method may do. */
  enum Kind {
    UPDATE,
    QUERY,
    TASK
  }

  ActorType<?> type();

  String name();

  /** A hash of the name, unique within the type, that stands for the method on wire and disk. */
  int id();

  Kind kind();

  /** Whether the compiler proved that the method throws {@code Rejected} only before any change. */
  boolean rejectsCleanly();
}
