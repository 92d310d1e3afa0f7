package dev.tern.core.task;

import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Shape.Primitive;
import dev.tern.api.spi.codec.Widening;
import dev.tern.core.schema.Catalog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Judges a run's calls by the steps of disk format 6, which hold only a hash of their bytes.
 * Nothing records which numbers a build has widened since, so this looks for widths that give that
 * hash.
 */
final class EarlierFingerprints {
  /** What one run may hash in vain. A call counts for more than its bytes. */
  private static final long MOST_BYTES = 8 << 20;

  private static final int BYTES_A_CALL = 256;

  /** Most widenings are from the first two. */
  private static final List<List<Primitive>> WIDTHS_TO_TRY =
      List.of(
          List.of(Primitive.INT, Primitive.FLOAT),
          List.of(Primitive.INT, Primitive.FLOAT, Primitive.SHORT, Primitive.BYTE));

  /** Narrows some fields. Those from {@code next} on may be added to them. */
  private record Guess(Map<String, Shape> narrowed, int next) {}

  private final Catalog catalog;
  private final List<CallContent> calls = new ArrayList<>();

  /** The fields of the steps that have been matched, in the shapes that they had. */
  private final Map<String, Shape> settled = new HashMap<>();

  private long matched;
  private long bytesLeft = MOST_BYTES;

  EarlierFingerprints(Catalog catalog, long start) {
    this.catalog = catalog;
    this.matched = start;
  }

  void add(CallContent call) {
    calls.add(call);
  }

  /** Whether the calls since the last step that was matched lead to this one's fingerprint. */
  boolean match(long logged) {
    EarlierArguments first = new EarlierArguments(catalog, settled);
    boolean found = leadsTo(logged, first);
    List<Map.Entry<String, Shape>> open =
        first.fieldsMet().entrySet().stream()
            .filter(it -> !settled.containsKey(it.getKey()))
            .toList();
    found = found || WIDTHS_TO_TRY.stream().anyMatch(widths -> search(logged, open, widths));
    first.fieldsMet().forEach(settled::putIfAbsent);
    matched = logged;
    calls.clear();
    return found;
  }

  /** Tries one field, then two, and so on. */
  private boolean search(long logged, List<Map.Entry<String, Shape>> open, List<Primitive> widths) {
    long costBytes = calls.stream().mapToLong(it -> BYTES_A_CALL + it.sizeBytes()).sum();
    Queue<Guess> failed = new ArrayDeque<>(List.of(new Guess(settled, 0)));
    while (bytesLeft > 0 && failed.poll() instanceof Guess shorter) {
      for (int i = shorter.next; i < open.size() && bytesLeft > 0; i++) {
        for (Shape shape : formsOf(open.get(i).getValue(), widths).skip(1).toList()) {
          Map<String, Shape> narrowed = new HashMap<>(shorter.narrowed);
          narrowed.put(open.get(i).getKey(), shape);
          if (leadsTo(logged, new EarlierArguments(catalog, narrowed))) {
            settled.putAll(narrowed);
            return true;
          }
          bytesLeft -= costBytes;
          failed.add(new Guess(narrowed, i + 1));
        }
      }
    }
    return false;
  }

  private boolean leadsTo(long logged, EarlierArguments arguments) {
    long fingerprint = matched;
    try {
      for (CallContent call : calls) {
        fingerprint = call.fingerprintAfter(fingerprint, arguments::rewrite);
      }
    } catch (Malformed _) {
      return false;
    }
    return fingerprint == logged;
  }

  /** A shape, and then each from which it can have been widened. */
  private static Stream<Shape> formsOf(Shape shape, List<Primitive> widths) {
    return switch (shape.bare()) {
      case Primitive it ->
          Stream.concat(
              Stream.of(it),
              widths.stream().filter(from -> from != it && Widening.widens(from, it)));
      case Shape.Boxed(Primitive it) ->
          formsOf(it, widths).map(form -> new Shape.Boxed((Primitive) form));
      case Shape.ArrayOf(Primitive it) ->
          formsOf(it, widths).map(form -> new Shape.ArrayOf((Primitive) form));
      case Shape.OptionalOf(Shape it) -> formsOf(it, widths).map(Shape.OptionalOf::new);
      case Shape.ListOf(Shape it, boolean isDeque) ->
          formsOf(it, widths).map(form -> new Shape.ListOf(form, isDeque));
      case Shape.SetOf it when it.equals(EarlierArguments.IN_ORDER) ->
          Stream.of(it, EarlierArguments.SORTED);
      case Shape.SetOf(Shape it, boolean isSorted) ->
          formsOf(it, widths).map(form -> new Shape.SetOf(form, isSorted));
      case Shape.MapOf(Shape keys, Shape values, boolean isSorted) ->
          formsOf(keys, widths)
              .flatMap(
                  key -> formsOf(values, widths).map(it -> new Shape.MapOf(key, it, isSorted)));
      default -> Stream.of(shape);
    };
  }
}
