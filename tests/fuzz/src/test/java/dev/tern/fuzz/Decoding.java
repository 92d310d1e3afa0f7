package dev.tern.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.core.port.Message;
import java.lang.management.ManagementFactory;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;

/** What every decoder owes to input that it cannot trust. */
public final class Decoding {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long FIXED_BYTES = 1 << 20;
  private static final long BYTES_A_BYTE = 100;

  private Decoding() {}

  /**
   * Decodes, and returns nothing if the input is {@link Malformed}. Any other exception is a
   * finding, and so is allocating out of proportion to the input.
   */
  public static <T> Optional<T> bounded(int inputBytes, Supplier<T> decoder) {
    // The first run may load classes, which allocates far more than decoding does.
    Optional<T> _ = attempt(decoder);
    long before = THREADS.getCurrentThreadAllocatedBytes();
    Optional<T> decoded = attempt(decoder);
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - before)
        .as("bytes allocated for an input of %d", inputBytes)
        .isLessThan(FIXED_BYTES + BYTES_A_BYTE * inputBytes);
    return decoded;
  }

  /** As {@link #bounded}. What decodes must also come through another hop unchanged. */
  public static void message(byte[] bytes, Function<Input, ? extends Message> reader) {
    bounded(bytes.length, () -> encode(reader.apply(new Input(bytes))))
        .ifPresent(sent -> assertThat(encode(reader.apply(new Input(sent)))).isEqualTo(sent));
  }

  public static byte[] encode(Message message) {
    Output out = new Output();
    message.write(out);
    return out.toBytes();
  }

  private static <T> Optional<T> attempt(Supplier<T> decoder) {
    try {
      return Optional.ofNullable(decoder.get());
    } catch (Malformed e) {
      return Optional.empty();
    }
  }
}
