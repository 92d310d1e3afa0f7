package dev.tern.api.spi.codec;

import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one actor type's added fields are read as, in the records and classes that were stored
 * without them. It is filled once, and then only read, by any thread.
 */
public final class AddedValues {
  static final AddedValues NONE = new AddedValues();

  /** A field for which this build has no value to give. */
  private record Required(Field field, String refusal) {
    /** It may itself have been migrated since. */
    boolean isMetBy(int tag) {
      return Field.idIn(tag) == Field.idIn(field.tag())
          || field.targets().stream().anyMatch(it -> Field.idOf(it) == Field.idIn(tag));
    }
  }

  private final IdentityHashMap<Codec<?>, List<AddedField>> byStruct = new IdentityHashMap<>();
  private final IdentityHashMap<Codec<?>, List<Required>> required = new IdentityHashMap<>();

  public void add(Codec<?> struct, AddedField field) {
    byStruct.computeIfAbsent(struct, _ -> new ArrayList<>()).add(field);
  }

  /** Refuses a struct that lacks this field, with this reason and way out. */
  public void require(Codec<?> struct, Field field, String refusal) {
    required.computeIfAbsent(struct, _ -> new ArrayList<>()).add(new Required(field, refusal));
    byStruct.computeIfAbsent(struct, _ -> new ArrayList<>());
  }

  /**
   * The added fields that a struct lacks, as if they were one: a count, and the fields. Null if the
   * input knows of none, as with arguments; what is lacking is then noted with it.
   *
   * @param in has just been read to the struct's end
   * @param start where its fields begin, of which it has {@code count}
   * @throws Malformed if it lacks one that is {@linkplain #require required}
   */
  public static @Nullable Input lackingFrom(Codec<?> struct, Input in, int start, int count) {
    Input stored = new Input(in.array(), start, in.position() - start);
    if (!(in.addedValues() instanceof AddedValues all)) {
      UnknownFields.noteLacking(struct, stored, count, in);
      return null;
    }
    if (!all.byStruct.containsKey(struct)) {
      return null;
    }
    List<AddedField> lacking = new ArrayList<>(all.byStruct.get(struct));
    List<Required> unmet = new ArrayList<>(all.required.getOrDefault(struct, List.of()));
    for (int left = count; left > 0; left--) {
      int tag = stored.readInt();
      lacking.removeIf(it -> it.id() == Field.idIn(tag));
      unmet.removeIf(it -> it.isMetBy(tag));
      Field.skip(tag, stored);
    }
    if (!unmet.isEmpty()) {
      throw new Malformed(unmet.getFirst().refusal);
    }
    Output fields = new Output();
    Sizes.write(lacking.size(), fields);
    lacking.forEach(it -> it.write(fields));
    Input added = new Input(fields.array(), 0, fields.size());
    added.setAddedValues(all);
    added.setUnknownFields(UnknownFields.keptWith(in));
    if (AddedField.linksAmong(lacking) instanceof Links links) {
      added.setSharing(SharedReading.ofFields(links));
    }
    return added;
  }

  /**
   * What {@link #lackingFrom} gave, which has been read to its end, once more. Null unless a final
   * field {@linkplain SharedReading came too late}.
   */
  public static @Nullable Input again(Input added) {
    if (!(added.sharing() instanceof SharedReading sharing && sharing.startFieldsAgain())) {
      return null;
    }
    Input again = new Input(added.array(), 0, added.position());
    again.setAddedValues(added.addedValues());
    again.setUnknownFields(added.unknownFields());
    again.setSharing(sharing);
    return again;
  }
}
