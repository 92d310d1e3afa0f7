package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The codec of a record, class, array or collection: a value that a state may hold twice. */
public interface CompoundCodec<T> extends Codec<T> {
  /** Raise this in a release whose nodes must not run what earlier compilers generated. */
  int REVISION = 1;

  /** That of the compiler, if this codec was generated. */
  default int revision() {
    return 0;
  }

  /**
   * Reads the value from its own bytes, whether or not it has been met before.
   *
   * @param target the collection, or the object of a class, to fill; or null to make one
   */
  @Nullable T readInto(@Nullable T target, Input in, int depth);

  /** The old fields of a record or class, which it reads only to compute new ones. */
  default List<Field> migrated() {
    return List.of();
  }

  @Override
  default @Nullable T read(Input in, int depth) {
    return in.sharing() instanceof SharedReading sharing
        ? sharing.read(this, null, in, depth)
        : readInto(null, in, depth);
  }
}
