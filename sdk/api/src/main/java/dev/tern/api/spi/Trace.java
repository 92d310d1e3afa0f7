package dev.tern.api.spi;

import java.util.HexFormat;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A span of a sampled W3C trace, under which a call's own spans are to hang. */
public record Trace(long traceHigh, long traceLow, long span) {
  /** Only versions after 00 may have more fields. */
  private static final Pattern TRACEPARENT =
      Pattern.compile("(?!ff|00.{54})[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}(-.*)?");

  /**
   * Reads a {@code traceparent} header. Null if there is none, if it is not sampled, or if it is
   * malformed, which the standard says must not fail the call.
   */
  public static @Nullable Trace parse(@Nullable String traceparent) {
    if (traceparent == null || !TRACEPARENT.matcher(traceparent).matches()) {
      return null;
    }
    Trace trace =
        new Trace(
            HexFormat.fromHexDigitsToLong(traceparent, 3, 19),
            HexFormat.fromHexDigitsToLong(traceparent, 19, 35),
            HexFormat.fromHexDigitsToLong(traceparent, 36, 52));
    boolean sampled = (HexFormat.fromHexDigits(traceparent, 53, 55) & 1) == 1;
    return sampled && (trace.traceHigh | trace.traceLow) != 0 && trace.span != 0 ? trace : null;
  }

  public static Trace read(Input in) {
    return new Trace(in.readLong(), in.readLong(), in.readLong());
  }

  public void write(Output out) {
    out.writeLong(traceHigh).writeLong(traceLow).writeLong(span);
  }

  public String traceId() {
    return HexFormat.of().toHexDigits(traceHigh) + HexFormat.of().toHexDigits(traceLow);
  }

  public String spanId() {
    return HexFormat.of().toHexDigits(span);
  }
}
