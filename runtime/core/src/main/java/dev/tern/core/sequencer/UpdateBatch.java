package dev.tern.core.sequencer;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.core.Check;
import dev.tern.core.call.CallDates;
import dev.tern.core.state.LiveState;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.RecordedUpdates;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;

/**
 * Consecutive updates of one actor from one region, packed once and then journaled, sent and
 * ordered as they are.
 *
 * @param first the first update's position in the region's submission order, which counts from 1
 */
public record UpdateBatch(long first, int count, byte[] bytes) implements RecordedUpdates {
  private static final int CONDITIONAL = EntryIdCodec.FIRST_FREE_FLAG;
  private static final int NEW_TIME = 2 * EntryIdCodec.FIRST_FREE_FLAG;
  private static final int NEW_PLAYER = 4 * EntryIdCodec.FIRST_FREE_FLAG;
  private static final int NEW_DATE = 8 * EntryIdCodec.FIRST_FREE_FLAG;

  private static final int HAS_KEYS_AT = Long.BYTES + Integer.BYTES;

  public static UpdateBatch of(byte[] bytes) {
    Input in = new Input(bytes);
    return new UpdateBatch(in.readLong(), in.readInt(), bytes);
  }

  public long last() {
    return first + count - 1;
  }

  /**
   * Whether it has a named update, which another region may submit too; see {@link KeyVerdicts}.
   */
  boolean hasKeys() {
    return bytes[HAS_KEYS_AT] != 0;
  }

  /** Whether the state must be saved first, so that a reminder which it has set can run. */
  boolean awaitsSaveOf(LiveState live) {
    return live.hasEffects() && live.hasReminderBefore(cursor().next());
  }

  /** What the batch's own region keeps with it; see {@link Builder#close}. */
  public Input trailer() {
    int end = bytes.length - Integer.BYTES;
    int start = new Input(bytes, end, Integer.BYTES).readInt();
    return new Input(bytes, start, end - start);
  }

  @Override
  public void forEach(ObjIntConsumer<RecordedUpdate> action) {
    Cursor updates = cursor();
    for (int i = 0; i < count; i++) {
      action.accept(updates.next(), i);
    }
  }

  /** The updates that follow a position, of which there must be one. A part has no trailer. */
  public UpdateBatch after(long position) {
    return position < first ? this : part(position + 1, last());
  }

  /** The updates up to a position. */
  UpdateBatch through(long position) {
    return position >= last() ? this : part(first, position);
  }

  private UpdateBatch part(long from, long to) {
    Check.that(from <= to, "a batch was cut down to nothing");
    Builder part = new Builder(from);
    forEach(
        (update, index) -> {
          if (first + index >= from && first + index <= to) {
            part.add(update);
          }
        });
    return part.build();
  }

  public Cursor cursor() {
    return new Cursor(bytes);
  }

  /** Reads a batch's updates one by one. */
  public static final class Cursor {
    private final byte[] bytes;
    private final Input in;
    private final EntryIdCodec entry = new EntryIdCodec();
    private long wallMs;
    private String player = "";
    private long bornMs;

    private Cursor(byte[] bytes) {
      this.bytes = bytes;
      this.in = new Input(bytes);
      in.skip(HAS_KEYS_AT + 1);
    }

    /** To be called no more often than the batch has updates. */
    public RecordedUpdate next() {
      int flags = entry.read(in);
      long ifVersion = (flags & CONDITIONAL) != 0 ? in.readVarLong() : Request.ANY_VERSION;
      wallMs = (flags & NEW_TIME) != 0 ? in.readVarLong() : wallMs;
      player = (flags & NEW_PLAYER) != 0 ? in.readString() : player;
      bornMs = (flags & NEW_DATE) != 0 ? CallDates.read(in) : bornMs;
      int length = in.readCount();
      return new RecordedUpdate(
          entry.id,
          entry.method,
          ifVersion,
          wallMs,
          bytes,
          in.skip(length),
          length,
          player,
          bornMs);
    }
  }

  /** A batch being filled. */
  public static final class Builder implements RecordedUpdates {
    private final long first;
    private final Output out;
    private final EntryIdCodec entry = new EntryIdCodec();
    private int count;
    private long wallMs;
    private String player = "";
    private long bornMs;

    public Builder(long first) {
      this(first, 0);
    }

    /** With room for somewhat more than the bytes of the batch before, so that it seldom grows. */
    public Builder(long first, int lastBytes) {
      this.first = first;
      this.out = new Output(256 + Math.min(lastBytes + lastBytes / 4, 80 << 10));
      out.writeLong(first).writeInt(0).writeByte(0);
    }

    public void add(RecordedUpdate update) {
      if (update.id().named()) {
        out.array()[HAS_KEYS_AT] = 1;
      }
      boolean conditional = update.ifVersion() != Request.ANY_VERSION;
      boolean newTime = update.wallMs() != wallMs;
      boolean newPlayer = !update.player().equals(player);
      boolean newDate = CallDates.rounded(update.bornMs()) != bornMs;
      entry.write(
          update.id(),
          update.method(),
          (conditional ? CONDITIONAL : 0)
              | (newTime ? NEW_TIME : 0)
              | (newPlayer ? NEW_PLAYER : 0)
              | (newDate ? NEW_DATE : 0),
          out);
      if (conditional) {
        out.writeVarLong(update.ifVersion());
      }
      if (newTime) {
        wallMs = update.wallMs();
        out.writeVarLong(wallMs);
      }
      if (newPlayer) {
        player = update.player();
        out.writeString(player);
      }
      if (newDate) {
        bornMs = CallDates.rounded(update.bornMs());
        CallDates.write(bornMs, out);
      }
      out.writeBytes(update.bytes(), update.argumentsAt(), update.argumentsLength());
      count++;
    }

    public long first() {
      return first;
    }

    public int count() {
      return count;
    }

    @Override
    public void forEach(ObjIntConsumer<RecordedUpdate> action) {
      new UpdateBatch(first, count, out.array()).forEach(action);
    }

    public int sizeBytes() {
      return out.size();
    }

    /** Ends the batch with a trailer, which the sequencer ignores. Nothing may be added after. */
    public UpdateBatch close(Consumer<Output> trailer) {
      int start = out.size();
      trailer.accept(out);
      out.writeInt(start);
      return build();
    }

    /** The updates so far, with no trailer. */
    public UpdateBatch build() {
      out.setInt(Long.BYTES, count);
      return new UpdateBatch(first, count, out.toBytes());
    }
  }
}
