package dev.tern.core.sequencer;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.Answers;
import dev.tern.core.state.Update;

/**
 * A page of the sequencer's verdicts on consecutive updates from one region.
 *
 * @param weightBytes about what the region must write to take the page
 */
public record Verdicts(int region, long first, int count, int weightBytes, byte[] bytes) {
  private static final int COUNT_AT = Integer.BYTES + Long.BYTES;

  /** Takes one verdict, which is {@code Confirmed} or {@code Rejected}. */
  public interface Visitor {
    void verdict(long position, CallId id, int method, Answer answer);
  }

  public static Verdicts of(byte[] bytes) {
    Input in = new Input(bytes);
    return new Verdicts(in.readInt(), in.readLong(), in.readInt(), in.readInt(), bytes);
  }

  public long last() {
    return first + count - 1;
  }

  public void forEach(Visitor visitor) {
    Input in = new Input(bytes);
    in.skip(COUNT_AT + 2 * Integer.BYTES);
    Packing entry = new Packing();
    for (int i = 0; i < count; i++) {
      entry.read(in);
      visitor.verdict(first + i, entry.id, entry.method, Answers.read(in));
    }
  }

  /** A page being filled. */
  static final class Builder {
    private static final int MEMORY_OVERHEAD_BYTES = 40;

    private final int region;
    private final long first;
    private final Output out = new Output(128);
    private final Packing entry = new Packing();
    private final int memoryKeyBytes;
    private int count;
    private int memories;

    Builder(ActorId actor, int region, long first) {
      this.memoryKeyBytes = actor.keyBytes() + MEMORY_OVERHEAD_BYTES;
      this.region = region;
      this.first = first;
      out.writeInt(region).writeLong(first).writeInt(0).writeInt(0);
    }

    void add(Update update, Answer answer) {
      entry.write(update.id(), update.method(), 0, out);
      Answers.write(answer, out);
      count++;
      memories += update.id().named() || answer instanceof Answer.Rejected ? 1 : 0;
    }

    int weightBytes() {
      return out.size() + memories * memoryKeyBytes;
    }

    Verdicts build() {
      out.setInt(COUNT_AT, count);
      out.setInt(COUNT_AT + Integer.BYTES, weightBytes());
      return new Verdicts(region, first, count, weightBytes(), out.toBytes());
    }
  }
}
