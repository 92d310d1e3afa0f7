package dev.tern.api.spi.codec;

import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.SharedWriting.Note;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * The mutable objects of a copy, each with its original, in the order of their places. It tells
 * which of them have been changed since.
 */
@SuppressWarnings("ReferenceEquality")
final class CopiedObjects {
  static final int NO_COPY = -1;

  private final List<Note> originals;
  private final List<Note> copies;
  private final int depth;
  private final BitSet judged = new BitSet();
  private final BitSet unchanged = new BitSet();
  private final Output before = new Output();
  private final Output after = new Output();
  private final IdentityIndex byIdentity;
  private int lastFound;

  CopiedObjects(FieldCopier.Copied copied, int depth) {
    this.originals = copied.originals();
    this.copies = copied.copies();
    this.depth = depth;
    byIdentity = new IdentityIndex(copies.stream().map(Note::object).toArray(), copies.size());
    for (int i = 0; i < copies.size(); i++) {
      byIdentity.add(i);
    }
  }

  /** The index of an object among the copies, or {@link #NO_COPY}. */
  int indexOf(Object object) {
    // Most are asked for in their order, which saves a miss of the cache for each.
    boolean isNext = lastFound + 1 < copies.size() && copies.get(lastFound + 1).object() == object;
    lastFound = isNext ? lastFound + 1 : byIdentity.find(object);
    return lastFound;
  }

  Note original(int index) {
    return originals.get(index);
  }

  /** Whether the copy has its original's bytes, and at each place the object that it had. */
  boolean isUnchanged(int index) {
    if (!judged.get(index)) {
      judged.set(index);
      Note original = originals.get(index);
      List<Note> were = write(original.object(), original.codec(), before);
      List<Note> are = write(copies.get(index).object(), original.codec(), after);
      if (Arrays.equals(before.array(), 0, before.size(), after.array(), 0, after.size())
          && holdsWhatItHeld(index, were, are)) {
        judged.set(index, index + are.size());
        unchanged.set(index, index + are.size());
      }
    }
    return unchanged.get(index);
  }

  private boolean holdsWhatItHeld(int index, List<Note> were, List<Note> are) {
    for (int i = 0; i < are.size(); i++) {
      boolean adapterMakesItAnew = were.get(i).object() != originals.get(index + i).object();
      if (are.get(i).object() != copies.get(index + i).object() && !adapterMakesItAnew) {
        return false;
      }
    }
    return true;
  }

  @SuppressWarnings("unchecked") // The object, or its original, was written with this codec.
  private List<Note> write(Object object, Codec<?> codec, Output out) {
    SharedWriting sharing = new SharedWriting();
    out.setSharing(sharing);
    out.setStateWriting(StateWriting.byFields());
    ((Codec<Object>) codec).write(object, out.truncate(0), depth);
    return sharing.notes();
  }
}
