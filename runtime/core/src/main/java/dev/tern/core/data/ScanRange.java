package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.ActorId;
import dev.tern.core.Limits;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The actors of one type whose keys have a prefix, from a position in a shard on.
 *
 * <p>A position is an id as the store's keys hold it, which begins with its length. So those actors
 * lie in one run for each length, between the actors of other types.
 *
 * @param asleepIn if not 0, only the actors whose headers hold a sleeping run of this task
 */
public record ScanRange(
    int type,
    byte[] prefix,
    boolean states,
    byte[] from,
    int asleepIn,
    @Nullable CallSearch calls) {
  /** Each length that an id may have, as it is written, in the order of the store. */
  private static final List<byte[]> LENGTHS =
      IntStream.rangeClosed(Integer.BYTES, Integer.BYTES + Limits.KEY_BYTES)
          .mapToObj(it -> new Output().writeVarLong(it).toBytes())
          .sorted(Arrays::compareUnsigned)
          .toList();

  public ScanRange(int type, byte[] prefix, boolean states, byte[] from) {
    this(type, prefix, states, from, 0, null);
  }

  public static byte[] positionOf(ActorId actor) {
    return new Output(actor.bytes().length + 2).writeBytes(actor.bytes()).toBytes();
  }

  public static ScanRange read(int type, byte[] arguments) {
    Input in = new Input(arguments);
    return new ScanRange(
        type,
        in.readBytes(),
        in.readBoolean(),
        in.readBytes(),
        in.remaining() > 0 ? in.readInt() : 0,
        in.remaining() > 0 ? CallSearch.read(in) : null);
  }

  byte[] toArguments() {
    Output out = new Output().writeBytes(prefix).writeBoolean(states).writeBytes(from);
    if (calls != null) {
      calls.write(out.writeInt(0));
    }
    return (asleepIn == 0 ? out : out.writeInt(asleepIn)).toBytes();
  }

  public boolean includes(ActorId actor) {
    int end = Integer.BYTES + prefix.length;
    return actor.type() == type
        && actor.keyBytes() >= prefix.length
        && Arrays.equals(actor.bytes(), Integer.BYTES, end, prefix, 0, prefix.length);
  }

  /** The first position from this one on at which such an actor could lie, or null. */
  public byte @Nullable [] seek(byte[] position) {
    int found = Collections.binarySearch(LENGTHS, position, Arrays::compareUnsigned);
    for (int i = found >= 0 ? found : Math.max(0, -found - 2); i < LENGTHS.size(); i++) {
      if (new Input(LENGTHS.get(i)).readVarInt() >= Integer.BYTES + prefix.length) {
        byte[] run =
            new Output().writeRaw(LENGTHS.get(i)).writeInt(type).writeRaw(prefix).toBytes();
        int shared = Math.min(position.length, run.length);
        int order = Arrays.compareUnsigned(position, 0, shared, run, 0, run.length);
        if (order <= 0) {
          return order == 0 ? position : run;
        }
      }
    }
    return null;
  }
}
