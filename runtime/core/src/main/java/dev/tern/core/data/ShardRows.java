package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * All the actors of a {@link ScanRange} that lie before a position, in order.
 *
 * @param next that position, or null if the shard has no more
 * @param lineage of the hosts that read them
 */
public record ShardRows(List<ActorRow> rows, byte @Nullable [] next, Lineage lineage) {
  private static final int MERGED_BYTES = 1 << 20;

  /**
   * Joins what every region has of one range. Each actor lies in just one range, so it is given
   * once however it moves. It is never missed, since a region that it leaves keeps a pointer.
   */
  public static ShardRows merge(List<ShardRows> pages) {
    if (pages.size() == 1) {
      return pages.getFirst();
    }
    byte[] next =
        pages.stream()
            .map(ShardRows::next)
            .filter(Objects::nonNull)
            .min(Arrays::compareUnsigned)
            .orElse(null);
    TreeMap<byte[], ActorRow> best = new TreeMap<>(Arrays::compareUnsigned);
    for (ShardRows page : pages) {
      page.rows.forEach(it -> best.merge(ScanRange.positionOf(it.actor()), it, ShardRows::later));
    }
    List<ActorRow> rows = new ArrayList<>();
    long bytes = 0;
    for (Map.Entry<byte[], ActorRow> it : (next == null ? best : best.headMap(next)).entrySet()) {
      bytes += it.getValue().sizeBytes();
      if (bytes > MERGED_BYTES && !rows.isEmpty()) {
        next = it.getKey();
        break;
      }
      rows.add(it.getValue());
    }
    return new ShardRows(rows, next, pages.getFirst().lineage);
  }

  /** A state counts before a pointer, and that before a claim that may never have been used. */
  private static ActorRow later(ActorRow one, ActorRow other) {
    return other.version() > one.version() || one.presence() == ActorRow.Presence.ABSENT
        ? other
        : one;
  }

  public static ShardRows read(byte[] result) {
    Input in = new Input(result);
    return new ShardRows(
        in.readList(ActorRow::read), in.readBoolean() ? in.readBytes() : null, Lineage.read(in));
  }

  public byte[] toBytes() {
    Output out = new Output(64 + rows.stream().mapToInt(ActorRow::sizeBytes).sum());
    out.writeList(rows, ActorRow::write).writeBoolean(next != null);
    return lineage.write(next == null ? out : out.writeBytes(next)).toBytes();
  }
}
