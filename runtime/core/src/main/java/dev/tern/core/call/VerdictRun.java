package dev.tern.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.CallId;
import java.util.function.BiConsumer;

/**
 * Verdicts of one kind on consecutively numbered updates of one client. The sequencer packs a run
 * once, and it is stored, pushed, kept and delivered as it is, so only the client looks at each.
 *
 * @param first a named id is a run of one
 * @param firstVersion of the first update if they are confirmed; the rest follow on.
 * @param payloads each update's result or reason, packed by {@link ResultDeltaCodec}; empty if they
 *     were not kept
 */
public record VerdictRun(Kind kind, CallId first, int count, long firstVersion, byte[] payloads) {
  /** No run reaches across a multiple of this, so each lies within one page of a copy's archive. */
  public static final int SPAN = 1024;

  /** The objection in the tentative answer to an update that is to be rejected as lost. */
  public static final String WITHDRAWN =
      "the update was lost with its host or overtaken, and will be rejected unless another region has taken its idempotency key";

  public static final Answer LOST =
      new Answer.Rejected(
          "the update was lost with its host, or overtaken by a later one of its client; submit it again under a new id",
          true);

  private static final Answer UNKNOWN =
      new Answer.InDoubt("the client was away for longer than outcomes are kept");

  private static final byte[] NO_PAYLOADS = {};

  /** Ordinals are on disk. */
  public enum Kind {
    CONFIRMED,
    REJECTED,
    /** No epoch journaled the updates. */
    LOST,
    /** Whatever became of them has been forgotten. */
    UNKNOWN,
    /** Confirmed at or before the run's first version. It outlives the runs that hold results. */
    CONFIRMED_RANGE;

    private static final Kind[] ALL = values();
  }

  /** A run of a kind that needs no payloads. */
  public static VerdictRun bare(Kind kind, CallId first, int count) {
    return new VerdictRun(kind, first, count, 0, NO_PAYLOADS);
  }

  /** Says only that the updates were confirmed, and that this version contains them all. */
  public static VerdictRun confirmedRange(CallId first, int count, long version) {
    return new VerdictRun(Kind.CONFIRMED_RANGE, first, count, version, NO_PAYLOADS);
  }

  /** The first number of the span that holds this one. */
  public static long spanOf(long number) {
    return number - number % SPAN;
  }

  public long start() {
    return first.sequence();
  }

  /** The number after the last. */
  public long end() {
    return first.sequence() + count;
  }

  public boolean confirmed() {
    return kind == Kind.CONFIRMED;
  }

  public VerdictRun withClient(long client) {
    return new VerdictRun(kind, first.withClient(client), count, firstVersion, payloads);
  }

  public VerdictRun withoutPayloads() {
    return new VerdictRun(kind, first, count, firstVersion, NO_PAYLOADS);
  }

  /** The verdict on one of the run's numbers. */
  public Answer verdictOn(long number) {
    Input in = new Input(payloads);
    byte[] payload = NO_PAYLOADS;
    int index = (int) (number - start());
    for (int i = 0; i <= index; i++) {
      payload = next(payload, in);
    }
    return verdict(index, payload);
  }

  public void forEach(BiConsumer<CallId, Answer> action) {
    Input in = new Input(payloads);
    byte[] payload = next(NO_PAYLOADS, in);
    for (int i = 0; i < count; i++) {
      Answer verdict = verdict(i, payload);
      // Unpacked first, because the action owns the result that this one is like.
      payload = i + 1 < count ? next(payload, in) : NO_PAYLOADS;
      action.accept(new CallId(first.named(), first.client(), start() + i), verdict);
    }
  }

  public static VerdictRun read(Input in) {
    VerdictRun run =
        new VerdictRun(
            in.readEnum(Kind.ALL),
            CallId.read(in),
            in.readVarInt(),
            in.readVarLong(),
            in.readBytes());
    if (run.count < 1 || run.count > SPAN) {
      throw new Malformed("a run holds " + run.count + " verdicts");
    }
    return run;
  }

  public void write(Output out) {
    writeHead(kind, first, count, firstVersion, out).writeBytes(payloads);
  }

  private static Output writeHead(
      Kind kind, CallId first, int count, long firstVersion, Output out) {
    first.write(out.writeByte(kind.ordinal()));
    return out.writeVarLong(count).writeVarLong(firstVersion);
  }

  private byte[] next(byte[] previous, Input in) {
    return payloads.length == 0 ? NO_PAYLOADS : ResultDeltaCodec.read(previous, in);
  }

  private Answer verdict(int index, byte[] payload) {
    boolean kept = payloads.length > 0;
    return switch (kind) {
      case CONFIRMED -> new Answer.Confirmed(firstVersion + index, kept ? payload : null);
      case REJECTED -> new Answer.Rejected(kept ? new String(payload, UTF_8) : "not kept", false);
      case LOST -> LOST;
      case UNKNOWN -> UNKNOWN;
      case CONFIRMED_RANGE -> new Answer.Confirmed(firstVersion, null);
    };
  }

  /** A run being filled. It can be used again once it has been written. */
  public static final class Builder {
    private final Output payloads = new Output();
    private Kind kind = Kind.CONFIRMED;
    private CallId first = CallId.NONE;
    private int count;
    private long firstVersion;
    private byte[] previous = NO_PAYLOADS;

    public boolean isEmpty() {
      return count == 0;
    }

    public int sizeBytes() {
      return payloads.size();
    }

    /** Whether a verdict may join those already here. The version is 0 unless it is confirmed. */
    public boolean continuedBy(Kind nextKind, CallId id, long version) {
      return nextKind == kind
          && !first.named()
          && !id.named()
          && id.client() == first.client()
          && id.sequence() == first.sequence() + count
          && id.sequence() % SPAN != 0
          && (kind != Kind.CONFIRMED || version == firstVersion + count);
    }

    /** Adds a verdict with its result, or its reason in UTF-8. */
    public void add(Kind nextKind, CallId id, long version, byte[] payload) {
      if (count++ == 0) {
        kind = nextKind;
        first = id;
        firstVersion = version;
        previous = NO_PAYLOADS;
      }
      ResultDeltaCodec.write(payload, previous, payloads);
      previous = payload;
    }

    /** Writes what {@link VerdictRun#read} reads, and starts afresh. */
    public void flushTo(Output out) {
      writeHead(kind, first, count, firstVersion, out)
          .writeBytes(payloads.array(), 0, payloads.size());
      payloads.truncate(0);
      count = 0;
    }
  }
}
