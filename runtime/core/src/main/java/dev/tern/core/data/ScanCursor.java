package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a scan has come. No node keeps anything of a scan, so this works anywhere, at any time.
 *
 * @param begun how many shards have been begun, from shard 0
 * @param open those of them that are not finished
 * @param width how many to read at once, so that a step brings a few megabytes
 * @param lineage the earliest in which a page has been read, if any has
 */
record ScanCursor(int begun, List<ShardPosition> open, int width, @Nullable Lineage lineage) {
  private static final int KIND = 1;
  static final int MOST_WIDTH = 128;
  static final ScanCursor START = new ScanCursor(0, List.of(), 4, null);

  record ShardPosition(int shard, byte[] from) {}

  ScanCursor narrowed(int divisor) {
    return new ScanCursor(begun, open, Math.ceilDiv(width, divisor), lineage);
  }

  /** With new shards begun, as far as there is room. */
  ScanCursor filled() {
    List<ShardPosition> all = new ArrayList<>(open);
    int next = begun;
    while (all.size() < width && next < Limits.SHARDS) {
      all.add(new ShardPosition(next++, new byte[0]));
    }
    return new ScanCursor(next, all, width, lineage);
  }

  int finished() {
    return begun - open.size();
  }

  /** {@code scope} names what is scanned, so that the text is of no use for another scan. */
  String toText(byte[] scope) {
    Output body =
        new Output()
            .writeVarLong(begun)
            .writeList(open, (it, to) -> to.writeVarLong(it.shard).writeBytes(it.from))
            .writeVarLong(width);
    return CursorText.of(KIND, scope, (lineage == null ? body : lineage.write(body)).toBytes());
  }

  /** Throws {@link Malformed} unless the text came from {@link #toText} with this scope. */
  static ScanCursor parse(String text, byte[] scope) {
    return CursorText.parse(text, KIND, scope, ScanCursor::read)
        .filter(
            it -> it.begun <= Limits.SHARDS && it.open.stream().allMatch(at -> at.shard < it.begun))
        .orElseThrow(
            () ->
                new Malformed(
                    "this is no cursor of a scan of this type and prefix; pass it exactly as it was given"));
  }

  private static ScanCursor read(Input in) {
    return new ScanCursor(
        in.readVarInt(),
        in.readList(it -> new ShardPosition(it.readVarInt(), it.readBytes())),
        Math.clamp(in.readVarInt(), 1, MOST_WIDTH),
        in.remaining() > 0 ? Lineage.read(in) : null);
  }
}
