package dev.tern.testkit.tasks;

import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/**
 * A service that answers differently each time, as a clock or a database would. It also knows the
 * steps that were posted on a result of work, and those whose work a later run did again.
 */
public record OutsideWorld(RandomGenerator random, Set<String> posted, Set<String> redone) {
  public OutsideWorld(RandomGenerator random) {
    this(random, new HashSet<>(), new TreeSet<>());
  }
}
