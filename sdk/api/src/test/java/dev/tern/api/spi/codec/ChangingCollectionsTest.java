package dev.tern.api.spi.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** An argument may be a thread-safe collection that changes while it is written. */
final class ChangingCollectionsTest {
  @Test
  void aSetArrivesWhole() {
    Set<String> online = new ConcurrentSkipListSet<>(List.of("ana", "bo", "cy"));
    Codec<Set<String>> codec = CollectionCodec.set(new Meddling(online), LinkedHashSet::new);

    assertThat(sent(codec, online)).containsExactly("ana", "bo", "cy");
  }

  @Test
  void soDoesAMap() {
    Map<String, String> rooms = new ConcurrentSkipListMap<>(Map.of("a", "x", "b", "y", "cy", "z"));
    Codec<Map<String, String>> codec =
        new MapCodec<>(new Meddling(rooms.keySet()), Codecs.STRING, LinkedHashMap::new);

    assertThat(sent(codec, rooms)).containsOnlyKeys("a", "b", "cy");
  }

  @Test
  void anElementThatIsMetTwiceIsSentOnce() {
    Codec<Set<String>> codec = CollectionCodec.set(Codecs.STRING, LinkedHashSet::new);
    Output twice = new Output();
    Output once = new Output();

    codec.write(new Rejoining(), twice, 0);
    codec.write(Set.of("ana"), once, 0);

    assertThat(twice.toBytes()).isEqualTo(once.toBytes());
  }

  /** A concurrent set as it seems while "ana" leaves it and joins again. */
  private static final class Rejoining extends AbstractSet<String> {
    @Override
    public Iterator<String> iterator() {
      return List.of("ana", "ana").iterator();
    }

    @Override
    public Spliterator<String> spliterator() {
      return Spliterators.spliteratorUnknownSize(iterator(), Spliterator.CONCURRENT);
    }

    @Override
    public int size() {
      return 1;
    }
  }

  private static <T> @Nullable T sent(Codec<T> codec, T value) {
    Output out = new Output();
    codec.write(value, out, 0);
    return codec.read(new Input(out.toBytes()), 0);
  }

  /** Takes "cy" away as it writes, as another thread might. */
  private record Meddling(Set<String> names) implements Codec<String> {
    @Override
    public Shape shape() {
      return Codecs.STRING.shape();
    }

    @Override
    public void write(@Nullable String value, Output out, int depth) {
      names.remove("cy");
      Codecs.STRING.write(value, out, depth);
    }

    @Override
    public @Nullable String read(Input in, int depth) {
      return Codecs.STRING.read(in, depth);
    }
  }
}
