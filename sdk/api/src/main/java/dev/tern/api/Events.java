package dev.tern.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;

/**
 * The end of an {@link EventLog}.
 *
 * @param last the number of the latest event, or 0 if there has been none
 * @param events those up to it, the oldest first
 */
public record Events<E>(long last, List<E> events) {
  /** In place of a number: the latest event, and those just before it. */
  public static final long RECENT = -1;

  /**
   * Gives a listener each event after a number, with its own number, once and in order. If the log
   * has dropped some, the numbers jump. It runs on the client's thread, and must not block.
   *
   * @param query one that returns {@link EventLog#after}, such as {@code room::chat}. That of a
   *     multi-instance actor must be in the confirmed view.
   * @param watching the same query, such as {@code room.watching()::chat}
   * @param after 0 for all that the log has, or {@link #RECENT}
   */
  public static <E> Watch follow(
      LongFunction<CompletableFuture<Events<E>>> query,
      BiFunction<Long, Consumer<Reading<Events<E>>>, Watch> watching,
      long after,
      ObjLongConsumer<E> listener) {
    return new EventFollower<>(query, after, listener).start(watching);
  }
}
