package dev.tern.core.sequencer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.call.VerdictRun.Kind;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StoredState;

/**
 * A page of the sequencer's verdicts on consecutive updates from one region, in runs.
 *
 * @param weightBytes about what the region must write to take the page
 */
public record VerdictPage(int region, long first, int count, int weightBytes, byte[] bytes) {
  private static final int COUNT_AT = Integer.BYTES + Long.BYTES;

  /** Takes one run. The method is given only for a named update. */
  public interface Visitor {
    void run(VerdictRun run, int method);
  }

  public static VerdictPage of(byte[] bytes) {
    Input in = new Input(bytes);
    return new VerdictPage(in.readInt(), in.readLong(), in.readInt(), in.readInt(), bytes);
  }

  public long last() {
    return first + count - 1;
  }

  public void forEach(Visitor visitor) {
    Input in = new Input(bytes);
    in.skip(COUNT_AT + 2 * Integer.BYTES);
    while (in.remaining() > 0) {
      VerdictRun run = VerdictRun.read(in);
      visitor.run(run, run.first().named() ? in.readInt() : 0);
    }
  }

  /** A page being filled. */
  static final class Builder {
    private static final int MEMORY_OVERHEAD_BYTES = 40;

    private final int region;
    private final long first;
    private final Output out;
    private final VerdictRun.Builder run = new VerdictRun.Builder();
    private final int memoryKeyBytes;
    private int count;
    private int runs;
    private int keys;

    /** Begins with the verdicts on a batch, which are likely to take about as many bytes. */
    Builder(ActorId actor, int region, UpdateBatch opening) {
      this.out = new Output(opening.bytes().length + 64);
      this.memoryKeyBytes = actor.keyBytes() + MEMORY_OVERHEAD_BYTES;
      this.region = region;
      this.first = opening.first();
      out.writeInt(region).writeLong(first).writeInt(0).writeInt(0);
    }

    /** The verdict is {@code Confirmed}, {@code Rejected} or {@code InDoubt}. */
    void add(RecordedUpdate update, Answer verdict) {
      CallId id = update.id();
      if (verdict instanceof Answer.Confirmed it && it.result() != null) {
        add(Kind.CONFIRMED, id, it.version(), it.result());
      } else if (verdict instanceof Answer.Confirmed it) {
        endRun();
        new VerdictRun(Kind.CONFIRMED, id, 1, it.version(), StoredState.NO_BYTES).write(out);
        count++;
        runs++;
      } else if (verdict instanceof Answer.InDoubt) {
        add(Kind.UNKNOWN, id, 0, StoredState.NO_BYTES);
      } else if (((Answer.Rejected) verdict).lost()) {
        add(Kind.LOST, id, 0, StoredState.NO_BYTES);
      } else {
        add(Kind.REJECTED, id, 0, ((Answer.Rejected) verdict).reason().getBytes(UTF_8));
      }
      if (id.named()) {
        endRun();
        out.writeInt(update.method());
        keys++;
      }
    }

    /** The copy deletes each batch under a key of its own, and so may the sequencer its page. */
    void countBatch() {
      keys++;
    }

    int runs() {
      return runs;
    }

    int weightBytes() {
      return out.size() + run.sizeBytes() + keys * memoryKeyBytes;
    }

    VerdictPage build() {
      endRun();
      out.setInt(COUNT_AT, count);
      out.setInt(COUNT_AT + Integer.BYTES, weightBytes());
      return new VerdictPage(region, first, count, weightBytes(), out.toBytes());
    }

    private void add(Kind kind, CallId id, long version, byte[] payload) {
      if (!run.continuedBy(kind, id, version)) {
        endRun();
      }
      count++;
      run.add(kind, id, version, payload);
    }

    private void endRun() {
      if (!run.isEmpty()) {
        run.flushTo(out);
        runs++;
      }
    }
  }
}
