package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The method that each of one stream's {@linkplain dev.tern.core.NumberedKey numbered keys} was
 * used for. Consecutive numbers of one method are one range.
 */
public final class KeyMethods {
  private record Range(long start, long end, int method) {}

  private final TreeMap<Long, Range> byStart = new TreeMap<>();

  /** A number keeps the first method that it is given. */
  public void add(long number, int method) {
    Range before = startingBy(number);
    if (before != null && number < before.end()) {
      return;
    }
    boolean goesOn = before != null && before.end() == number && before.method() == method;
    long start = goesOn ? before.start() : number;
    byStart.put(start, new Range(start, number + 1, method));
  }

  /** Whether the number is known to have been used for another method. */
  public boolean contradicts(long number, int method) {
    return startingBy(number) instanceof Range it && number < it.end() && it.method() != method;
  }

  public void forgetBelow(long floor) {
    while (!byStart.isEmpty() && byStart.firstEntry().getValue().end() <= floor) {
      byStart.pollFirstEntry();
    }
  }

  public int rangeCount() {
    return byStart.size();
  }

  /** The floor must be the one that it was written with. */
  public static KeyMethods read(Input in, long floor) {
    KeyMethods methods = new KeyMethods();
    long end = floor;
    for (int left = in.readCount(); left > 0; left--) {
      long start = end + in.readVarLong();
      end = start + in.readVarLong();
      methods.byStart.put(start, new Range(start, end, in.readInt()));
    }
    return methods;
  }

  /** Forgets what lies below the floor, and writes the rest. */
  public void write(Output out, long floor) {
    forgetBelow(floor);
    out.writeVarLong(byStart.size());
    long end = floor;
    for (Range range : byStart.values()) {
      long start = Math.max(floor, range.start());
      out.writeVarLong(start - end).writeVarLong(range.end() - start).writeInt(range.method());
      end = range.end();
    }
  }

  private @Nullable Range startingBy(long number) {
    Map.Entry<Long, Range> entry = byStart.floorEntry(number);
    return entry == null ? null : entry.getValue();
  }
}
