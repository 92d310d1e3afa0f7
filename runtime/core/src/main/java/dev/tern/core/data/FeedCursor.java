package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * How far a change feed has come. Its consumer keeps it, and no node knows of it. A round of the
 * feed opens every log, then scans every actor, and then follows the logs from where it opened
 * them.
 */
final class FeedCursor {
  /** In place of a position, for a region that has no actors any more. */
  static final long EMPTIED = 1;

  private static final int KIND = 2;

  final Lineage lineage;
  final int round;

  /** By shard, and then by region. */
  private final long[] positions;

  /** The cursor of the round's scan: empty before it begins, and null once it has ended. */
  @Nullable String scan;

  FeedCursor(Lineage lineage, int round, @Nullable String scan) {
    this.lineage = lineage;
    this.round = round;
    this.scan = scan;
    this.positions = new long[Limits.SHARDS * lineage.regions()];
  }

  long position(int shard, int region) {
    return positions[shard * lineage.regions() + region - 1];
  }

  void advance(int shard, int region, long position) {
    positions[shard * lineage.regions() + region - 1] = position;
  }

  boolean opening() {
    return Arrays.stream(positions).anyMatch(it -> it == LogRead.OPEN);
  }

  String toText(int type) {
    Output out = lineage.write(new Output()).writeVarLong(round).writeBoolean(scan != null);
    if (scan != null) {
      out.writeString(scan);
    }
    Arrays.stream(positions).forEach(out::writeVarLong);
    return CursorText.of(KIND, scope(type), out.toBytes());
  }

  static Optional<FeedCursor> parse(String text, int type) {
    return CursorText.parse(text, KIND, scope(type), FeedCursor::read);
  }

  private static FeedCursor read(Input in) {
    Lineage lineage = Lineage.read(in);
    if (lineage.regions() == 0 || lineage.regions() > in.remaining() / Limits.SHARDS) {
      throw new Malformed("the positions are missing");
    }
    FeedCursor cursor =
        new FeedCursor(lineage, in.readVarInt(), in.readBoolean() ? in.readString() : null);
    Arrays.setAll(cursor.positions, _ -> in.readVarLong());
    return cursor;
  }

  private static byte[] scope(int type) {
    return new Output().writeInt(type).toBytes();
  }
}
