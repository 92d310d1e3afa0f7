package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one decoded state that this build does not declare, so that it can write back what
 * another build stored. They stay with the very object that they were read for. A value that the
 * actor makes anew has none.
 */
public final class UnknownFields {
  /** The unknown fields of one struct, as they were encoded. */
  public static final class Remainder {
    private final Output bytes = new Output(32);
    private int count;

    int count() {
      return count;
    }

    void write(Output out) {
      out.writeRaw(bytes.array(), 0, bytes.size());
    }
  }

  private final IdentityHashMap<Object, Remainder> remainders = new IdentityHashMap<>();

  private UnknownFields() {}

  /** Passes over a field whose tag has been read, and adds it to the struct's earlier ones. */
  public static Remainder skip(int tag, Input in, @Nullable Remainder earlier) {
    Remainder remainder = earlier == null ? new Remainder() : earlier;
    int start = in.position();
    Field.skip(tag, in);
    remainder.bytes.writeInt(tag).writeRaw(in.array(), start, in.position() - start);
    remainder.count++;
    return remainder;
  }

  /** Notes with the input what was passed over in reading a struct, and returns the struct. */
  public static <T> T attach(T struct, @Nullable Remainder remainder, Input in) {
    if (remainder != null) {
      keptWith(in).remainders.put(struct, remainder);
    }
    return struct;
  }

  static UnknownFields keptWith(Input in) {
    UnknownFields all = in.unknownFields() instanceof UnknownFields it ? it : new UnknownFields();
    in.setUnknownFields(all);
    return all;
  }

  @Nullable Remainder of(Object struct) {
    return remainders.get(struct);
  }
}
