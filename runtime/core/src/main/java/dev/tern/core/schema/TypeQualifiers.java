package dev.tern.core.schema;

/** What a schema says of types that have the same bytes. Earlier releases said less. */
public enum TypeQualifiers {
  NONE,

  /** It marks classes, but one that has no class looks as if it had no marks. */
  CLASSES,

  /**
   * It also marks deques and sorted sets and maps, and says so. Only fingerprints had this form.
   */
  COLLECTIONS,

  /** As stored beside those fingerprints: with a digest of each initial value, now passed over. */
  INITIAL_VALUES,

  /** It has no such digests, and has the parameters of tasks. */
  TASKS,

  /** It also has the marks of the results of updates and tasks. */
  ALL;

  boolean ofTasks() {
    return compareTo(TASKS) >= 0;
  }

  boolean ofCollections() {
    return compareTo(COLLECTIONS) >= 0;
  }
}
