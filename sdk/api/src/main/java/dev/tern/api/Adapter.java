package dev.tern.api;

/**
 * Lets Tern store and send a class that it cannot take apart, such as a library's, as a type that
 * it can. List it in the actor's {@link Adapters}. For a class that never changes, implement {@link
 * ValueAdapter}, which costs less.
 *
 * <p>One instance serves all threads. Its methods may depend only on their argument, which is never
 * null.
 *
 * @param <T> the class
 * @param <S> what stands for it in bytes, in JSON and in the schema: a record, class, array or
 *     collection
 */
public interface Adapter<T, S> {
  /** Must give equal contents in the same order, whatever the object has been through. */
  S toStored(T value);

  /** Makes a new object. Throw {@link Rejected} to tell a caller why its argument is not valid. */
  T fromStored(S stored);

  /**
   * Whether no code of yours could tell an object from one that was stored and loaded. It can if it
   * iterates over a hash table, whose order depends on its past. Unless this is true, an actor that
   * holds one is saved and loaded after each update.
   */
  default boolean behavesAsLoaded() {
    return false;
  }
}
