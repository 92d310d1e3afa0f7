package dev.tern.core.call;

import dev.tern.api.spi.Answer;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.VersionLeaps;
import java.util.Base64;

/**
 * The place of one value among those of a watch. A watcher keeps the mark of the last value that it
 * was given, and nothing else has to survive for it to resume without going backwards.
 *
 * @param version the actor's confirmed version, which every region agrees on
 * @param region where the value was evaluated
 * @param epoch of the actor's shard in that region
 * @param serial of the evaluation in that epoch. It orders the tentative views of one version.
 * @param restores how many regions had been recovered or promoted by then
 * @param digest of what a watcher would see, or 0 if any value would be news
 */
public record WatchCursor(
    long version, int region, long epoch, long serial, int restores, long digest) {
  /** Comes before every value. */
  public static final WatchCursor START = new WatchCursor(0, 0, 0, 0, 0, 0);

  /** How a watch ends whose mark is {@linkplain #undoes undone}. */
  public static final Answer UNDONE =
      new Answer.Invalid(
          Answer.Flaw.NOT_FOUND,
          "the actor is older than it was, after a restore or a promotion; start a new watch");

  /** Whether a value with this mark is news to a watcher that has seen the other. */
  public boolean follows(WatchCursor seen) {
    boolean later =
        region != seen.region || (epoch != seen.epoch ? epoch > seen.epoch : serial > seen.serial);
    return later && version >= seen.version && digest != seen.digest;
  }

  /** Whether the actor has gone back since the other mark, so that waiting would not help. */
  public boolean undoes(WatchCursor seen) {
    return restores > seen.restores && VersionLeaps.wentBack(seen.version, version);
  }

  /**
   * Whether a later owner of the shard has less than the other mark. A copy may only have to catch
   * up, but data may also have been lost, so the watcher's caller is told.
   */
  public boolean fallsShortOf(WatchCursor seen) {
    return version < seen.version && region == seen.region && epoch > seen.epoch;
  }

  /** The same place, after which even an equal value is news. */
  public WatchCursor withoutDigest() {
    return new WatchCursor(version, region, epoch, serial, restores, 0);
  }

  /** The place after which this mark's own value is news, and no earlier one. */
  public WatchCursor justBefore() {
    return new WatchCursor(version, region, epoch, Math.max(0, serial - 1), restores, 0);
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
    out.writeVarLong(restores).writeLong(digest);
  }

  static WatchCursor read(Input in) {
    return new WatchCursor(
        in.readVarLong(),
        in.readVarInt(),
        in.readVarLong(),
        in.readVarLong(),
        in.readVarInt(),
        in.readLong());
  }
}
