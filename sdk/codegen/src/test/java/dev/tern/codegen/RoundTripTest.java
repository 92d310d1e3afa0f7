package dev.tern.codegen;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.Field;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class RoundTripTest {
  @Provide
  Arbitrary<Chest> chests() {
    return Combinators.combine(
            Arbitraries.forType(Chest.Primitives.class).useAllConstructors().injectNull(0.1),
            Arbitraries.forType(Chest.Boxes.class).useAllConstructors().injectNull(0.1),
            Arbitraries.forType(Chest.Packed.class).useAllConstructors().injectNull(0.1),
            scalars(),
            containers(),
            Arbitraries.strings().list().ofMaxSize(3))
        .as(
            (primitives, boxes, packed, scalars, containers, labels) -> {
              Chest chest = new Chest();
              chest.primitives = primitives;
              chest.boxes = boxes;
              chest.packed = packed;
              chest.scalars = scalars;
              chest.containers = containers;
              chest.labels.clear();
              chest.labels.addAll(labels);
              return chest;
            });
  }

  @Property(tries = 300)
  void stateComesBackEqualAndEncodesToTheSameBytes(@ForAll("chests") Chest chest) {
    byte[] bytes = encode(chest);

    Chest back = decode(bytes);

    assertThat(back).usingRecursiveComparison().isEqualTo(chest);
    assertThat(encode(back)).isEqualTo(bytes);
  }

  @Property(tries = 300)
  void changingAPrimitiveMovesNoOtherByte(@ForAll("chests") Chest chest, @ForAll long coins) {
    byte[] before = encode(chest);
    chest.coins = coins;
    byte[] after = encode(chest);

    assertThat(after).hasSameSizeAs(before);
    assertThat(IntStream.range(0, after.length).filter(i -> before[i] != after[i]))
        .hasSizeLessThanOrEqualTo(Long.BYTES);
  }

  @Property(tries = 300)
  void stateThatEndsEarlyIsMalformed(@ForAll("chests") Chest chest, @ForAll int where) {
    byte[] bytes = encode(chest);
    byte[] cut = Arrays.copyOf(bytes, 1 + Math.floorMod(where, bytes.length - 1));

    assertThatThrownBy(() -> decode(cut)).isInstanceOf(Malformed.class);
  }

  @Property(tries = 200)
  void damageAnywhereIsMalformedOrReadable(
      @ForAll("chests") Chest chest, @ForAll @IntRange(min = 1, max = 255) int flips) {
    byte[] bytes = encode(chest);
    for (int i = 0; i < bytes.length; i++) {
      bytes[i] ^= (byte) flips;
      Throwable thrown = catchThrowable(() -> decode(bytes));
      bytes[i] ^= (byte) flips;
      if (thrown != null) {
        assertThat(thrown).isInstanceOf(Malformed.class);
      }
    }
  }

  @Test
  void aSetWithNoOrderOfItsOwnHasOneEncoding() {
    List<Integer> numbers = List.of(17, 1, 33, 5);
    Set<Integer> roomy = new HashSet<>(1024);
    roomy.addAll(numbers);

    assertThat(encode(holding(roomy)))
        .isEqualTo(encode(holding(new HashSet<>(numbers))))
        .isEqualTo(encode(holding(Set.copyOf(numbers))));
    assertThat(decode(encode(holding(new LinkedHashSet<>(numbers)))).containers.set())
        .containsExactlyElementsOf(numbers);
  }

  @Test
  void whatCouldNotBeReadBackIsNotWritten() {
    Chest cyclic = new Chest();
    cyclic.chain = new Chest.Link();
    cyclic.chain.next = cyclic.chain;
    Chest subclassed = new Chest();
    subclassed.chain = new Chest.Link() {};
    Chest reversed = new Chest();
    reversed.containers =
        new Chest.Containers(
            null, null, null, new TreeMap<>(Comparator.reverseOrder()), Optional.empty());

    assertThatThrownBy(() -> encode(cyclic)).hasMessageContaining("holds itself");
    assertThatThrownBy(() -> encode(subclassed)).hasMessageContaining("do not store subclasses");
    assertThatThrownBy(() -> encode(reversed)).hasMessageContaining("comparator");
  }

  @Test
  void theDeepestStateThatIsWrittenCanBeRead() {
    Chest chest = new Chest();
    for (int i = 0; i < Codec.MAX_DEPTH; i++) {
      Chest.Link link = new Chest.Link();
      link.next = chest.chain;
      chest.chain = link;
    }

    assertThat(decode(encode(chest))).usingRecursiveComparison().isEqualTo(chest);
  }

  @Test
  void endlessNestingIsMalformedInKnownAndUnknownFields() {
    for (String first : List.of("chain", "unknown")) {
      Output out = new Output().writeByte(2).writeInt(structTag(first));
      for (int i = 0; i < 100_000; i++) {
        out.writeByte(2).writeInt(structTag("next"));
      }

      assertThatThrownBy(() -> decode(out.writeByte(0).toBytes()))
          .isInstanceOf(Malformed.class)
          .hasMessageContaining("nest");
    }
  }

  @Test
  void argumentsThatAreTooShortOrTooLongDoNotRunTheMethod() {
    Chest chest = new Chest();
    for (int length : new int[] {7, 9}) {
      byte[] arguments = new byte[length];
      Arrays.fill(arguments, (byte) 1);

      assertThatThrownBy(
              () ->
                  ChestType.INSTANCE.invoke(
                      chest, ChestType.ADD.id(), new Input(arguments), null, new Output()))
          .isInstanceOf(Malformed.class);
    }
    assertThat(chest.coins).isZero();
  }

  private static Arbitrary<Chest.Scalars> scalars() {
    Arbitrary<Long> seconds = Arbitraries.longs().between(-1L << 54, 1L << 54);
    Arbitrary<Integer> nanos = Arbitraries.integers().between(0, 999_999_999);
    return Combinators.combine(
            Arbitraries.strings().injectNull(0.1),
            Arbitraries.of(Chest.Metal.class).injectNull(0.1),
            Combinators.combine(seconds, nanos).<Instant>as(Instant::ofEpochSecond).injectNull(0.1),
            Combinators.combine(seconds, nanos).<Duration>as(Duration::ofSeconds),
            Combinators.combine(Arbitraries.longs(), Arbitraries.longs()).as(UUID::new))
        .as(Chest.Scalars::new);
  }

  private static Arbitrary<Chest.Containers> containers() {
    Arbitrary<String> words = Arbitraries.strings().ofMaxLength(5).injectNull(0.1);
    return Combinators.combine(
            words.list().injectNull(0.1),
            Arbitraries.integers().list().map(LinkedHashSet::new),
            Arbitraries.maps(words, Arbitraries.longs().injectNull(0.1).list().ofMaxSize(3))
                .ofMaxSize(4)
                .map(LinkedHashMap::new),
            Arbitraries.maps(Arbitraries.integers(), words).ofMaxSize(4).map(TreeMap::new),
            words.optional().injectNull(0.1))
        .as(Chest.Containers::new);
  }

  private static Chest holding(Set<Integer> set) {
    Chest chest = new Chest();
    chest.containers = new Chest.Containers(null, set, null, null, Optional.empty());
    return chest;
  }

  private static int structTag(String field) {
    return Field.idOf(field) << 8 | 16;
  }

  private static byte[] encode(Chest chest) {
    Output out = new Output();
    ChestType.INSTANCE.writeState(chest, out);
    return out.toBytes();
  }

  private static Chest decode(byte[] bytes) {
    return ChestType.INSTANCE.readState(new Input(bytes));
  }
}
