package dev.tern.core.schema;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Migrations;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.UnmovedValues;
import dev.tern.core.schema.SchemaComparison.Conflict;
import dev.tern.core.schema.SchemaComparison.StructPair;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * The fields that a plain {@code @Dropped} lists, and whose values were given up all the same: by a
 * release that counted nothing, by an earlier {@code discarded} or migration, or by a restore. Any
 * other was dropped as empty, so an actor that is found to hold a value there refuses calls.
 *
 * <p>No name is removed, since a build from before a class was renamed may still serve.
 */
public final class UncountedDrops {
  static final UncountedDrops NONE = new UncountedDrops(Set.of());

  /** Of a release that counted none. They are spelled out when the next build is recorded. */
  static final UncountedDrops ALL = new UncountedDrops(Set.of("*"));

  /** Each as {@code Type/Owner.field}. */
  private final Set<String> names;

  private final Map<ActorType<?>, UnmovedValues> byType = new ConcurrentHashMap<>();

  private UncountedDrops(Set<String> names) {
    this.names = names;
  }

  /** Looks in the states of a type for what its build has dropped as empty. */
  public UnmovedValues guardOf(ActorType<?> type) {
    return byType.computeIfAbsent(
        type,
        _ ->
            new UnmovedValues(
                type.state(), (owner, field) -> !includes(type.storedName(), owner, field)));
  }

  /** These, as a build that follows a recorded schema names them. */
  UncountedDrops following(Schema recorded, Schema build) {
    if (equals(ALL)) {
      return NONE.with(recorded, recorded, (_, _, _) -> true).following(recorded, build);
    }
    return with(
        recorded,
        build,
        (type, old, field) ->
            includes(type, old, field)
                || old.dropped().contains(Migrations.discardNoteOn(field))
                || old.dropped().contains(Migrations.noteOn(field))
                || old.fields().get().stream()
                    .anyMatch(it -> it.isMigrated() && it.name().equals(field)));
  }

  /** These, and those of a backup. */
  UncountedDrops and(UncountedDrops others) {
    Set<String> all = new TreeSet<>(names);
    all.addAll(others.names);
    return new UncountedDrops(all);
  }

  /** These, and all that a build has dropped since an earlier schema. */
  UncountedDrops andAllSince(Schema earlier, Schema build) {
    return with(earlier, build, (_, old, field) -> !old.dropped().contains(field));
  }

  /**
   * Where a build would take up a field that was dropped as empty, and yet lose its values, since a
   * migration to a field that is stored does not run.
   */
  Stream<Conflict> conflictsBetween(Schema recorded, Schema build) {
    List<Conflict> found = new ArrayList<>();
    forEachPair(
        recorded,
        build,
        (type, old, now) ->
            now.fields().get().stream()
                .filter(it -> UnmovedValues.droppedAsEmptyBy(old).contains(it.name()))
                .filter(it -> !includes(type, old, it.name()))
                .filter(it -> namesOf(old).anyMatch(it.targets()::contains))
                .map(it -> SchemaComparison.migratesToStored(now.name() + "." + it.name()))
                .forEach(found::add));
    return found.stream();
  }

  private static Stream<String> namesOf(Shape.Struct struct) {
    return struct.fields().get().stream().map(Field::name);
  }

  private boolean includes(String type, Shape.Struct owner, String field) {
    return equals(ALL) || names.contains(nameOf(type, owner, field));
  }

  private static String nameOf(String type, Shape.Struct owner, String field) {
    return type + "/" + owner.name() + "." + field;
  }

  private interface DropFilter {
    /** Of a field that the later build has dropped. {@code old} is its owner in the earlier one. */
    boolean wasGivenUp(String type, Shape.Struct old, String field);
  }

  private UncountedDrops with(Schema recorded, Schema build, DropFilter filter) {
    Set<String> all = new TreeSet<>(names);
    forEachPair(
        recorded,
        build,
        (type, old, now) ->
            UnmovedValues.droppedAsEmptyBy(now).stream()
                .filter(field -> filter.wasGivenUp(type, old, field))
                .forEach(field -> all.add(nameOf(type, now, field))));
    return new UncountedDrops(all);
  }

  private interface PairVisitor {
    void visit(String type, Shape.Struct old, Shape.Struct now);
  }

  private static void forEachPair(Schema recorded, Schema build, PairVisitor visitor) {
    List<Schema.StoredType> built = build.types();
    for (Schema.StoredType old : recorded.types()) {
      for (Schema.StoredType now : built) {
        if (now.name().equals(old.name())) {
          for (StructPair it : SchemaComparison.pairsIn(old.state(), now.state())) {
            visitor.visit(old.name(), it.old(), it.now());
          }
        }
      }
    }
  }

  static UncountedDrops read(Input in) {
    return new UncountedDrops(new TreeSet<>(in.readList(Input::readString)));
  }

  void write(Output out) {
    out.writeList(List.copyOf(names), (name, _) -> out.writeString(name));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof UncountedDrops it && names.equals(it.names);
  }

  @Override
  public int hashCode() {
    return names.hashCode();
  }

  @Override
  public String toString() {
    return names.toString();
  }
}
