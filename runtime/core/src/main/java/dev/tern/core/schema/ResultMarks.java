package dev.tern.core.schema;

import dev.tern.api.spi.codec.Shape;
import dev.tern.core.schema.SchemaComparison.Conflict;
import java.util.Arrays;
import java.util.Optional;

/**
 * The result of an update or a task is kept for repeats, and its bytes do not say what type it has.
 * So that type stays, but for changes after which the old bytes are too few to be read at all.
 */
final class ResultMarks {
  /** In place of a mark, in the schema of a release that recorded none. */
  static final int UNRECORDED = -1;

  private ResultMarks() {}

  /** A cluster may go back across a widening, since the wider type then stays the recorded one. */
  static Optional<Conflict> conflictOf(String path, int oldMark, int newMark) {
    if (oldMark == newMark
        || oldMark == UNRECORDED
        || newMark == UNRECORDED
        || outgrows(oldMark, newMark)) {
      return Optional.empty();
    }
    return Optional.of(
        new Conflict(
            "The stored results of %s could be misread, since this build returns another type"
                .formatted(path),
            "Keep its result as it was, and add a method of another name",
            outgrows(newMark, oldMark),
            false));
  }

  private static boolean outgrows(int from, int to) {
    return widthOf(from) == 0 || (widthOf(from) > 0 && widthOf(from) < widthOf(to));
  }

  /** Negative unless it is the mark of a primitive. */
  private static int widthOf(int mark) {
    return Arrays.stream(Shape.Primitive.values())
        .filter(it -> it.mark() == mark)
        .mapToInt(Shape.Primitive::widthBytes)
        .findAny()
        .orElse(-1);
  }
}
