package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.FieldCopier.Copied;
import dev.tern.api.spi.codec.FieldCopier.Slot;
import dev.tern.api.spi.codec.SharedReading.Linked;
import dev.tern.api.spi.codec.SharedWriting.Note;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The migrations of one record or object, as it loads.
 *
 * <p>If anything else could see what a method changes, it gets a copy of the old fields. Where its
 * result holds a copy that it has left as it was, the new field gets the stored object, and so what
 * was one object stays one.
 */
@SuppressWarnings("ReferenceEquality")
public final class StructMigration {
  private record OldField(Slot slot, @Nullable Object value, List<Linked> linked) {}

  private final Input in;
  private final int depth;
  private final List<OldField> found = new ArrayList<>();

  /** The stored objects of classes that methods with a rival have kept as they were. */
  private final List<Object> keptUnchanged = new ArrayList<>();

  /** Those of which such a method has kept a changed copy. */
  private Set<Object> keptChanged = Collections.emptySet();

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

  /** Whether its values hold nothing that could change, and run none of the application's code. */
  private static boolean isLeaf(Codec<?> codec) {
    return !(codec instanceof CompoundCodec)
        && switch (codec.shape()) {
          case Shape.Primitive _, Shape.Scalar _, Shape.Boxed _, Shape.EnumOf _ -> true;
          default -> false;
        };
  }

  /** One call of a {@link dev.tern.api.MigratedFrom} method. */
  public final class MethodRun {
    private final List<OldField> sources;
    private final List<@Nullable Object> arguments;

    /** Whether another method takes one of these old fields too. */
    private final boolean hasRival;

    /** Null if the method is given the stored objects, since nothing else holds them. */
    private @Nullable CopiedObjects given;

    /** At how many places outside these old fields the state holds each of their objects. */
    private final IdentityHashMap<Object, Integer> placesElsewhere = new IdentityHashMap<>(0);

    private MethodRun(List<OldField> sources) {
      this.sources = sources;
      List<@Nullable Object> stored = new ArrayList<>(sources.size());
      boolean anyRival = false;
      for (OldField source : sources) {
        stored.add(source.value);
        anyRival |= !isLeaf(source.slot.codec()) && source.slot.field().targets().size() > 1;
        source.linked.forEach(this::count);
      }
      hasRival = anyRival;
      arguments = hasRival || !placesElsewhere.isEmpty() ? copyOf(stored) : stored;
    }

    private void count(Linked here) {
      int left = placesElsewhere.getOrDefault(here.object(), here.places()) - here.placesHere();
      if (left > 0) {
        placesElsewhere.put(here.object(), left);
      } else {
        placesElsewhere.remove(here.object());
      }
    }

    private List<@Nullable Object> copyOf(List<@Nullable Object> stored) {
      List<Slot> slots = sources.stream().map(OldField::slot).toList();
      Copied copied = new FieldCopier(slots, in, depth, _ -> List.of()).copy(stored);
      given = new CopiedObjects(copied, depth);
      return copied.values();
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
      if (!isLeaf(codec)) {
        return (T) keep(Slot.of(target, codec, false), result);
      }
      Output saved = new Output();
      codec.write(result, saved, depth);
      return codec.read(new Input(saved.array(), 0, saved.size()), depth);
    }

    /** The same for a final field, which holds {@code own}. */
    @SuppressWarnings("unchecked") // It is read back with the same codec.
    public <T> void finishInto(T own, Field target, RefillingCodec<T> codec, @Nullable T result) {
      T contents = result;
      if ((own instanceof EnumMap || own instanceof EnumSet)
          && !own.getClass().isInstance(result)) {
        // Such a field may be declared as a plain map or set, and yet has its constants' order.
        contents = Objects.requireNonNull(codec.absent());
        codec.replaceContents(contents, result);
      }
      codec.replaceContents(own, (T) keep(Slot.of(target, codec, true), contents));
    }

    private @Nullable Object keep(Slot target, @Nullable Object result) {
      Copied loaded =
          new FieldCopier(List.of(target), in, depth, this::storedAmong)
              .copy(Collections.singletonList(result));
      if (given != null && splitBy(loaded, given, target.isFinal()) instanceof Object split) {
        throw new Malformed(
            "the migration %s.%s would make two of one %s, which another field holds too; return it unchanged, and not for a final field, or else return a copy"
                .formatted(
                    target.field().owner(),
                    target.field().name(),
                    split.getClass().getSimpleName()));
      }
      return loaded.values().getFirst();
    }

    /** A stored object for which the result holds one thing, and another field something else. */
    private @Nullable Object splitBy(Copied result, CopiedObjects copies, boolean isRefilled) {
      List<Object> unchanged = new ArrayList<>();
      Set<Object> changed = Collections.newSetFromMap(new IdentityHashMap<>(0));
      for (int i = 0; i < result.originals().size(); i++) {
        int index = copies.indexOf(result.originals().get(i).object());
        if (index == CopiedObjects.NO_COPY) {
          continue;
        }
        Note stored = copies.original(index);
        boolean isKept =
            result.copies().get(i).object() == stored.object() && !(isRefilled && i == 0);
        if ((!isKept && isHeldElsewhere(stored)) || keptChanged.contains(stored.object())) {
          return stored.object();
        }
        if (hasRival && timesGiven(stored) == 0 && stored.isOfClass()) {
          (isKept ? unchanged : changed).add(stored.object());
        }
      }
      Object split = null;
      if (!changed.isEmpty()) {
        split = keptUnchanged.stream().filter(changed::contains).findFirst().orElse(null);
        changed.addAll(keptChanged);
        keptChanged = changed;
      }
      keptUnchanged.addAll(unchanged);
      return split;
    }

    private List<Note> storedAmong(List<Note> returned) {
      if (given == null) {
        return List.of();
      }
      List<Note> stored = new ArrayList<>();
      in.setDetour(stored::size);
      for (Note it : returned) {
        int index = given.indexOf(it.object());
        if (index != CopiedObjects.NO_COPY
            && !isOwnCollection(given.original(index))
            && given.original(index).isLoadedBy(it.codec())
            && given.isUnchanged(index)) {
          stored.add(new Note(given.original(index).object(), it.codec(), it.place()));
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
      return placesElsewhere.containsKey(origin.object());
    }
  }
}
