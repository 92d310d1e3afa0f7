package dev.tern.codegen;

import dev.tern.api.Actor;
import dev.tern.api.Instances;
import dev.tern.api.Query;
import dev.tern.api.Update;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** An actor that holds every kind of value. */
@Actor(Instances.MULTI)
class Chest {
  enum Metal {
    TIN,
    GOLD
  }

  record Primitives(boolean z, byte b, short s, char c, int i, long l, float f, double d) {}

  record Boxes(Boolean z, Byte b, Short s, Character c, Integer i, Long l, Float f, Double d) {}

  record Packed(
      boolean[] z, byte[] b, short[] s, char[] c, int[] i, long[] l, float[] f, double[] d) {}

  record Scalars(String text, Metal metal, Instant at, Duration lasting, UUID id) {}

  record Containers(
      List<String> list,
      Set<Integer> set,
      Map<String, List<Long>> map,
      SortedMap<Integer, String> sorted,
      Optional<String> maybe) {}

  static class Link {
    @Nullable Link next;
  }

  @Nullable Primitives primitives;
  @Nullable Boxes boxes;
  @Nullable Packed packed;
  @Nullable Scalars scalars;
  @Nullable Containers containers;
  @Nullable Link chain;
  final Deque<String> labels = new ArrayDeque<>(List.of("new"));
  long coins;

  @Update
  long add(long more) {
    coins += more;
    return coins;
  }

  @Update
  void label(String label) {
    labels.add(label);
  }

  @Query
  long coins() {
    return coins;
  }
}
