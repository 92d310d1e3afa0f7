package dev.tern.core.store;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.List;

/**
 * All that a store holds of one shard, as of one instant.
 *
 * @param epoch the last that was granted, or 0 if none was or that is not known
 */
public record StoredShard(long epoch, List<Store.Entry> rows) {
  public static StoredShard read(Input in) {
    return new StoredShard(in.readVarLong(), in.readList(Store.Entry::read));
  }

  public void write(Output out) {
    out.writeVarLong(epoch).writeList(rows, Store.Entry::write);
  }
}
