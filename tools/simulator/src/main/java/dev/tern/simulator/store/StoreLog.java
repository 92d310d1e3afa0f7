package dev.tern.simulator.store;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import dev.tern.testkit.world.World;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.helpers.MessageFormatter;

/**
 * Takes what the store logs on a seed's thread. The store logs each of its rare branches, so this
 * is where they are counted. A replica answers any exception by reopening, so this is also where
 * one that no disk caused, such as a failed check, is noticed.
 */
final class StoreLog implements AutoCloseable {
  /** Words of a message, and the counter that it raises. */
  static final Map<String, String> BRANCHES =
      new TreeMap<>(
          Map.ofEntries(
              Map.entry("it was seen to hold", "store: a disk was shown to be old"),
              Map.entry(
                  "is a copy, which may be old", "store: a copy of a disk's files was noticed"),
              Map.entry("the record of its last run", "store: a restart did without a member"),
              Map.entry("Taking a replica", "store: a node took a replica"),
              Map.entry("Retiring the replica", "store: a replica was retired"),
              Map.entry(
                  "Reopening the replica", "store: a replica that knew no member was reopened"),
              Map.entry("The members of", "store: the members changed"),
              Map.entry("Handing group", "store: a leader handed over"),
              Map.entry("will tell the term", "store: a ballot was damaged"),
              Map.entry("Setting damaged data aside", "store: damaged data was set aside"),
              Map.entry(
                  "Setting aside replicas", "store: replicas with no identity were set aside"),
              Map.entry("is ahead of its log", "store: a snapshot was ahead of its log"),
              Map.entry("Rebuilding the machine", "store: a machine was rebuilt"),
              Map.entry("took its snapshot anew", "store: a damaged snapshot was taken anew"),
              Map.entry("has been mended", "store: a snapshot was mended in place"),
              Map.entry(
                  "without a member while this replica ran",
                  "store: a running replica learned of a jump"),
              Map.entry("failed on this node", "store: a replica failed and reopened"),
              Map.entry("does not wait for", "store: a member was declared gone"),
              Map.entry("Scrubbing group", "store: a scrub found damage that it could not mend"),
              Map.entry("may be the last copy", "store: a possible last copy was kept")));

  /** The same, for what only a store that grows does. */
  private static final Map<String, String> GROWTH_BRANCHES =
      new TreeMap<>(
          Map.of(
              "while it was LEAVING", "growth: a move was given up before the seal",
              "while it was SEALED", "growth: a move was given up after the seal",
              "had moved before its source was told", "growth: a move was found to be done"));

  /** The same, for what only a standby's replicas do. */
  static final Map<String, String> GUEST_BRANCHES =
      new TreeMap<>(
          Map.of(
              "went on from its leader's snapshot", "guest: a follower copied a snapshot",
              "applies its backlog", "guest: a follower did without a copy",
              "could not copy", "guest: a copy failed"));

  private static final ThreadLocal<StoreLog> CURRENT = new ThreadLocal<>();

  static {
    ((LoggerContext) LoggerFactory.getILoggerFactory()).addTurboFilter(new Diversion());
  }

  private final World world;
  private long crashTurn = -1;

  StoreLog(World world) {
    this.world = world;
    CURRENT.set(this);
  }

  /** The code that is running has been killed, and what it says as it unwinds means nothing. */
  void ignoreThisTurn() {
    crashTurn = world.turns();
  }

  private void take(String format, Object @Nullable [] arguments, @Nullable Throwable given) {
    if (world.turns() == crashTurn) {
      return;
    }
    var tuple = MessageFormatter.arrayFormat(format, arguments);
    Throwable thrown = given == null ? tuple.getThrowable() : given;
    String line = tuple.getMessage() + (thrown == null ? "" : ": " + thrown);
    world.trace(() -> "log: " + line);
    Stream.of(BRANCHES, GUEST_BRANCHES, GROWTH_BRANCHES)
        .flatMap(it -> it.entrySet().stream())
        .filter(it -> line.contains(it.getKey()))
        .forEach(it -> world.count(it.getValue()));
    if (isDefect(thrown)) {
      world.after(
          0,
          () -> {
            throw new IllegalStateException(tuple.getMessage(), thrown);
          });
    }
  }

  private static boolean isDefect(@Nullable Throwable thrown) {
    return thrown instanceof CompletionException
        ? isDefect(thrown.getCause())
        : thrown instanceof RuntimeException && !(thrown instanceof UncheckedIOException);
  }

  @Override
  public void close() {
    CURRENT.remove();
  }

  private static final class Diversion extends TurboFilter {
    @Override
    public FilterReply decide(
        Marker marker,
        Logger logger,
        Level level,
        @Nullable String format,
        Object @Nullable [] arguments,
        @Nullable Throwable thrown) {
      StoreLog log = CURRENT.get();
      if (log == null) {
        return FilterReply.NEUTRAL;
      }
      if (format != null) {
        log.take(format, arguments, thrown);
      }
      return FilterReply.DENY;
    }
  }
}
