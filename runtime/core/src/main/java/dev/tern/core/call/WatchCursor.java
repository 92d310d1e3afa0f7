package dev.tern.core.call;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.Base64;

/**
 * The place of one value among those of a watch. A watcher keeps the mark of the last value that it
 * was given, and nothing else has to survive for it to resume without going backwards.
 *
 * @param version the actor's confirmed version, which every region agrees on
 * @param cluster tells clusters apart, since two that were restored use the same regions and epochs
 * @param region where the value was evaluated
 * @param epoch of the actor's shard in that region
 * @param serial of the evaluation in that epoch. It orders the tentative views of one version.
 * @param restores how many regions had been recovered or promoted by then
 * @param digest of what a watcher would see, or 0 if any value would be news
 */
public record WatchCursor(
    long version, int cluster, int region, long epoch, long serial, int restores, long digest) {
  /** Comes before every value. */
  public static final WatchCursor START = new WatchCursor(0, 0, 0, 0, 0, 0, 0);

  /** How a watch ends that has seen a version which was taken back. */
  public static final Answer UNDONE =
      new Answer.Invalid(
          Answer.Flaw.NOT_FOUND,
          "the actor is older than it was, after a restore or a promotion; start a new watch");

  /** Less than any leap. */
  private static final long LEAST_LEAP = 1L << 20;

  /** No actor has had so many updates, and every floor lies above it. */
  private static final long LEAST_FLOOR = 1L << 40;

  /** Whether a value with this mark is news to a watcher that has seen the other. */
  public boolean follows(WatchCursor seen) {
    return isLaterThan(seen) && version >= seen.version && digest != seen.digest;
  }

  /**
   * Whether this is a later value with a lower version than the other. A copy may only have to
   * catch up, but data may also have been lost.
   */
  public boolean fallsShortOf(WatchCursor seen) {
    return version < seen.version && isLaterThan(seen);
  }

  /** Whether the actor may have leapt since the other mark, and so have left that behind. */
  public boolean mayHaveLeaptFrom(WatchCursor seen) {
    return seen.version > 0 && version >= LEAST_FLOOR && version - seen.version >= LEAST_LEAP;
  }

  /** Whether a caller that has the other mark must hear of this one, if only to check its own. */
  public boolean concerns(WatchCursor seen) {
    return follows(seen) || fallsShortOf(seen) || mayHaveLeaptFrom(seen);
  }

  /** Whether a restore or a promotion may have come between the other mark and this. */
  public boolean mayFollowRewindSince(WatchCursor other) {
    return cluster != other.cluster || restores > other.restores;
  }

  private boolean isLaterThan(WatchCursor seen) {
    return cluster != seen.cluster
        || region != seen.region
        || (epoch != seen.epoch ? epoch > seen.epoch : serial > seen.serial);
  }

  /** The same place, as if the actor had had this version there. */
  public WatchCursor atVersion(long other) {
    return new WatchCursor(other, cluster, region, epoch, serial, restores, digest);
  }

  /** The same place, after which even an equal value is news. */
  public WatchCursor withoutDigest() {
    return new WatchCursor(version, cluster, region, epoch, serial, restores, 0);
  }

  /** The place after which this mark's own value is news, and no earlier one. */
  public WatchCursor justBefore() {
    return new WatchCursor(version, cluster, region, epoch, Math.max(0, serial - 1), restores, 0);
  }

  /** The mark as URL-safe text. */
  public String token() {
    Output out = new Output(32);
    write(out);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toBytes());
  }

  /**
   * Reads a {@link #token}.
   *
   * @throws Malformed if the text is not one
   */
  public static WatchCursor parse(String token) {
    try {
      Input in = new Input(Base64.getUrlDecoder().decode(token));
      WatchCursor mark = read(in);
      in.expectEnd();
      return mark;
    } catch (IllegalArgumentException e) {
      throw new Malformed("this is not a mark");
    }
  }

  void write(Output out) {
    out.writeVarLong(version).writeVarLong(region).writeVarLong(epoch).writeVarLong(serial);
    out.writeVarLong(restores).writeLong(digest).writeInt(cluster);
  }

  static WatchCursor read(Input in) {
    long version = in.readVarLong();
    int region = in.readVarInt();
    long epoch = in.readVarLong();
    long serial = in.readVarLong();
    int restores = in.readVarInt();
    long digest = in.readLong();
    // Clients may hold tokens that end here, from before wire format 9.
    int cluster = in.remaining() == 0 ? 0 : in.readInt();
    return new WatchCursor(version, cluster, region, epoch, serial, restores, digest);
  }
}
