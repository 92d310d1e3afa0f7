package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;

/**
 * Asks one region for the changes of one shard. A query holds a list of these.
 *
 * @param position where to go on from, or {@link #OPEN}
 * @param until where to stop, or {@link #ALL}
 * @param roomBytes what the rows may take in all
 */
public record LogRead(int region, long position, long until, int roomBytes) {
  /** Lies before every log, so the answer only tells where the log now ends. */
  static final long OPEN = 0;

  static final long ALL = Long.MAX_VALUE;

  public static List<LogRead> listIn(byte[] arguments) {
    return new Input(arguments)
        .readList(
            in ->
                new LogRead(in.readVarInt(), in.readVarLong(), in.readVarLong(), in.readVarInt()));
  }

  static byte[] toArguments(List<LogRead> reads) {
    return new Output()
        .writeList(
            reads,
            (it, to) ->
                to.writeVarLong(it.region)
                    .writeVarLong(it.position)
                    .writeVarLong(it.until)
                    .writeVarLong(it.roomBytes))
        .toBytes();
  }
}
