package dev.tern.api.spi.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.NewerArgument;
import dev.tern.api.spi.Output;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Stores a constant by its name, so that constants may be added and reordered. */
public final class EnumCodec<E extends Enum<E>> implements Codec<E> {
  private final Shape.EnumOf shape;
  private final E[] constants;
  private final byte[][] names;

  /**
   * @param spelled the constants as the compiler saw them, which {@code storedNames} follows
   * @throws LinkageError if the enum has been replaced since
   */
  public EnumCodec(
      String name,
      E[] constants,
      List<String> spelled,
      List<String> storedNames,
      List<String> dropped) {
    Declarations.requireConstants(name, constants, spelled);
    this.shape = new Shape.EnumOf(name, spelled, storedNames, dropped);
    this.constants = constants;
    this.names = storedNames.stream().map(each -> each.getBytes(UTF_8)).toArray(byte[][]::new);
  }

  @Override
  public Shape shape() {
    return shape;
  }

  @Override
  public void write(@Nullable E value, Output out, int depth) {
    ArrayCodecs.writeBytes(value == null ? null : names[value.ordinal()], out);
  }

  @Override
  public @Nullable E read(Input in, int depth) {
    int size = Sizes.read(in);
    if (size == Sizes.NULL) {
      return null;
    }
    int start = in.skip(size);
    for (int i = 0; i < names.length; i++) {
      if (names[i].length == size
          && Arrays.equals(names[i], 0, size, in.array(), start, start + size)) {
        return constants[i];
      }
    }
    String stored = new String(in.array(), start, Math.min(size, 100), UTF_8);
    String problem =
        "%s has no constant %s; if it was removed or renamed, put it back"
            .formatted(shape.name(), stored);
    throw shape.dropped().contains(stored) ? new Malformed(problem) : new NewerArgument(problem);
  }
}
