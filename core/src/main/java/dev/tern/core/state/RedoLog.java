package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The updates applied since a checkpoint, with their results. All but the latest few are packed, or
 * the collector would copy several objects for each of a hot lobby's hundred thousand.
 */
final class RedoLog {
  private static final int CHUNK_UPDATES = 256;

  private record Applied(Update update, byte[] result) {}

  private final List<byte[]> chunks = new ArrayList<>();
  private final List<Applied> latest = new ArrayList<>();

  int size() {
    return chunks.size() * CHUNK_UPDATES + latest.size();
  }

  boolean isEmpty() {
    return size() == 0;
  }

  void add(Update update, byte[] result) {
    if (latest.size() == CHUNK_UPDATES) {
      pack();
    }
    latest.add(new Applied(update, result));
  }

  /** Takes back the update that was just added. */
  void removeLast() {
    latest.removeLast();
  }

  void clear() {
    chunks.clear();
    latest.clear();
  }

  void forEach(BiConsumer<Update, byte[]> action) {
    for (byte[] chunk : chunks) {
      for (Input in = new Input(chunk); in.remaining() > 0; ) {
        CallId id = CallId.read(in);
        int method = in.readInt();
        long ifVersion = in.readLong();
        long wallMs = in.readLong();
        int length = in.readCount();
        Update update = new Update(id, method, ifVersion, wallMs, chunk, in.skip(length), length);
        action.accept(update, in.readBytes());
      }
    }
    latest.forEach(applied -> action.accept(applied.update(), applied.result()));
  }

  private void pack() {
    Output out = new Output(CHUNK_UPDATES * 128);
    for (Applied applied : latest) {
      Update update = applied.update();
      update.id().write(out);
      out.writeInt(update.method()).writeLong(update.ifVersion()).writeLong(update.wallMs());
      out.writeBytes(update.bytes(), update.argumentsAt(), update.argumentsLength());
      out.writeBytes(applied.result());
    }
    chunks.add(out.toBytes());
    latest.clear();
  }
}
