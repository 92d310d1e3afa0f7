package dev.tern.core.data;

import java.util.Map;
import java.util.TreeMap;

/**
 * What a migration has found and done.
 *
 * @param actors how many were looked at
 * @param left how many of them still have an old field
 * @param leftByField the same for each such field, as in {@code Player.level}
 * @param failure why one of them could not be migrated, or empty
 */
public record MigrationCount(
    long actors, long migrated, long left, Map<String, Long> leftByField, String failure) {
  public static final MigrationCount NONE = new MigrationCount(0, 0, 0, Map.of(), "");

  public MigrationCount plus(MigrationCount more) {
    Map<String, Long> sums = new TreeMap<>(leftByField);
    more.leftByField.forEach((field, count) -> sums.merge(field, count, Long::sum));
    return new MigrationCount(
        actors + more.actors,
        migrated + more.migrated,
        left + more.left,
        sums,
        failure.isEmpty() ? more.failure : failure);
  }
}
