package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.random.RandomGenerator;

/**
 * A random number that is drawn for each fence, and kept beside the epoch that it is granted. A
 * store that has gone back grants its epochs again, so only the two together name an owner.
 *
 * <p>In a batch, a fence and a read it follows the shard's number, which then bears a flag. Up to
 * disk format 8 there was neither, and such bytes read as {@link #NONE}.
 */
public final class EpochToken {
  /** Of an epoch that was granted before there were tokens, and of a batch that has no owner. */
  public static final int NONE = 0;

  /** Above every shard, and within a number of two bytes. */
  private static final int FOLLOWS = 1 << 13;

  private EpochToken() {}

  /** Never {@link #NONE}. */
  public static int draw(RandomGenerator random) {
    int token = random.nextInt();
    return token == NONE ? draw(random) : token;
  }

  /** Writes a number, called the head, that has the shard. The token follows it. */
  public static Output write(Output out, int shard, int token) {
    return token == NONE
        ? out.writeVarLong(shard)
        : out.writeVarLong(shard | FOLLOWS).writeInt(token);
  }

  public static int shardOf(int head) {
    return head & ~FOLLOWS;
  }

  /** Reads what follows a head. */
  public static int read(int head, Input in) {
    return (head & FOLLOWS) == 0 ? NONE : in.readInt();
  }
}
