package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.FieldCopier.Copied;
import dev.tern.api.spi.codec.FieldCopier.Slot;
import dev.tern.api.spi.codec.SharedReading.Linked;
import dev.tern.api.spi.codec.SharedWriting.Note;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The migrations of one record or object, as it loads.
 *
 * <p>Each method gets its own copy of the old fields, so nothing else sees what it changes. Where
 * its result holds a copy that it has left as it was, the new field gets the stored object, and so
 * what was one object stays one.
 */
@SuppressWarnings("ReferenceEquality")
public final class StructMigration {
  private record OldField(Slot slot, @Nullable Object value, List<Linked> linked) {}

  private final Input in;
  private final int depth;
  private final List<OldField> found = new ArrayList<>();

  /** What earlier methods have kept of the stored objects of classes: those, or changed copies. */
  private @Nullable IdentityHashMap<Object, Object> keptAs;

  /** {@code depth} is that of the fields. */
  public StructMigration(Input in, int depth) {
    this.in = in;
    this.depth = depth;
  }

  /** Reads an old field whose tag has been read, unless it is only the mark of one. */
  public void read(Field old, Codec<?> codec, int tag, Input fields) {
    if (Migrations.isMark(tag)) {
      return;
    }
    SharedReading sharing = fields.sharing();
    int firstLink = sharing == null ? 0 : sharing.nextLink();
    Object value = codec.read(old.open(tag, fields), depth);
    List<Linked> linked = sharing == null ? List.of() : sharing.linkedSince(firstLink);
    found.add(new OldField(Slot.of(old, codec, false), value, linked));
  }

  /** Prepares to call the method that takes these fields. Null if none of them was stored. */
  public @Nullable MethodRun begin(Field... sources) {
    List<OldField> taken = new ArrayList<>();
    for (OldField old : found) {
      for (Field source : sources) {
        if (old.slot.field() == source) {
          taken.add(old);
        }
      }
    }
    return taken.isEmpty() ? null : new MethodRun(taken);
  }

  /** One call of a {@link dev.tern.api.MigratedFrom} method. */
  public final class MethodRun {
    private final List<OldField> sources;
    private final List<@Nullable Object> arguments;

    /** For each mutable object of the arguments, the stored one of which it is a copy. */
    private final IdentityHashMap<Object, Note> origins;

    /** At how many places outside these old fields the state holds each of their objects. */
    private final IdentityHashMap<Object, Integer> placesElsewhere = new IdentityHashMap<>(0);

    /** The origins, once they are needed. */
    private final Set<Object> storedObjects = Collections.newSetFromMap(new IdentityHashMap<>(0));

    private MethodRun(List<OldField> sources) {
      this.sources = sources;
      List<Slot> slots = new ArrayList<>();
      List<@Nullable Object> stored = new ArrayList<>();
      for (OldField source : sources) {
        slots.add(source.slot);
        stored.add(source.value);
        for (Linked it : source.linked) {
          int left = placesElsewhere.getOrDefault(it.object(), it.places());
          placesElsewhere.put(it.object(), left - it.placesHere());
        }
      }
      Copied copied =
          new FieldCopier(slots, in.unknownFields(), depth, _ -> List.of()).copy(stored);
      arguments = copied.values();
      origins = new IdentityHashMap<>(copied.copies().size());
      for (int i = 0; i < copied.copies().size(); i++) {
        origins.put(copied.copies().get(i).object(), copied.originals().get(i));
      }
    }

    /** The method's copy of an old field, or {@code absent} if that was not stored. */
    @SuppressWarnings("unchecked") // It was read with the codec of its parameter.
    public <T> @Nullable T argument(Field old, @Nullable T absent) {
      for (int i = 0; i < sources.size(); i++) {
        if (sources.get(i).slot.field() == old) {
          return (T) arguments.get(i);
        }
      }
      return absent;
    }

    /** The value of the new field: what the method returned, just as a later load will give it. */
    @SuppressWarnings("unchecked") // It is read back with the same codec.
    public <T> @Nullable T finish(Field target, Codec<T> codec, @Nullable T result) {
      return (T) keep(Slot.of(target, codec, false), result);
    }

    /** The same for a final field, which holds {@code own}. */
    @SuppressWarnings("unchecked") // It is read back with the same codec.
    public <T> void finishInto(T own, Field target, RefillingCodec<T> codec, @Nullable T result) {
      codec.replaceContents(own, (T) keep(Slot.of(target, codec, true), result));
    }

    private @Nullable Object keep(Slot target, @Nullable Object result) {
      Copied copied =
          new FieldCopier(List.of(target), in.unknownFields(), depth, this::storedAmong)
              .copy(Collections.singletonList(result));
      for (int i = 0; i < copied.originals().size(); i++) {
        Object returned = copied.originals().get(i).object();
        if (origins.get(returned) instanceof Note origin) {
          boolean isRefilled = target.isFinal() && returned == result;
          requireOne(origin, isRefilled ? returned : copied.copies().get(i).object(), target);
        }
      }
      return copied.values().getFirst();
    }

    /** Throws if the new field holds {@code kept}, and another field something else, for it. */
    private void requireOne(Note origin, Object kept, Slot target) {
      boolean isSplit = kept != origin.object() && isHeldElsewhere(origin);
      if (origin.isOfClass() && timesGiven(origin) == 0) {
        if (keptAs == null) {
          keptAs = new IdentityHashMap<>(origins.size());
        }
        isSplit |= keptAs.put(origin.object(), kept) instanceof Object other && other != kept;
      }
      if (isSplit) {
        throw new Malformed(
            "the migration %s.%s would make two of a %s that another field holds too; return it unchanged, and not for a final field, or else return a copy"
                .formatted(
                    target.field().owner(),
                    target.field().name(),
                    origin.codec().shape().describe()));
      }
    }

    private List<Note> storedAmong(List<Note> returned) {
      IdentityHashMap<Object, Boolean> unchanged = new IdentityHashMap<>(origins.size());
      List<Note> stored = new ArrayList<>();
      for (Note it : returned) {
        if (origins.get(it.object()) instanceof Note origin
            && !isOwnCollection(origin)
            && origin.isLoadedBy(it.codec())
            && isUnchanged(it.object(), origin, unchanged)) {
          stored.add(new Note(origin.object(), it.codec(), it.place()));
        }
      }
      return stored;
    }

    /** Two methods that each return the list which they were given make two lists. */
    private boolean isOwnCollection(Note origin) {
      return timesGiven(origin) == 1
          && !(origin.codec().shape() instanceof Shape.Struct)
          && !isHeldElsewhere(origin);
    }

    private int timesGiven(Note origin) {
      int times = 0;
      for (OldField source : sources) {
        times += source.value == origin.object() ? 1 : 0;
      }
      return times;
    }

    private boolean isHeldElsewhere(Note origin) {
      return placesElsewhere.getOrDefault(origin.object(), 0) > 0;
    }

    /** Whether the copy has the same bytes, and at each place the copy of the same object. */
    private boolean isUnchanged(Object copy, Note origin, IdentityHashMap<Object, Boolean> known) {
      if (known.get(copy) instanceof Boolean answer) {
        return answer;
      }
      Output before = new Output();
      Output after = new Output();
      List<Note> were = write(origin.object(), origin.codec(), before);
      List<Note> are = write(copy, origin.codec(), after);
      boolean same =
          Arrays.equals(before.array(), 0, before.size(), after.array(), 0, after.size());
      for (int i = 0; same && i < are.size(); i++) {
        same =
            origins.get(are.get(i).object()) instanceof Note it
                ? it.object() == were.get(i).object()
                : !isStored(were.get(i).object());
      }
      known.put(copy, same);
      if (same) {
        are.forEach(it -> known.put(it.object(), true));
      }
      return same;
    }

    /** What an adapter makes anew for each save is not. */
    private boolean isStored(Object object) {
      if (storedObjects.isEmpty()) {
        origins.values().forEach(it -> storedObjects.add(it.object()));
      }
      return storedObjects.contains(object);
    }

    @SuppressWarnings("unchecked") // The object, or its origin, was written with this codec.
    private List<Note> write(Object object, Codec<?> codec, Output out) {
      SharedWriting sharing = new SharedWriting();
      out.setSharing(sharing);
      out.setStateWriting(StateWriting.byFields());
      ((Codec<Object>) codec).write(object, out, depth);
      return sharing.notes();
    }
  }
}
