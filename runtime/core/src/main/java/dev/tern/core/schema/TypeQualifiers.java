package dev.tern.core.schema;

/** What a schema says of types that have the same bytes. Earlier releases said less. */
public enum TypeQualifiers {
  NONE,

  /** It marks classes, but one that has no class looks as if it had no marks. */
  CLASSES,

  /** It also marks deques and sorted sets and maps, and says so. Fingerprints are of this form. */
  COLLECTIONS,

  /** It also has initial values. */
  ALL;

  boolean ofCollections() {
    return this == COLLECTIONS || this == ALL;
  }
}
