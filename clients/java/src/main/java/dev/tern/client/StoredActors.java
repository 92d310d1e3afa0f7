package dev.tern.client;

import dev.tern.api.Refused;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.core.data.ActorRow;
import dev.tern.core.data.ErasureStep;
import dev.tern.core.data.FeedBatch;
import dev.tern.core.data.FeedStep;
import dev.tern.core.data.KeptState;
import dev.tern.core.data.Lineage;
import dev.tern.core.data.MigrationCount;
import dev.tern.core.data.MigrationStep;
import dev.tern.core.data.StateReader;
import dev.tern.core.directory.Topology;
import dev.tern.core.schema.AddedFields;
import dev.tern.core.state.StateRestore;
import dev.tern.core.state.StateRestore.RefusedTrades;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The confirmed states of one type's actors, in all regions. Reading them creates no actor. An
 * actor exists from its first confirmed update until it is deleted. A secured cluster wants the
 * role {@code admin}.
 *
 * {@snippet :
 * StoredActors<Player> players = tern.stored(PlayerType.INSTANCE);
 * long gold = players.stream("").mapToLong(it -> it.state().gold()).sum();
 * }
 *
 * @param <A> the actor class
 */
public final class StoredActors<A> {
  private static final long PATIENCE_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long RETRY_MS = 250;

  /** One actor. The state is a copy: changing it changes nothing in the cluster. */
  public static final class ActorState<A> {
    private final KeptState stored;
    private final A state;

    private ActorState(KeptState stored, A state) {
      this.stored = stored;
      this.state = state;
    }

    public String key() {
      return stored.row().actor().key();
    }

    public long version() {
      return stored.row().version();
    }

    public A state() {
      return state;
    }
  }

  /**
   * A part of a scan.
   *
   * @param actors in no useful order, and perhaps none though more are to come
   * @param cursor to go on from, through any client at any time; null at the end
   * @param progress from 0 to 1
   */
  public record StatePage<A>(
      List<ActorState<A>> actors, @Nullable String cursor, double progress) {}

  /**
   * An actor as it was after a change.
   *
   * @param state null if it has been deleted
   */
  public record Change<A>(String key, long version, @Nullable A state) {}

  private final ActorType<A> type;
  private final StateReader reader;
  private final Supplier<Topology> topology;

  StoredActors(ActorType<A> type, StateReader reader, Supplier<Topology> topology) {
    this.type = type;
    this.reader = reader;
    this.topology = topology;
  }

  public CompletableFuture<Boolean> exists(String key) {
    return reader.get(type, key, false).thenApply(ActorRow::exists);
  }

  /** A linearizable read. */
  public CompletableFuture<Optional<ActorState<A>>> get(String key) {
    return reader
        .get(type, key, true)
        .thenCombineAsync(
            decoder(), (row, decode) -> Optional.of(row).filter(ActorRow::exists).map(decode));
  }

  /**
   * Gives an actor a state that was read earlier, and returns its new version. It is {@link
   * dev.tern.api.Rejected} unless the actor is at {@code ifVersion}. A repeat is harmless. It is
   * invalid if the actor has traded since, within the last week.
   */
  public CompletableFuture<Long> restore(ActorState<A> earlier, long ifVersion) {
    return restore(earlier, ifVersion, RefusedTrades.LATER);
  }

  public CompletableFuture<Long> restore(
      ActorState<A> earlier, long ifVersion, RefusedTrades refused) {
    return reader
        .get(type, earlier.key(), true)
        .thenApplyAsync(
            present ->
                new StateRestore(type)
                    .request(present, earlier.stored.rowBeside(kept(present)), ifVersion, refused))
        .thenCompose(reader::call)
        .thenApply(Answer.Confirmed::version);
  }

  /** The actor's version, which for a deleted one is that of its deletion; or 0 if it is absent. */
  public CompletableFuture<Long> version(String key) {
    return reader.get(type, key, false).thenApply(ActorRow::version);
  }

  /**
   * Saves anew each actor that has a field to {@linkplain dev.tern.api.MigratedFrom migrate}, or in
   * a dry run only counts them. It blocks and throws as {@link #stream} does.
   */
  public MigrationCount migrate(boolean dryRun) {
    return whole(cursor -> MigrationStep.take(reader, type, dryRun, cursor), MigrationStep::cursor)
        .map(MigrationStep::count)
        .reduce(MigrationCount.NONE, MigrationCount::plus);
  }

  /**
   * Deletes an actor without running its hooks, and says what the stores' rows still hold of it.
   * Ask again until that is nothing. Only {@code tern erase} and HTTP go on to purge the nodes'
   * files.
   */
  public CompletableFuture<List<String>> eraseRows(String key) {
    return ErasureStep.take(reader, type, key).thenApply(ErasureStep::left);
  }

  /**
   * The next part of a scan of the keys that have a prefix. An actor that exists from the first
   * part to the last is in exactly one. If this is {@link Refused}, ask again with the same cursor.
   *
   * @param cursor null to begin
   */
  public CompletableFuture<StatePage<A>> page(String prefix, @Nullable String cursor) {
    return reader
        .scan(type, prefix, true, cursor)
        .thenCombineAsync(
            decoder(),
            (it, decode) ->
                new StatePage<>(
                    it.rows().stream().map(decode).toList(), it.cursor(), it.progress()));
  }

  /**
   * A whole scan. The stream blocks, so do not use it in a listener. It throws a {@link
   * java.util.concurrent.CompletionException} if it has been refused for a minute.
   */
  public Stream<ActorState<A>> stream(String prefix) {
    return whole(cursor -> page(prefix, cursor), StatePage::cursor)
        .flatMap(it -> it.actors().stream());
  }

  /** As {@link #stream}, but no state is sent. */
  public Stream<String> keys(String prefix) {
    return whole(cursor -> reader.scan(type, prefix, false, cursor), StateReader.ScanStep::cursor)
        .flatMap(it -> it.rows().stream())
        .map(it -> it.actor().key());
  }

  /**
   * The next batch of the change feed, which gives every actor, and each again when it has changed.
   * If this is {@link Refused}, ask again with the same cursor. Pause after one that has caught up.
   *
   * @param cursor null to begin
   */
  public CompletableFuture<FeedBatch<Change<A>>> changes(@Nullable String cursor) {
    return decoded(
        cursor == null ? FeedStep.first(reader, type, true) : FeedStep.after(reader, type, cursor));
  }

  /** Begins a feed that leaves out whatever has changed before it first catches up. */
  public CompletableFuture<FeedBatch<Change<A>>> changesFromNow() {
    return decoded(FeedStep.first(reader, type, false));
  }

  /** The endless stream of those batches. It blocks and throws as {@link #stream} does. */
  public Stream<FeedBatch<Change<A>>> follow(@Nullable String cursor) {
    return Stream.iterate(
        patiently(() -> changes(cursor), System.nanoTime()).join(),
        last -> {
          long pauseMs = last.caughtUp() ? FeedBatch.PAUSE_MS : 0;
          return CompletableFuture.completedFuture(last.cursor())
              .thenComposeAsync(
                  next -> patiently(() -> changes(next), System.nanoTime()),
                  CompletableFuture.delayedExecutor(pauseMs, TimeUnit.MILLISECONDS))
              .join();
        });
  }

  private CompletableFuture<FeedBatch<Change<A>>> decoded(
      CompletableFuture<FeedBatch<ActorRow>> step) {
    return step.thenCombineAsync(
        decoder(),
        (batch, decode) ->
            batch.map(
                row ->
                    new Change<>(
                        row.actor().key(),
                        row.version(),
                        row.exists() ? decode.apply(row).state() : null)));
  }

  private static <P> Stream<P> whole(
      Function<@Nullable String, CompletableFuture<P>> read,
      Function<P, @Nullable String> cursorOf) {
    Function<@Nullable String, P> await =
        cursor -> patiently(() -> read.apply(cursor), System.nanoTime()).join();
    return Stream.iterate(
        await.apply(null),
        Objects::nonNull,
        last -> cursorOf.apply(last) instanceof String next ? await.apply(next) : null);
  }

  private static <P> CompletableFuture<P> patiently(
      Supplier<CompletableFuture<P>> read, long sinceNanos) {
    return read.get()
        .exceptionallyComposeAsync(
            failure ->
                failure.getCause() instanceof Refused
                        && System.nanoTime() - sinceNanos < PATIENCE_NANOS
                    ? patiently(read, sinceNanos)
                    : CompletableFuture.failedFuture(failure),
            CompletableFuture.delayedExecutor(RETRY_MS, TimeUnit.MILLISECONDS));
  }

  private KeptState kept(ActorRow row) {
    return new KeptState(row, Lineage.of(topology.get()).cluster());
  }

  /** Every client is told whether fields were added, but only an operator with which values. */
  private CompletableFuture<Function<ActorRow, ActorState<A>>> decoder() {
    AddedFields known = topology.get().schemas().addedFields();
    return (known.valuesFor(type) == null
            ? CompletableFuture.completedFuture(known)
            : reader.addedFields(type))
        .thenApply(
            added ->
                row -> {
                  Input stored = new Input(row.state());
                  stored.setAddedValues(added.valuesFor(type));
                  return new ActorState<>(kept(row), type.readState(stored));
                });
  }
}
