package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The updates applied since a checkpoint, and enough of their results to tell whether they come out
 * the same again. A hot lobby has hundreds of thousands, so those that came in a batch are only
 * referred to, and of the others all but the latest few are packed.
 */
final class RedoLog {
  private static final int CHUNK_UPDATES = 256;

  private record Applied(RecordedUpdate update, byte[] result) {}

  private final List<Stretch> stretches = new ArrayList<>();
  private final List<Applied> latest = new ArrayList<>();
  private int size;

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }

  void add(RecordedUpdate update, byte[] result) {
    if (latest.size() == CHUNK_UPDATES) {
      pack();
    }
    latest.add(new Applied(update, result));
    size++;
  }

  /** Adds the update at an index of a source, which must be beyond any added from it before. */
  void add(RecordedUpdates source, int index, byte[] result) {
    if (!latest.isEmpty()) {
      pack();
    }
    if (stretches.isEmpty() || stretches.getLast().source != source) {
      stretches.add(new Stretch(source));
    }
    stretches.getLast().add(index, result);
    size++;
  }

  /** Takes back the update that was just added on its own. */
  void removeLast() {
    latest.removeLast();
    size--;
  }

  void clear() {
    stretches.clear();
    latest.clear();
    size = 0;
  }

  /**
   * Runs every update again, and returns whether all had the results that they had before. {@code
   * run} gives null for one that failed.
   */
  boolean redo(Function<RecordedUpdate, byte @Nullable []> run) {
    boolean same = true;
    for (Stretch stretch : stretches) {
      same &= stretch.redo(run);
    }
    for (Applied applied : latest) {
      same &= Arrays.equals(run.apply(applied.update()), applied.result());
    }
    return same;
  }

  List<RecordedUpdate> updates() {
    List<RecordedUpdate> all = new ArrayList<>(size);
    for (Stretch stretch : stretches) {
      stretch.source.forEach(
          (update, at) -> {
            if (stretch.applied.get(at)) {
              all.add(update);
            }
          });
    }
    latest.forEach(applied -> all.add(applied.update()));
    return all;
  }

  private void pack() {
    int bytes = 0;
    for (Applied applied : latest) {
      bytes += Chunk.MOST_OVERHEAD_BYTES + applied.update().argumentsLength();
    }
    Output out = new Output(bytes);
    latest.forEach(applied -> Chunk.write(applied.update(), out));
    Stretch stretch = new Stretch(new Chunk(out));
    for (int i = 0; i < latest.size(); i++) {
      stretch.add(i, latest.get(i).result());
    }
    stretches.add(stretch);
    latest.clear();
  }

  /** Those of a source's updates that were applied, and a checksum of their results. */
  private static final class Stretch {
    final RecordedUpdates source;
    private final BitSet applied = new BitSet();
    private final CRC32C results = new CRC32C();

    Stretch(RecordedUpdates source) {
      this.source = source;
    }

    void add(int at, byte[] result) {
      applied.set(at);
      results.update(result.length);
      results.update(result);
    }

    boolean redo(Function<RecordedUpdate, byte @Nullable []> run) {
      Stretch again = new Stretch(source);
      source.forEach(
          (update, at) -> {
            if (applied.get(at) && run.apply(update) instanceof byte[] result) {
              again.add(at, result);
            }
          });
      return again.applied.equals(applied) && again.results.getValue() == results.getValue();
    }
  }

  private record Chunk(Output packed) implements RecordedUpdates {
    static final int MOST_OVERHEAD_BYTES = 50;

    static void write(RecordedUpdate update, Output out) {
      update.id().write(out);
      out.writeInt(update.method()).writeLong(update.ifVersion()).writeLong(update.wallMs());
      out.writeBytes(update.bytes(), update.argumentsAt(), update.argumentsLength());
    }

    @Override
    public void forEach(ObjIntConsumer<RecordedUpdate> action) {
      Input in = new Input(packed.array(), 0, packed.size());
      for (int index = 0; in.remaining() > 0; index++) {
        CallId id = CallId.read(in);
        int method = in.readInt();
        long ifVersion = in.readLong();
        long wallMs = in.readLong();
        int length = in.readCount();
        action.accept(
            new RecordedUpdate(id, method, ifVersion, wallMs, in.array(), in.skip(length), length),
            index);
      }
    }
  }
}
