package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.Limits;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * How far a scan has come. No node keeps anything of a scan, so this works anywhere, at any time.
 *
 * @param begun how many shards have been begun, from shard 0
 * @param open those of them that are not finished
 * @param width how many to read at once, so that a step brings a few megabytes
 */
record ScanCursor(int begun, List<ShardPosition> open, int width) {
  static final int MOST_WIDTH = 128;
  static final ScanCursor START = new ScanCursor(0, List.of(), 4);

  record ShardPosition(int shard, byte[] from) {}

  /** With new shards begun, as far as there is room. */
  ScanCursor filled() {
    List<ShardPosition> all = new ArrayList<>(open);
    int next = begun;
    while (all.size() < width && next < Limits.SHARDS) {
      all.add(new ShardPosition(next++, new byte[0]));
    }
    return new ScanCursor(next, all, width);
  }

  int finished() {
    return begun - open.size();
  }

  /** {@code scope} names what is scanned, so that the text is of no use for another scan. */
  String toText(byte[] scope) {
    byte[] body =
        new Output()
            .writeVarLong(begun)
            .writeList(open, (it, to) -> to.writeVarLong(it.shard).writeBytes(it.from))
            .writeVarLong(width)
            .toBytes();
    // The first byte keeps the text from starting with a dash, as an option does.
    Output all = new Output().writeByte(1).writeInt(checksum(scope, body)).writeRaw(body);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(all.toBytes());
  }

  /** Throws {@link Malformed} unless the text came from {@link #toText} with this scope. */
  static ScanCursor parse(String text, byte[] scope) {
    try {
      Input all = new Input(Base64.getUrlDecoder().decode(text));
      boolean known = all.readByte() == 1;
      int checksum = all.readInt();
      byte[] body = all.readRaw(all.remaining());
      Input in = new Input(body);
      ScanCursor cursor =
          new ScanCursor(
              in.readVarInt(),
              in.readList(it -> new ShardPosition(it.readVarInt(), it.readBytes())),
              Math.clamp(in.readVarInt(), 1, MOST_WIDTH));
      if (known
          && checksum == checksum(scope, body)
          && cursor.begun <= Limits.SHARDS
          && cursor.open.stream().allMatch(it -> it.shard < cursor.begun)) {
        return cursor;
      }
    } catch (Malformed | IllegalArgumentException _) {
      // It is told below, in the same words.
    }
    throw new Malformed(
        "this is no cursor of a scan of this type and prefix; pass it exactly as it was given");
  }

  private static int checksum(byte[] scope, byte[] body) {
    CRC32C sum = new CRC32C();
    sum.update(scope);
    sum.update(body);
    return (int) sum.getValue();
  }
}
