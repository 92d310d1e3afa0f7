package dev.tern.parts;

import static dev.tern.parts.IndexPartition.GAP;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tern.api.Hosts;
import dev.tern.api.Letter;
import dev.tern.api.Ranking;
import dev.tern.api.Rejected;
import dev.tern.api.Tern;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Finds ids, such as players' keys, by one value of each: exactly, by a range or by a prefix. An
 * index holds either text or numbers. It follows its actors by letters, and so lags by a moment.
 * Each region reads its own copy, also while it is cut off.
 */
@Hosts(IndexPartition.class)
public record ValueIndex(String name) {
  private static final int PARTITIONS = 128;
  private static final int MOST_BYTES = Ranking.MOST_NAME_BYTES - 1;

  /** Sorts after every character that text may hold. */
  private static final String LAST = Character.toString(Character.MAX_CODE_POINT);

  /** An id and its value. A number is given in decimal. */
  public record Hit(String id, String text) {
    /** The value, in an index of numbers. */
    public long number() {
      return Long.parseLong(text);
    }
  }

  /** Some of an index, in order of value and then of id. */
  public record Range(String index, String from, String before, boolean ofNumbers) {
    /** The rest of it, for the next page. */
    public Range after(Hit last) {
      String value = ofNumbers ? textOf(last.number()) : last.text();
      return new Range(index, value + GAP + last.id() + GAP, before, ofNumbers);
    }

    /** Up to a thousand. */
    public CompletableFuture<List<Hit>> first(Tern tern, int count) {
      int most = Partitions.checkedRows(count);
      return Partitions.askAll(
              PARTITIONS,
              it -> IndexPartitionRef.of(tern, index + "." + it).scan(from, before, most))
          .thenApply(
              all ->
                  all.stream()
                      .flatMap(List::stream)
                      .map(it -> new Ranking.Entry(it, 0))
                      .sorted(Partitions.BEST_FIRST)
                      .limit(most)
                      .map(it -> it.name().split(GAP, 2))
                      .map(it -> new Hit(it[1], ofNumbers ? Long.toString(numberIn(it[0])) : it[0]))
                      .toList());
    }
  }

  /**
   * Sets an id's value, in place of any that it had. Send all letters about one id from one actor,
   * so that they keep their order.
   *
   * @throws Rejected if the two take over 254 bytes together
   */
  public Letter put(String id, String text) {
    if ((checked(id) + checked(text)).getBytes(UTF_8).length > MOST_BYTES) {
      throw new Rejected("an id and its value may take " + MOST_BYTES + " bytes in an index");
    }
    return partitionOf(id).put(id, Optional.of(text));
  }

  public Letter put(String id, long number) {
    return put(id, textOf(number));
  }

  public Letter remove(String id) {
    return partitionOf(checked(id)).put(id, Optional.empty());
  }

  public Range equalTo(String text) {
    return between(text, text);
  }

  public Range startingWith(String prefix) {
    return new Range(name, checked(prefix), prefix + LAST, false);
  }

  /** Both ends are included. Text is in the order of its code points. */
  public Range between(String least, String most) {
    return new Range(name, checked(least), checked(most) + "\1", false);
  }

  public Range between(long least, long most) {
    return new Range(name, textOf(least), textOf(most) + "\1", true);
  }

  private IndexPartitionRef.Letters partitionOf(String id) {
    return IndexPartitionRef.to(name + "." + Partitions.of(id.hashCode(), PARTITIONS));
  }

  private static String textOf(long number) {
    return HexFormat.of().toHexDigits(number ^ Long.MIN_VALUE);
  }

  private static long numberIn(String text) {
    return HexFormat.fromHexDigitsToLong(text) ^ Long.MIN_VALUE;
  }

  private static String checked(String text) {
    if (text.contains(GAP) || text.contains(LAST) || !UTF_8.newEncoder().canEncode(text)) {
      throw new Rejected("text in an index is whole characters, other than U+0000 and U+10FFFF");
    }
    return text;
  }
}
