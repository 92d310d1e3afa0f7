package dev.tern.core.data;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;

/**
 * What the rows of one region's store still hold of an erased actor.
 *
 * @param mark a replica that has this erasure mark, or a later one, has those very rows. It is 0 if
 *     the region has not answered.
 * @param left in words
 */
public record ActorRemains(int region, long mark, List<String> left) {
  public static List<ActorRemains> listIn(byte[] result) {
    return new Input(result)
        .readList(
            in ->
                new ActorRemains(
                    in.readVarInt(), in.readVarLong(), in.readList(Input::readString)));
  }

  public static byte[] toResult(List<ActorRemains> all) {
    return new Output().writeList(all, ActorRemains::write).toBytes();
  }

  private void write(Output out) {
    out.writeVarLong(region).writeVarLong(mark).writeList(left, (it, to) -> to.writeString(it));
  }
}
