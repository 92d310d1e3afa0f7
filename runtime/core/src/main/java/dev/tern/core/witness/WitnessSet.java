package dev.tern.core.witness;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.shard.Shard;
import dev.tern.core.shard.StoreKeys;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The nodes whose disks witness one shard of a database. The shard stores their names, and the
 * batch that changes them is witnessed by most of the old set and most of the new. So whatever
 * moment the database goes back to, most of the set that it then names hold a later mark.
 */
final class WitnessSet {
  /** An even set would bear no more failures than the next smaller one. */
  private static final int SMALL = 3;

  private static final int LARGE = 5;

  private final Shard shard;
  private final Runnable saved;
  private List<String> names = List.of();

  /** The set before, until the batch that replaces it is known to be witnessed. */
  private List<String> former = List.of();

  private boolean named;
  private boolean unsaved = true;
  private boolean saving;

  WitnessSet(Shard shard, Runnable saved) {
    this.shard = shard;
    this.saved = saved;
  }

  void restore(byte[] stored) {
    Input in = new Input(stored);
    names = in.readList(Input::readString);
    former = in.readList(Input::readString);
    named = true;
    unsaved = false;
  }

  /** A shard that names nobody yet takes those that there are. */
  void assume(List<String> preferred) {
    if (!named || names.isEmpty()) {
      names = chosen(preferred, List.of());
    }
  }

  boolean contains(String node) {
    return names.contains(node) || former.contains(node);
  }

  boolean most(Predicate<String> test) {
    return most(names, test) && (former.isEmpty() || most(former, test));
  }

  /**
   * Whether most have answered and hold a mark. One that holds none may have lost its disk, and
   * counts only if all have answered, since there is then nobody left to wait for.
   */
  boolean heard(Predicate<String> answered, Predicate<String> holdsMark) {
    Predicate<String> counts = answered.and(holdsMark);
    return (most(names, counts) || names.stream().allMatch(answered))
        && (most(former, counts) || former.stream().allMatch(answered));
  }

  /** Whether the names that the shard has, or is storing, are not the ones that it works by. */
  boolean unsaved() {
    return unsaved;
  }

  boolean settledOn(List<String> preferred) {
    return !unsaved
        && former.isEmpty()
        && Set.copyOf(names).equals(Set.copyOf(chosen(preferred, names)));
  }

  /** Takes one step towards these. All that the shard was opened with must be witnessed. */
  void moveTo(List<String> preferred) {
    if (saving) {
      return;
    }
    if (unsaved || !former.isEmpty()) {
      former = List.of();
    } else {
      former = names;
      names = chosen(preferred, former);
    }
    named = true;
    unsaved = false;
    saving = true;
    Output value = new Output().writeList(names, WitnessSet::write);
    shard.put(StoreKeys.witnessNames(), value.writeList(former, WitnessSet::write).toBytes());
    shard.afterCommit(
        () -> {
          saving = false;
          saved.run();
        });
  }

  /** One that is away keeps its place while there is nobody to take it, since it may return. */
  private static List<String> chosen(List<String> preferred, List<String> before) {
    return Stream.concat(preferred.stream(), before.stream())
        .distinct()
        .limit(preferred.size() >= LARGE ? LARGE : SMALL)
        .toList();
  }

  private static boolean most(List<String> set, Predicate<String> test) {
    int passed = 0;
    for (String node : set) {
      passed += test.test(node) ? 1 : 0;
    }
    return 2 * passed > set.size();
  }

  private static void write(String node, Output out) {
    out.writeString(node);
  }
}
