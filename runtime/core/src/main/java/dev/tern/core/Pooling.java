package dev.tern.core;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;

/**
 * How a call stands to a gateway's <em>pool</em>: one sequence of numbers for the updates that all
 * its sockets send to a crowded multi-instance actor. The copy then has an account for the gateway,
 * and none for its players. It only lists each player's key in a page of its store, which the key
 * itself names, and reads that page if the key comes again. See journal/pooled-updates.md.
 */
public sealed interface Pooling {
  /** A pool's numbers lie above this, and below those that a {@link NumberedKey} spells. */
  long BELOW_NUMBERS = 1L << 47;

  /** Whether an id is a pool's. */
  static boolean numbers(CallId id) {
    return !id.named() && id.sequence() > BELOW_NUMBERS && !NumberedKey.spells(id);
  }

  void write(Output out);

  /**
   * Where a key is listed, if it was pooled. On a call, it says that an earlier one may have been.
   *
   * @param pool the client under which the gateway numbers
   * @param second by the region's time, when the player's client made the key
   */
  record Page(long pool, long second) implements Pooling {
    /** No clock gets so far. */
    static final long MOST_SECONDS = 1L << 40;

    public static Page read(Input in) {
      return new Page(in.readLong(), readSecond(in));
    }

    @Override
    public void write(Output out) {
      out.writeLong(pool).writeVarLong(second);
    }
  }

  /**
   * The key of a call that bears a pool's number. No earlier call under it can have been applied.
   *
   * @param after the pool's number for the same socket's last update of the actor, if it had one.
   *     While the copy holds that update, this one passes none that it would have to remember.
   */
  record Key(CallId id, long second, long after) implements Pooling {
    /** The socket's last update of the actor is not known to have been pooled. */
    public static final long AFTER_UNKNOWN = 0;

    /** It was pooled, and its sequencer has decided it. */
    public static final long AFTER_VERDICT = 1;

    public static Key read(Input in) {
      CallId id = CallId.numbered(in.readLong(), in.readVarLong());
      return new Key(id, readSecond(in), in.readVarLong());
    }

    @Override
    public void write(Output out) {
      out.writeLong(id.client()).writeVarLong(id.sequence());
      out.writeVarLong(second).writeVarLong(after);
    }
  }

  private static long readSecond(Input in) {
    long second = in.readVarLong();
    if (second < 0 || second >= Page.MOST_SECONDS) {
      throw new Malformed("the second of a key's page is out of range");
    }
    return second;
  }
}
