package dev.tern.core.data;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.core.data.StateReader.ScanStep;
import dev.tern.core.schema.DroppedInCalls;
import dev.tern.core.schema.DroppedValues;
import dev.tern.core.schema.Schema;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One step of the scans that count the actors of a type which hold what a build drops: in their
 * states, and then in their stored calls. It is refused until every host runs the last build, since
 * an older one could still store such a value.
 *
 * @param cursor for the next step, or null at the end
 * @param progress from 0 to 1, in each scan
 */
public record DropCountStep(DropCount count, @Nullable String cursor, double progress) {
  /**
   * The cursor with which the scans of calls begin. Marks are read before the headers and again
   * after them, since a task may fall asleep or wake meanwhile. Its digit counts those three.
   */
  public static final String CALLS = "0.";

  private static final int SCANS_OF_CALLS = 3;

  /**
   * It may be repeated. The supplier looks through a page of states, on whichever thread asks it.
   *
   * @param cursor null to begin
   */
  public static CompletableFuture<Supplier<DropCountStep>> take(
      StateReader reader, ActorType<?> type, Schema build, @Nullable String cursor) {
    if (cursor != null && cursor.matches("[0-2]\\..*")) {
      return ofCalls(reader, type, build, cursor.charAt(0) - '0', cursor.substring(CALLS.length()));
    }
    return reader
        .settledSchema(type)
        .thenCombine(
            reader.addedFields(type),
            (recorded, added) -> {
              String name = type.storedName();
              boolean hasCalls =
                  !new DroppedInCalls(recorded, build).valuesSoughtAt(name).isEmpty();
              return ofStates(
                  reader,
                  type,
                  new DroppedValues(name, recorded, added, build),
                  cursor,
                  hasCalls ? CALLS : null);
            })
        .thenCompose(identity());
  }

  private static CompletableFuture<Supplier<DropCountStep>> ofStates(
      StateReader reader,
      ActorType<?> type,
      DroppedValues dropped,
      @Nullable String cursor,
      @Nullable String afterLast) {
    if (!dropped.seeksAny()) {
      return CompletableFuture.completedFuture(
          () -> new DropCountStep(DropCount.NONE, afterLast, 1));
    }
    return reader
        .scan(type, "", true, cursor)
        .thenApply(
            page ->
                () ->
                    new DropCountStep(
                        new DropCount(
                            page.rows().size(), holders(page, it -> dropped.heldIn(it).stream())),
                        page.cursor() == null ? afterLast : page.cursor(),
                        page.progress()));
  }

  private static CompletableFuture<Supplier<DropCountStep>> ofCalls(
      StateReader reader, ActorType<?> type, Schema build, int scan, String cursor) {
    Function<byte[], Stream<String>> names =
        list -> new Input(list).readList(Input::readString).stream().map(DropCount::inCall);
    return reader
        .scanCalls(type, new CallSearch(build, scan != 1), cursor.isEmpty() ? null : cursor)
        .thenApply(
            page -> {
              String afterLast = scan + 1 < SCANS_OF_CALLS ? (scan + 1) + "." : null;
              String next = page.cursor() == null ? afterLast : scan + "." + page.cursor();
              return () ->
                  new DropCountStep(new DropCount(0, holders(page, names)), next, page.progress());
            });
  }

  private static Map<String, Long> holders(
      ScanStep page, Function<byte[], Stream<String>> namesIn) {
    return page.rows().stream()
        .map(ActorRow::state)
        .flatMap(namesIn)
        .collect(groupingBy(identity(), counting()));
  }
}
