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

  /** Likewise, where each log ended when the present lap first read it, or 0 until then. */
  private final long[] goals;

  /** The cursor of the round's scan: empty before it begins, and null once it has ended. */
  @Nullable String scan;

  FeedCursor(Lineage lineage, int round, @Nullable String scan) {
    this.lineage = lineage;
    this.round = round;
    this.scan = scan;
    this.positions = new long[Limits.SHARDS * lineage.regions()];
    this.goals = new long[positions.length];
  }

  long position(int shard, int region) {
    return positions[index(shard, region)];
  }

  void advance(int shard, int region, long position) {
    positions[index(shard, region)] = position;
  }

  void aimAt(int shard, int region, long end) {
    int index = index(shard, region);
    goals[index] = goals[index] == 0 ? end : goals[index];
  }

  /** An actor that the lap owes has been listed again, perhaps beyond its goals. */
  void forgetGoals(int shard) {
    Arrays.fill(goals, index(shard, 1), index(shard + 1, 1), 0);
  }

  /** Begins the next lap if every log has been read up to its goal, and says if so. */
  boolean tryEndLap() {
    for (int i = 0; i < goals.length; i++) {
      if (positions[i] != EMPTIED && (goals[i] == 0 || positions[i] < goals[i])) {
        return false;
      }
    }
    Arrays.fill(goals, 0);
    return true;
  }

  private int index(int shard, int region) {
    return shard * lineage.regions() + region - 1;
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
    if (Arrays.stream(goals).anyMatch(it -> it != 0)) {
      for (int i = 0; i < goals.length; i++) {
        out.writeVarLong(goals[i] == 0 ? 0 : 1 + Math.max(0, goals[i] - positions[i]));
      }
    }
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
    for (int i = 0; in.remaining() > 0 && i < cursor.goals.length; i++) {
      long ahead = in.readVarLong();
      cursor.goals[i] = ahead == 0 ? 0 : cursor.positions[i] + ahead - 1;
    }
    return cursor;
  }

  private static byte[] scope(int type) {
    return new Output().writeInt(type).toBytes();
  }
}
