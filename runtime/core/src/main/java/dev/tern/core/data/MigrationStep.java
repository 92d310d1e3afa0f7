package dev.tern.core.data;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.codec.Migrations;
import dev.tern.api.spi.codec.Shape;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One step of a scan that finds the actors with an old field, and has their owners save them anew.
 *
 * @param cursor for the next step, or null at the end
 * @param progress from 0 to 1
 */
public record MigrationStep(MigrationCount count, @Nullable String cursor, double progress) {
  /** Each loads an actor, and the game's own loads must not wait long behind them. */
  private static final int VISITS_AT_ONCE = 512;

  /** So that a step ends within a few seconds. Its page is then read again. */
  private static final int MOST_VISITS = 8 * VISITS_AT_ONCE;

  /** It may be repeated. The cursor is null or empty to begin. */
  public static CompletableFuture<MigrationStep> take(
      StateReader reader, ActorType<?> type, boolean dryRun, @Nullable String cursor) {
    String from = Objects.requireNonNullElse(cursor, "");
    return reader
        .settledSchema(type)
        .thenApply(it -> it.stateOf(type.storedName()).orElse(type.state()))
        .thenCompose(
            shape ->
                reader
                    .scan(type, "", true, from.isEmpty() ? null : from)
                    .thenCompose(
                        page -> {
                          PageVisits visits = new PageVisits(reader, type, shape, page);
                          return visits
                              .visitFrom(dryRun ? Integer.MAX_VALUE : 0)
                              .thenApply(it -> it.step(from));
                        }));
  }

  private static final class PageVisits {
    private final StateReader reader;
    private final StateQuery migrate;
    private final StateReader.ScanStep page;
    private final Map<String, Set<String>> left = new LinkedHashMap<>();
    private final List<String> keys;
    private String failure = "";

    PageVisits(
        StateReader reader, ActorType<?> type, Shape.Struct shape, StateReader.ScanStep page) {
      this.reader = reader;
      this.migrate = new StateQuery(type, StateQuery.MIGRATE);
      this.page = page;
      page.rows().forEach(it -> left.put(it.actor().key(), Migrations.dueIn(shape, it.state())));
      left.values().removeIf(Set::isEmpty);
      this.keys = List.copyOf(left.keySet());
    }

    CompletableFuture<PageVisits> visitFrom(int first) {
      if (first >= keys.size() || migrated() >= MOST_VISITS) {
        return CompletableFuture.completedFuture(this);
      }
      List<String> some = keys.subList(first, Math.min(first + VISITS_AT_ONCE, keys.size()));
      var visits = some.stream().map(it -> reader.call(migrate.request(it, new byte[0]))).toList();
      return StateReader.whenAllEnd(visits)
          .thenCompose(
              _ -> {
                for (int i = 0; i < some.size(); i++) {
                  if (visits.get(i).isCompletedExceptionally()) {
                    failure = some.get(i) + ": " + visits.get(i).exceptionNow().getMessage();
                  } else {
                    left.remove(some.get(i));
                  }
                }
                return visitFrom(first + some.size());
              });
    }

    MigrationStep step(String from) {
      if (migrated() >= MOST_VISITS && !left.isEmpty()) {
        return new MigrationStep(
            new MigrationCount(0, migrated(), 0, Map.of(), ""), from, page.progress());
      }
      Map<String, Long> byField = new TreeMap<>();
      left.values().forEach(fields -> fields.forEach(it -> byField.merge(it, 1L, Long::sum)));
      return new MigrationStep(
          new MigrationCount(page.rows().size(), migrated(), left.size(), byField, failure),
          page.cursor(),
          page.progress());
    }

    private int migrated() {
      return keys.size() - left.size();
    }
  }
}
