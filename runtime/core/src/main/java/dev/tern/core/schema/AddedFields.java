package dev.tern.core.schema;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.AddedValues;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.core.schema.Schema.StoredType;
import dev.tern.core.schema.SchemaComparison.Conflict;
import dev.tern.core.schema.ShapeTable.StructKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields that stored values may lack, and what each is then read as. That value is made once,
 * and is never compared with what a later build would make.
 *
 * <p>The names of records and classes are not stored, so a field is known by a path from its actor,
 * which each build follows through its own types. No entry is ever removed: an older build may
 * still serve, and a dropped name is not used again.
 */
public final class AddedFields {
  static final AddedFields NONE = new AddedFields(List.of());

  /** The values travel with the topology. */
  private static final int MOST_BYTES = 256 << 10;

  /** Those that are {@linkplain FrozenValue#OPTIONAL optional} leave the room to later builds. */
  private static final int MOST_OPTIONAL_BYTES = MOST_BYTES / 8;

  private static final String MIGRATED_FROM = "<";

  /**
   * @param path the stored name of the type, and then those of fields, with the number of the type
   *     argument wherever it leads through a collection or an {@code Optional}. If a step such as
   *     {@code <level} ends it, the entry has no value, and says what that field was migrated from.
   */
  private record Entry(List<String> path, FrozenValue value) {
    boolean notesMigration() {
      return path.getLast().startsWith(MIGRATED_FROM);
    }
  }

  /** A field of one build, which an earlier build computed from {@code source}. */
  private record MigratedField(Shape.Struct owner, Field field, String source) {
    boolean isStillComputed() {
      return fieldOf(owner, source) instanceof Field old
          && old.targets()
              .containsAll(field.isMigrated() ? field.targets() : List.of(field.storedName()));
    }

    String refusal() {
      return "%1$s.%2$s has not been migrated to %3$s; add its @MigratedFrom method to the build again, keep @Dropped(\"%2$s\"), and run 'tern migrate'"
          .formatted(field.owner(), source, field.name());
    }
  }

  /** An entry, and the field of one build that it leads to. */
  private record Found(Entry entry, Shape.Struct owner, Field field) {
    boolean awaitsValue() {
      return !entry.value.isRecorded() && !entry.value.isOptional() && !entry.value.isDigest();
    }
  }

  private final List<Entry> entries;
  private final Map<ActorType<?>, AddedValues> byType = new ConcurrentHashMap<>();

  private AddedFields(List<Entry> entries) {
    this.entries = entries.stream().distinct().toList();
  }

  /** For the input that a state of this type is read from. */
  public @Nullable AddedValues valuesFor(ActorType<?> type) {
    return entries.isEmpty() ? null : byType.computeIfAbsent(type, this::collectValues);
  }

  /** The same for a recorded shape, by its very fields. */
  IdentityHashMap<Field, FrozenValue> valuesIn(String type, Shape.Struct state) {
    IdentityHashMap<Field, FrozenValue> values = new IdentityHashMap<>();
    byField(find(type, state)).forEach((field, it) -> values.put(field, it.entry.value));
    return values;
  }

  private AddedValues collectValues(ActorType<?> type) {
    AddedValues values = new AddedValues();
    List<Found> all = find(type.storedName(), type.state());
    IdentityHashMap<Field, Found> chosen = byField(all);
    List<MigratedField> computed = findMigrated(type.storedName(), type.state());
    all.stream()
        .filter(it -> it.entry.value.isMade() && it.equals(chosen.get(it.field)))
        // What lacks an old field that was itself computed has missed that, and never had a value.
        .filter(
            it ->
                !it.field.isMigrated()
                    || computed.stream().noneMatch(one -> one.field.equals(it.field)))
        .forEach(
            it -> values.add(Objects.requireNonNull(it.owner.codec()), it.entry.value.field()));
    computed.stream()
        .filter(it -> !it.isStillComputed())
        .forEach(
            it -> values.require(Objects.requireNonNull(it.owner.codec()), it.field, it.refusal()));
    for (Found it : all) {
      if (it.entry.value.equals(FrozenValue.FAILED) && !chosen.get(it.field).entry.value.isMade()) {
        values.require(
            Objects.requireNonNull(it.owner.codec()),
            it.field,
            "%s.%s was added later, and its initial value cannot be recorded; let it start as null or empty"
                .formatted(it.field.owner(), it.field.name()));
      }
    }
    return values;
  }

  /**
   * These, and the fields that a build adds to a recorded schema. Their values are yet to be made.
   * The recorded schema's migrations are noted too, since some actor may have missed them.
   */
  AddedFields following(Schema recorded, Schema build) {
    if (recorded.equals(build)) {
      return this;
    }
    List<Entry> next = new ArrayList<>(entries);
    List<StoredType> built = build.types();
    for (StoredType old : recorded.types()) {
      for (StoredType now : built.stream().filter(it -> it.name().equals(old.name())).toList()) {
        IdentityHashMap<Field, Found> had = byField(find(old.name(), old.state()));
        IdentityHashMap<Field, Found> has = byField(find(now.name(), now.state()));
        List<MigratedField> noted = findMigrated(old.name(), old.state());
        new PairWalk(
                (path, owner, was, field) -> {
                  for (String source : sourcesOf(was, owner, noted)) {
                    next.add(new Entry(append(path, MIGRATED_FROM + source), FrozenValue.UNMADE));
                  }
                  FrozenValue wanted =
                      was == null && !field.isMigrated()
                          ? FrozenValue.UNMADE
                          : had.get(was) instanceof Found it ? it.entry.value : null;
                  if (wanted != null && !covers(has.get(field), wanted)) {
                    next.add(new Entry(path, wanted));
                  }
                })
            .walk(List.of(old.name()), old.state(), now.state());
      }
    }
    return new AddedFields(next);
  }

  private static List<String> sourcesOf(
      @Nullable Field field, Shape.Struct owner, List<MigratedField> noted) {
    return field == null
        ? List.of()
        : Stream.concat(
                owner.fields().get().stream()
                    .filter(it -> it.targets().contains(field.storedName()))
                    .map(Field::storedName),
                noted.stream().filter(it -> it.field.equals(field)).map(MigratedField::source))
            .toList();
  }

  private List<MigratedField> findMigrated(String type, Shape.Struct state) {
    List<MigratedField> all = new ArrayList<>();
    for (Entry entry : entries) {
      String last = entry.path.getLast();
      Entry toField = new Entry(entry.path.subList(0, entry.path.size() - 1), entry.value);
      if (entry.path.getFirst().equals(type)
          && entry.notesMigration()
          && follow(toField, state) instanceof Found it) {
        all.add(new MigratedField(it.owner, it.field, last.substring(MIGRATED_FROM.length())));
      }
    }
    return all;
  }

  private static boolean covers(@Nullable Found found, FrozenValue wanted) {
    return found != null && (!wanted.isMade() || wanted.equals(found.entry.value));
  }

  /** These, and those of a backup. */
  AddedFields and(AddedFields others) {
    return new AddedFields(Stream.concat(entries.stream(), others.entries.stream()).toList());
  }

  /** Where one field of a build would have to be read as two different values. */
  Stream<Conflict> conflictsIn(Schema build) {
    List<Found> all =
        entries.isEmpty()
            ? List.of()
            : build.types().stream().flatMap(it -> find(it.name(), it.state()).stream()).toList();
    IdentityHashMap<Field, Found> chosen = byField(all);
    return all.stream()
        .filter(it -> !it.entry.value.isPresumed() && !covers(chosen.get(it.field), it.entry.value))
        .map(
            it ->
                new Conflict(
                    "%s.%s was added later, and what was stored without it is read with two different initial values"
                        .formatted(it.owner.name(), it.field.name()),
                    "Keep apart the classes that %s stands for".formatted(it.owner.name()),
                    false,
                    false))
        .distinct();
  }

  /** Where a build migrates an added field that has no value, and so cannot make one either. */
  Stream<Conflict> unrecordedIn(Schema recorded, Schema build) {
    List<Conflict> conflicts = new ArrayList<>();
    if (hasAllValues()) {
      return Stream.empty();
    }
    for (StoredType old : recorded.types()) {
      IdentityHashMap<Field, Found> had = byField(find(old.name(), old.state()));
      FieldVisitor check =
          (_, _, was, field) -> {
            if (field.isMigrated()
                && had.get(was) instanceof Found it
                && !it.field.isMigrated()
                && it.awaitsValue()) {
              conflicts.add(
                  new Conflict(
                      "This build migrates %s.%s, which was added later, and whose initial value has not been recorded"
                          .formatted(field.owner(), field.name()),
                      "First use a build that still declares it",
                      false,
                      false));
            }
          };
      build
          .stateOf(old.name())
          .ifPresent(now -> new PairWalk(check).walk(List.of(old.name()), old.state(), now));
    }
    return conflicts.stream();
  }

  /**
   * Makes the values that are lacking, for the fields that these types have.
   *
   * @param failures is told of each that cannot be made. Unless it throws, that is recorded.
   */
  AddedFields withValuesOf(
      Collection<ActorType<?>> types, Consumer<IllegalArgumentException> failures) {
    if (hasAllValues()) {
      return this;
    }
    List<Entry> next = new ArrayList<>(entries);
    for (ActorType<?> type : types) {
      List<Found> all = find(type.storedName(), type.state());
      IdentityHashMap<Field, FrozenValue> made = new IdentityHashMap<>();
      all.stream().filter(Found::awaitsValue).forEach(it -> made.put(it.field, FrozenValue.UNMADE));
      all.stream()
          .filter(it -> it.entry.value.isRecorded())
          .toList()
          .reversed()
          .forEach(it -> made.put(it.field, it.entry.value));
      for (Found it : all) {
        if (!it.awaitsValue() || it.field.isMigrated()) {
          continue;
        }
        FrozenValue value = FrozenValue.FAILED;
        try {
          value = valueOf(it, type, made, next);
        } catch (IllegalArgumentException e) {
          failures.accept(e);
        }
        next.set(next.indexOf(it.entry), new Entry(it.entry.path, value));
      }
      for (Found it : all) {
        if (it.entry.value.isOptional()) {
          next.remove(it.entry);
          if (made.computeIfAbsent(it.field, _ -> optionalValueOf(it, type, next))
                  instanceof FrozenValue value
              && (value.isRecorded() || value.isDigest())) {
            next.add(new Entry(it.entry.path, value));
          }
        } else if (it.entry.value.isDigest() && !it.field.isMigrated()) {
          try {
            requireUnchanged(it, type);
          } catch (IllegalArgumentException e) {
            failures.accept(e);
          }
        }
      }
    }
    return new AddedFields(next);
  }

  /** Null if it cannot be recorded, or need not be, as a record's component is zero for good. */
  private static @Nullable FrozenValue optionalValueOf(
      Found it, ActorType<?> type, List<Entry> others) {
    if (!it.owner.isClass() || it.field.isMigrated()) {
      return null;
    }
    try {
      FrozenValue value = FrozenValue.makeOne(type, it.owner, it.field);
      if (bytesOf(others) + value.sizeBytes() <= MOST_OPTIONAL_BYTES) {
        return it.entry.value.isPresumed() ? value.presumed() : value;
      }
      // One that is drawn at random would have every later build refused.
      return !it.entry.value.isPresumed()
              && value.equals(FrozenValue.makeOne(type, it.owner, it.field))
          ? value.digest()
          : null;
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  private static void requireUnchanged(Found it, ActorType<?> type) {
    if (!FrozenValue.makeOne(type, it.owner, it.field).digest().equals(it.entry.value)) {
      throw new IllegalArgumentException(
          "This build changes the initial value of %s.%s, which is too large to be recorded, and which states of an early release may lack. Keep it as it was, or migrate the field to one of another name."
              .formatted(it.field.owner(), it.field.name()));
    }
  }

  private static int bytesOf(List<Entry> all) {
    return all.stream().mapToInt(entry -> entry.value.sizeBytes()).sum();
  }

  private static FrozenValue valueOf(
      Found it, ActorType<?> type, IdentityHashMap<Field, FrozenValue> made, List<Entry> others) {
    if (!made.get(it.field).isRecorded()) {
      List<Field> added =
          it.owner.fields().get().stream()
              .filter(field -> FrozenValue.UNMADE.equals(made.get(field)))
              .toList();
      made.putAll(FrozenValue.make(type, it.owner, added));
    }
    FrozenValue value = made.get(it.field);
    if (bytesOf(others) + value.sizeBytes() > MOST_BYTES) {
      throw FrozenValue.refusal(
          it.field, "with it, those of all added fields pass " + MOST_BYTES + " bytes", null);
    }
    return value;
  }

  /** Whether {@link #withValuesOf} may have to run the constructors of this type. */
  public boolean lackValuesOf(ActorType<?> type) {
    return find(type.storedName(), type.state()).stream()
        .anyMatch(it -> (it.awaitsValue() || it.entry.value.isDigest()) && !it.field.isMigrated());
  }

  private boolean hasAllValues() {
    return entries.stream().allMatch(it -> it.value.isRecorded() || it.notesMigration());
  }

  /** An initial value may be a secret. */
  AddedFields withoutValues() {
    return new AddedFields(
        entries.stream()
            .map(it -> it.value.isMade() ? new Entry(it.path, it.value.hidden()) : it)
            .toList());
  }

  /** Those that are only presumed come last, and so yield to any other of their field. */
  private List<Found> find(String type, Shape.Struct state) {
    List<Found> all = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry.path.getFirst().equals(type) && follow(entry, state) instanceof Found found) {
        all.add(found);
      }
    }
    all.sort(Comparator.comparing(it -> it.entry.value.isPresumed()));
    return all;
  }

  private static @Nullable Found follow(Entry entry, Shape.Struct state) {
    Shape at = state;
    Found last = null;
    for (String step : entry.path.subList(1, entry.path.size())) {
      if (at instanceof Shape.Struct struct && fieldOf(struct, step) instanceof Field field) {
        last = new Found(entry, struct, field);
        at = field.shape().bare();
      } else if (step.matches("\\d") && Integer.parseInt(step) < at.arguments().size()) {
        at = at.arguments().get(Integer.parseInt(step)).bare();
      } else {
        return null;
      }
    }
    return last;
  }

  private static @Nullable Field fieldOf(Shape.Struct struct, String storedName) {
    return struct.readableFields().stream()
        .filter(it -> it.storedName().equals(storedName))
        .findFirst()
        .orElse(null);
  }

  /** For each field, the first entry that has a value, or else any. */
  private static IdentityHashMap<Field, Found> byField(List<Found> all) {
    IdentityHashMap<Field, Found> chosen = new IdentityHashMap<>();
    all.forEach(
        it ->
            chosen.merge(it.field, it, (one, other) -> one.entry.value.isRecorded() ? one : other));
    return chosen;
  }

  private interface FieldVisitor {
    /** {@code was} is null for a field that {@code owner}, the older struct, lacks. */
    void visit(List<String> path, Shape.Struct owner, @Nullable Field was, Field now);
  }

  /** Visits the fields of each struct that two builds hold at the same path. */
  private record PairWalk(FieldVisitor visitor, Set<List<StructKey>> met) {
    PairWalk(FieldVisitor visitor) {
      this(visitor, new HashSet<>());
    }

    void walk(List<String> path, Shape old, Shape now) {
      if (old instanceof Shape.Struct from
          && now instanceof Shape.Struct to
          && from.isUnion() == to.isUnion()
          && met.add(List.of(new StructKey(from), new StructKey(to)))) {
        for (Field field : to.fields().get()) {
          Field was = fieldOf(from, field.storedName());
          List<String> further = append(path, field.storedName());
          if (!to.isUnion()) {
            visitor.visit(further, from, was, field);
          }
          if (was != null) {
            walk(further, was.shape(), field.shape());
          }
        }
      }
      for (int i = 0; old.sameKind(now) && i < old.arguments().size(); i++) {
        walk(append(path, String.valueOf(i)), old.arguments().get(i), now.arguments().get(i));
      }
    }
  }

  private static List<String> append(List<String> path, String step) {
    return Stream.concat(path.stream(), Stream.of(step)).toList();
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  /** From an earlier release's list, which has each field of its schema as {@code Owner.field}. */
  static AddedFields named(List<String> names, Schema schema) {
    return among(schema, names::contains, FrozenValue.UNMADE);
  }

  /** These, and every other field of a schema, any of which a state may lack. */
  AddedFields andPerhapsAllOf(Schema schema) {
    return and(among(schema, _ -> true, FrozenValue.OPTIONAL));
  }

  /** These, and every field of a schema that has no entry, in case an early release added it. */
  AddedFields andPresumablyAllOf(Schema schema) {
    List<Entry> next = new ArrayList<>(entries);
    List<Entry> every = among(schema, _ -> true, FrozenValue.PRESUMED).entries;
    for (StoredType type : schema.types()) {
      IdentityHashMap<Field, Found> known = byField(find(type.name(), type.state()));
      new AddedFields(every)
          .find(type.name(), type.state()).stream()
              .filter(it -> !known.containsKey(it.field))
              .forEach(it -> next.add(it.entry));
    }
    return new AddedFields(next);
  }

  private static AddedFields among(Schema schema, Predicate<String> byName, FrozenValue value) {
    List<Entry> entries = new ArrayList<>();
    PairWalk all =
        new PairWalk(
            (path, owner, _, field) -> {
              if (byName.test(owner.name() + "." + field.name())) {
                entries.add(new Entry(path, value));
              }
            });
    schema.types().forEach(it -> all.walk(List.of(it.name()), it.state(), it.state()));
    return new AddedFields(entries);
  }

  public static AddedFields read(Input in) {
    return new AddedFields(
        in.readList(_ -> new Entry(in.readList(Input::readString), FrozenValue.read(in))));
  }

  public void write(Output out) {
    out.writeList(
        entries,
        (entry, _) -> entry.value.write(out.writeList(entry.path, (it, _) -> out.writeString(it))));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof AddedFields it && entries.equals(it.entries);
  }

  @Override
  public int hashCode() {
    return entries.hashCode();
  }

  @Override
  public String toString() {
    return entries.stream().map(it -> String.join(".", it.path)).toList().toString();
  }
}
