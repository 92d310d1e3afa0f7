package dev.tern.core.data;

import dev.tern.api.Invalid;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Output;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * One attempt to have an actor in no row of any store. Files may hold rows that have been replaced.
 *
 * <p>Each region that it reaches records the erasure.
 */
public record ErasureStep(Erasure erasure, List<ActorRemains> regions) {
  private static final int CURSOR_KIND = 3;

  /** It may be repeated, and must be until nothing is {@link #left}. */
  public static CompletableFuture<ErasureStep> take(
      StateReader reader, ActorType<?> type, String key) {
    return isStored(reader, type, key)
        .thenCompose(
            stored -> {
              if (!stored) {
                throw new Invalid(Answer.Flaw.NOT_FOUND, "there is no such actor");
              }
              return reader.call(new StateQuery(type, StateQuery.ERASE).request(key, new byte[0]));
            })
        .thenApply(deletion -> Erasure.read(Objects.requireNonNull(deletion.result())))
        .thenCompose(
            erasure ->
                search(reader, type, key, erasure.toBytes())
                    .thenApply(it -> new ErasureStep(erasure, it)));
  }

  /** Whether there is anything to erase. An actor that has had only tasks has no version. */
  public static CompletableFuture<Boolean> isStored(
      StateReader reader, ActorType<?> type, String key) {
    return reader
        .get(type, key, false)
        .thenCompose(
            row ->
                row.version() > 0
                    ? CompletableFuture.completedFuture(true)
                    : search(reader, type, key, new byte[0]).thenApply(ErasureStep::anyHasRows));
  }

  private static boolean anyHasRows(List<ActorRemains> regions) {
    if (regions.stream().anyMatch(it -> it.mark() != 0 && !it.left().isEmpty())) {
      return true;
    }
    Optional<String> silent = regions.stream().flatMap(it -> it.left().stream()).findFirst();
    if (silent.isPresent()) {
      throw new Invalid(
          Answer.Flaw.NOT_FOUND, "the actor has no state, and may have tasks, but " + silent.get());
    }
    return false;
  }

  private static CompletableFuture<List<ActorRemains>> search(
      StateReader reader, ActorType<?> type, String key, byte[] erasure) {
    return reader
        .call(new StateQuery(type, StateQuery.REMAINS).request(key, erasure))
        .thenApply(it -> ActorRemains.listIn(Objects.requireNonNull(it.result())));
  }

  /** Names the marks of this step, which must have left nothing. */
  public String cursor() {
    return CursorText.of(CURSOR_KIND, scope(), ActorRemains.toResult(regions));
  }

  /**
   * By region, the marks in the cursor of an earlier step. Empty if that was of another erasure, or
   * the actor may have been back since.
   */
  public Optional<Map<Integer, Long>> marksIn(String cursor) {
    return CursorText.parse(
            cursor, CURSOR_KIND, scope(), in -> ActorRemains.listIn(in.readRaw(in.remaining())))
        .map(
            all ->
                all.stream()
                    .collect(
                        Collectors.toMap(ActorRemains::region, ActorRemains::mark, Math::max)));
  }

  private byte[] scope() {
    Output scope = new Output().writeRaw(erasure.toBytes());
    regions.stream().mapToInt(ActorRemains::region).sorted().forEach(scope::writeVarLong);
    return scope.toBytes();
  }

  public List<String> left() {
    return regions.stream().flatMap(it -> it.left().stream()).sorted().toList();
  }
}
