package dev.tern.api.spi.codec;

/** Finds the objects of an array by their identity. It boxes nothing, unlike a map. */
final class IdentityIndex {
  private final Object[] objects;

  /** Open addressing. A slot holds an index plus one. */
  private final int[] slots;

  /** Has room for {@code count} of the objects, and holds none yet. */
  IdentityIndex(Object[] objects, int count) {
    this.objects = objects;
    this.slots = new int[4 * Integer.highestOneBit(Math.max(1, count))];
  }

  /** Adds the object at this index, and returns the last one that it was added at, or -1. */
  int add(int index) {
    int at = slotOf(objects[index]);
    int earlier = slots[at] - 1;
    slots[at] = index + 1;
    return earlier;
  }

  /** The last index that the object was added at, or -1. */
  int find(Object object) {
    return slots[slotOf(object)] - 1;
  }

  @SuppressWarnings("ReferenceEquality")
  private int slotOf(Object object) {
    int mask = slots.length - 1;
    int at = System.identityHashCode(object) & mask;
    while (slots[at] != 0 && objects[slots[at] - 1] != object) {
      at = (at + 1) & mask;
    }
    return at;
  }
}
