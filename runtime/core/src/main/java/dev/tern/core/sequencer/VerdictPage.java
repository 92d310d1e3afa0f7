package dev.tern.core.sequencer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.CallId;
import dev.tern.core.Limits;
import dev.tern.core.call.VerdictRun;
import dev.tern.core.call.VerdictRun.Kind;
import dev.tern.core.shard.StoreKeys;
import dev.tern.core.state.RecordedUpdate;
import dev.tern.core.state.StoredState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A page of the sequencer's verdicts on consecutive updates from one region, in runs. A <i>bare</i>
 * one has no results or reasons, and names the whole page, which that region has stored.
 *
 * @param weightBytes about what the region must write to take the page
 */
public record VerdictPage(int region, long first, int count, int weightBytes, byte[] bytes) {
  private static final int COUNT_AT = Integer.BYTES + Long.BYTES;

  private static final int RUNS_AT = COUNT_AT + 2 * Integer.BYTES;

  /** Comes before the runs of a bare page, with its {@link Original}. No run begins so. */
  private static final int BARE = 0x7F;

  /** Names a whole page: the region that sent it, and its ticket there. */
  public record Original(int sender, long ticket, int checksum) {
    public static Original read(Input in) {
      return new Original(in.readVarInt(), in.readVarLong(), in.readInt());
    }

    public Output write(Output out) {
      return out.writeVarLong(sender).writeVarLong(ticket).writeInt(checksum);
    }
  }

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

  /** Null unless the page is bare. */
  public @Nullable Original original() {
    return readOriginal(body());
  }

  public byte[] key(ActorId actor) {
    return StoreKeys.outbox(StoreKeys.Role.HOME, actor, region, first);
  }

  /** About what the sequencer holds of it. */
  int heldBytes() {
    return bytes[RUNS_AT] == BARE
        ? Math.min(weightBytes, bytes.length + Limits.KEY_BYTES)
        : weightBytes;
  }

  VerdictPage bare(Original original) {
    Output out = new Output(256).writeRaw(bytes, 0, RUNS_AT);
    return withoutPayloads(original.write(out.writeByte(BARE)));
  }

  /** The same verdicts and versions, with no results or reasons. */
  public VerdictPage withoutPayloads() {
    return original() != null ? this : withoutPayloads(new Output(256).writeRaw(bytes, 0, RUNS_AT));
  }

  private VerdictPage withoutPayloads(Output out) {
    forEach(
        (run, method) -> {
          run.withoutPayloads().write(out);
          if (run.first().named()) {
            out.writeInt(method);
          }
        });
    return of(out.toBytes());
  }

  /** One page of several that follow on from each other. */
  static VerdictPage join(List<VerdictPage> parts) {
    VerdictPage opening = parts.getFirst();
    if (parts.size() == 1) {
      return opening;
    }
    int weightBytes = parts.stream().mapToInt(VerdictPage::weightBytes).sum();
    Output out = new Output(weightBytes).writeInt(opening.region).writeLong(opening.first);
    out.writeInt((int) (parts.getLast().last() - opening.first + 1)).writeInt(weightBytes);
    parts.forEach(part -> out.writeRaw(part.bytes, RUNS_AT, part.bytes.length - RUNS_AT));
    return of(out.toBytes());
  }

  private Input body() {
    return new Input(bytes, RUNS_AT, bytes.length - RUNS_AT);
  }

  private @Nullable Original readOriginal(Input body) {
    if (bytes[RUNS_AT] != BARE) {
      return null;
    }
    body.skip(1);
    return Original.read(body);
  }

  public void forEach(Visitor visitor) {
    Input in = body();
    readOriginal(in);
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

    /** The copy deletes each batch under a key of its own, and so may the sequencer its page. */
    private int keys = 1;

    /** For the verdicts on a batch, which are likely to take about as many bytes. */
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
