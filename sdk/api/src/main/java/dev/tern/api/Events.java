package dev.tern.api;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The end of an {@link EventLog}.
 *
 * @param last the number of the latest event, or 0 if there has been none
 * @param events those up to it, the oldest first
 * @param stamps one for each of them, after one for the event before, if the log has that. They
 *     tell a follower whether a number still means the same event.
 */
public record Events<E>(long last, List<E> events, List<Integer> stamps) {
  /** In place of a number: the latest event, and those just before it. */
  public static final long RECENT = -1;

  /** Without stamps, a follower notices only those restores that it is there to see. */
  public Events(long last, List<E> events) {
    this(last, events, List.of());
  }

  /** The stamps do not count. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Events<?> that && last == that.last && events.equals(that.events);
  }

  @Override
  public int hashCode() {
    return Objects.hash(last, events);
  }

  @Nullable Integer stampOf(long number) {
    long back = last - number;
    return stamps == null || back < 0 || back >= stamps.size()
        ? null
        : stamps.get(stamps.size() - 1 - (int) back);
  }

  /**
   * Gives a listener each event after a number, with its own number, once and in order. If the log
   * has dropped some, the numbers jump. It ends as invalid if a restore or a promotion takes back
   * an event that it has given. It runs on the client's thread, and must not block.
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
