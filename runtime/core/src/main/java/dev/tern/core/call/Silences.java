package dev.tern.core.call;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;

/**
 * How long ago the clients of a lease's watches last showed life. A host that hears no more of the
 * lease counts their presence from then. It is no later than the truth, so nobody leaves late. And
 * for a client who answers its pings it is at most 5 s old, so he has 7 s to come back. Time in
 * which the gateway could not have heard him is left out.
 *
 * @param longestMs the longest silence of those who are not late
 * @param leaseAgeMs when this was sent, so that the host can tell if it was held up
 * @param behind whether the caller has lately stalled, or is slow to ask for its watches
 */
public record Silences(int longestMs, List<Late> late, long leaseAgeMs, boolean behind) {
  /** A gateway pings a client who has been silent for so long. */
  public static final long PING_MS = 3500;

  /** A ping and its answer take no longer, but on a slow link. */
  public static final long LATE_MS = 4000;

  /** How often a lease is renewed while any of its clients is pinged. */
  public static final long RENEW_MS = 1000;

  /** After two unanswered pings, and before a lease of presence would run out the first time. */
  public static final long GONE_MS = 8300;

  public record Late(long watch, int silentMs) {}

  void write(Output out) {
    out.writeVarLong(longestMs)
        .writeList(late, (it, to) -> to.writeLong(it.watch).writeVarLong(it.silentMs));
    out.writeVarLong(leaseAgeMs).writeBoolean(behind);
  }

  static Silences read(Input in) {
    return new Silences(
        in.readVarInt(),
        in.readList(from -> new Late(from.readLong(), from.readVarInt())),
        in.readVarLong(),
        in.readBoolean());
  }
}
