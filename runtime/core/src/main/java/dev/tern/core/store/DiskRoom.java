package dev.tern.core.store;

/** How much room a node's disk has for other regions' guests. Ordinals are on the wire. */
public enum DiskRoom {
  AMPLE,
  /** It takes all that is shipped, but a guest that could do as well elsewhere should leave. */
  TIGHT,
  /** It takes no more rows. */
  SHORT;

  public DiskRoom orLess(DiskRoom other) {
    return compareTo(other) > 0 ? this : other;
  }
}
