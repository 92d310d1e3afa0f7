package dev.tern.core.state;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.List;

/**
 * The versions that an actor has leapt over. Whoever has seen one of them saw a history that was
 * taken back. journal/number-floors.md has the argument.
 */
public record VersionGaps(List<Gap> gaps) {
  public static final VersionGaps NONE = new VersionGaps(List.of());

  /** A leap is far longer, and a query sees no version of a save that has more updates. */
  private static final long MOST_OF_A_SAVE = 1L << 20;

  /** Beyond this the two oldest become one, which takes the versions between them for lost. */
  private static final int MOST_KEPT = 8;

  /** The last version that was saved before a leap, and the first after it. */
  public record Gap(long from, long to) {}

  /** The gaps once an actor that was saved at one version has been saved at another. */
  public VersionGaps afterSave(long from, long to) {
    if (to - from <= 2 * MOST_OF_A_SAVE) {
      return this;
    }
    List<Gap> more = new ArrayList<>(gaps);
    more.add(new Gap(from, to));
    if (more.size() > MOST_KEPT) {
      Gap oldest = more.removeFirst();
      more.set(0, new Gap(oldest.from, more.getFirst().to));
    }
    return new VersionGaps(List.copyOf(more));
  }

  public boolean contains(long version) {
    return gaps.stream().anyMatch(it -> it.from < version && version < it.to - MOST_OF_A_SAVE);
  }

  public boolean isEmpty() {
    return gaps.isEmpty();
  }

  public static VersionGaps read(Input in) {
    return new VersionGaps(in.readList(it -> new Gap(it.readVarLong(), it.readVarLong())));
  }

  public Output write(Output out) {
    out.writeList(gaps, (gap, to) -> to.writeVarLong(gap.from).writeVarLong(gap.to));
    return out;
  }
}
