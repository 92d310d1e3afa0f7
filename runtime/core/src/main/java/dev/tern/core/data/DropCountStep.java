package dev.tern.core.data;

import static java.util.function.Function.identity;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.tern.api.spi.ActorType;
import dev.tern.core.schema.DroppedValues;
import dev.tern.core.schema.Schema;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One step of a scan that counts the actors of a type which hold what a build drops. It is refused
 * until every host runs the last build, since an older one could still store such a value.
 *
 * @param cursor for the next step, or null at the end
 * @param progress from 0 to 1
 */
public record DropCountStep(DropCount count, @Nullable String cursor, double progress) {
  /**
   * It may be repeated. The supplier looks through a page of states, on whichever thread asks it.
   *
   * @param cursor null to begin
   */
  public static CompletableFuture<Supplier<DropCountStep>> take(
      StateReader reader, ActorType<?> type, Schema build, @Nullable String cursor) {
    return reader
        .settledSchema(type)
        .thenCombine(
            reader.addedFields(type),
            (recorded, added) -> new DroppedValues(type.storedName(), recorded, added, build))
        .thenCompose(
            dropped ->
                reader.scan(type, "", true, cursor).thenApply(page -> () -> of(page, dropped)));
  }

  private static DropCountStep of(StateReader.ScanStep page, DroppedValues dropped) {
    var holders =
        page.rows().stream()
            .flatMap(it -> dropped.heldIn(it.state()).stream())
            .collect(groupingBy(identity(), counting()));
    return new DropCountStep(
        new DropCount(page.rows().size(), holders), page.cursor(), page.progress());
  }
}
