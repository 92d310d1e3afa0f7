package dev.tern.core.schema;

import dev.tern.api.Dropped;
import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod.Parameter;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Migrations;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.UnmovedValues;
import dev.tern.api.spi.codec.Widening;
import dev.tern.core.schema.Schema.StoredMethod;
import dev.tern.core.schema.Schema.StoredType;
import dev.tern.core.schema.ShapeTable.StructKey;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Finds what a build would lose or strand of the data that a recorded schema describes. Records and
 * classes are matched by where they are held, as their own names are not stored.
 */
final class SchemaComparison {
  /**
   * One thing that stands in a build's way.
   *
   * @param carried whether the data only lies unused, and is whole when a build that knows it is
   *     back
   * @param outdated whether the build would work on a dropped field, whose value may have moved
   *     anywhere, which no running host notices
   */
  record Conflict(String problem, String remedy, boolean carried, boolean outdated) {}

  /** A record or class of a recorded schema, and the one that a build holds in its place. */
  record StructPair(Shape.Struct old, Shape.Struct now) {}

  private final List<StructPair> pairs = new ArrayList<>();
  private final List<Conflict> conflicts = new ArrayList<>();
  private final List<String> droppedConstants = new ArrayList<>();
  private final Set<String> endedMigrations = new TreeSet<>();
  private final Set<String> dropsToCount = new TreeSet<>();
  private final Set<String> constantsToCount = new TreeSet<>();
  private final Set<List<StructKey>> compared = new HashSet<>();

  /** Whether both schemas have all marks, so that the lack of one means something. */
  private final boolean marked;

  private boolean mayRestrictUnseen;
  private final List<String> removedTasks = new ArrayList<>();
  private final List<String> givenUp = new ArrayList<>();
  private final ParameterFields parameterFields = new ParameterFields(conflicts::add);

  private SchemaComparison(boolean marked) {
    this.marked = marked;
  }

  List<Conflict> conflicts() {
    return conflicts;
  }

  /** Says which constants the recorded schema has, and the build has dropped. */
  List<String> droppedConstants() {
    return droppedConstants;
  }

  /** The old fields that the recorded schema migrates, and the build has dropped. */
  Set<String> endedMigrations() {
    return endedMigrations;
  }

  /** The fields, constants and variants that the build drops, and does not say that it discards. */
  Set<String> dropsToCount() {
    return dropsToCount;
  }

  /** Those of them that are constants. */
  Set<String> constantsToCount() {
    return constantsToCount;
  }

  /** The tasks that the build lacks, each as {@code Type.method} by stored names. */
  List<String> removedTasks() {
    return removedTasks;
  }

  /** The conflicts that are due to a new field in a parameter. */
  List<Conflict> grownParameters() {
    return parameterFields.grown();
  }

  /** Where a parameter drops a field as empty, which no count can show of calls. */
  List<Conflict> uncountableDrops() {
    return parameterFields.uncountable();
  }

  /** The fields that a parameter has lost, or migrates. */
  List<String> shrunkParameters() {
    return parameterFields.shrunk();
  }

  /** Whether the build has a deque or a sorted collection that was recorded without marks. */
  boolean mayRestrictUnseen() {
    return mayRestrictUnseen;
  }

  /** Says what the recorded schema has, and the build gives up with {@link Dropped}. */
  List<String> givenUp() {
    return givenUp;
  }

  static SchemaComparison between(Schema recorded, Schema build) {
    SchemaComparison comparison =
        new SchemaComparison(recorded.hasAllMarks() && build.hasAllMarks());
    List<StoredType> built = build.types();
    for (StoredType old : recorded.types()) {
      named(built, StoredType::name, old.name())
          .ifPresentOrElse(
              now -> comparison.compareTypes(old, now), () -> comparison.missingType(old));
    }
    return comparison;
  }

  /** Compares only what the actors of one type store. */
  static SchemaComparison ofStates(String type, Schema recorded, Schema build) {
    SchemaComparison comparison =
        new SchemaComparison(recorded.hasAllMarks() && build.hasAllMarks());
    recorded
        .stateOf(type)
        .ifPresent(
            old -> comparison.compareStructs(type, old, build.stateOf(type).orElseThrow(), true));
    return comparison;
  }

  /** Compares only the parameters of the updates and tasks that both have. */
  static SchemaComparison ofCalls(Schema recorded, Schema build) {
    SchemaComparison comparison =
        new SchemaComparison(recorded.hasAllMarks() && build.hasAllMarks());
    Map<String, StoredMethod> kept = build.methodsByPath();
    recorded
        .methodsByPath()
        .forEach(
            (path, old) -> {
              if (kept.get(path) instanceof StoredMethod now) {
                comparison.compareParameters(path, "a method", old.parameters(), now.parameters());
              }
            });
    return comparison;
  }

  static SchemaComparison ofParameters(List<Parameter> old, List<Parameter> now) {
    SchemaComparison comparison = new SchemaComparison(false);
    comparison.compareParameters("", "a method", old, now);
    return comparison;
  }

  /** Those within two states of one type, with the states themselves. */
  static List<StructPair> pairsIn(Shape.Struct old, Shape.Struct now) {
    SchemaComparison comparison = new SchemaComparison(false);
    comparison.compareStructs("", old, now, true);
    return comparison.pairs;
  }

  private void missingType(StoredType old) {
    carried(
        "This build lacks the actor type " + old.name(),
        "If you renamed the class, mark it @RenamedFrom(\"%1$s\"). To give its actors up, leave in its place: @Actor(Instances.%2$s) @Dropped(Dropped.EVERYTHING) class %1$s {}"
            .formatted(old.name(), old.kind()));
  }

  private void compareTypes(StoredType old, StoredType now) {
    if (old.kind() == Instances.MULTI && now.kind() == Instances.SINGLE) {
      stranded(
          old.name() + " is stored as multi-instance, and this build makes it single-instance",
          "Its copies may hold updates, so keep it Instances.MULTI, or add a type of another name");
    }
    if (old.kind() == Instances.SINGLE
        && now.kind() == Instances.MULTI
        && !drops(now.state().dropped(), Dropped.OUTCOMES)) {
      stranded(
          "This build makes %s multi-instance, which forgets the outcomes of its calls, so a retry would be applied twice"
              .formatted(old.name()),
          "Stop its callers until every node and client has the new build, and mark %s @Dropped(Dropped.OUTCOMES)"
              .formatted(now.state().name()));
    }
    if (old.kind() != now.kind()) {
      givenUp.add(
          "the outcomes of the calls of %s, so a retry is applied again".formatted(old.name()));
    }
    compareStructs(old.name(), old.state(), now.state(), true);
    for (StoredMethod update : old.updates()) {
      String path = old.name() + "." + update.name();
      Optional<StoredMethod> same = named(now.updates(), StoredMethod::name, update.name());
      if (same.isPresent()) {
        compareParameters(path, "an update", update.parameters(), same.get().parameters());
        ResultMarks.conflictOf(path, update.resultMark(), same.get().resultMark())
            .ifPresent(conflicts::add);
      } else if (drops(now.state().dropped(), update.name() + "()")) {
        givenUp.add(
            "the update %s. A letter, reminder or journaled update that still names it is rejected"
                .formatted(path));
      } else {
        carried(
            "This build lacks the update %s, which letters, reminders and journals may name"
                .formatted(path),
            "If you renamed it, mark it @RenamedFrom(\"%1$s\"). To have them rejected, mark %2$s @Dropped(\"%1$s()\")"
                .formatted(update.name(), now.state().name()));
      }
    }
    for (StoredMethod task : old.tasks()) {
      String path = old.name() + "." + task.name();
      Optional<StoredMethod> same = named(now.tasks(), StoredMethod::name, task.name());
      if (same.isPresent()) {
        compareParameters(path, "a task", task.parameters(), same.get().parameters());
        ResultMarks.conflictOf(path, task.resultMark(), same.get().resultMark())
            .ifPresent(conflicts::add);
      } else if (named(now.updates(), StoredMethod::name, task.name()).isPresent()) {
        conflicts.add(taskMadeUpdate(path));
      } else {
        removedTasks.add(path);
      }
    }
  }

  static Conflict taskMadeUpdate(String path) {
    return new Conflict(
        "This build makes the task %s an update, so the retry of a run that is half done would be applied on top of it"
            .formatted(path),
        "Give the update another name",
        false,
        false);
  }

  /** Arguments are bare values in a row, so not even a number among them can be widened. */
  private void compareParameters(
      String path, String kind, List<Parameter> old, List<Parameter> now) {
    List<String> oldNames = old.stream().map(Parameter::name).toList();
    boolean same =
        old.size() <= now.size() && now.stream().skip(old.size()).allMatch(Parameter::added);
    for (int i = 0; same && i < old.size(); i++) {
      int wasAt = oldNames.indexOf(now.get(i).name());
      same =
          (wasAt == i || wasAt < 0)
              && old.get(i).added() == now.get(i).added()
              && fits(old.get(i).shape(), now.get(i).shape(), false);
    }
    if (!same) {
      stranded(
          "Old callers and stored calls may hold arguments for %s(%s), and this build takes (%s)"
              .formatted(path, describe(old), describe(now)),
          "Keep its parameters as they were. Mark a new last one @Added, or add %s of another name"
              .formatted(kind));
      return;
    }
    for (int i = 0; i < old.size(); i++) {
      String at = path + "(" + old.get(i).name() + ")";
      compareContents(at, old.get(i).shape(), now.get(i).shape());
      parameterFields.compare(at, kind, old.get(i).shape(), now.get(i).shape());
    }
  }

  /**
   * A field that a build lacks stays with the object that it was read for, and only the actor
   * itself is never made anew. Nor is it enough to carry one that may have taken over from a
   * dropped field, which the build would show in its place.
   */
  private void compareStructs(String path, Shape.Struct old, Shape.Struct now, boolean isActor) {
    if (!compared.add(List.of(new StructKey(old), new StructKey(now)))) {
      return;
    }
    pairs.add(new StructPair(old, now));
    compareDrops(path, now.name(), old.dropped(), now.dropped());
    if (old.isClass() && !now.isClass()) {
      stranded(
          "%s is stored as a class, and this build makes it a record, in which a field that was added later would be zero and not its initial value"
              .formatted(path),
          "Keep %s a class, or add a field of another name for the record".formatted(now.name()));
    } else if (marked && !old.isClass() && now.isClass()) {
      stranded(
          "%s is stored as a record, and this build makes it a class, in which a field that was added later would have its initial value and not be zero"
              .formatted(path),
          "Keep %s a record, or add a field of another name for the class".formatted(now.name()));
    }
    compareNewFields(path, old, now);
    boolean carries =
        isActor && now.fields().get().stream().noneMatch(it -> drops(old.dropped(), it.name()));
    for (Field field : old.fields().get()) {
      String at = path + "." + field.name();
      Optional<Field> same = named(now.fields().get(), Field::name, field.name());
      if (same.isPresent()) {
        compareFields(at, field, same.get());
        compareMigrations(at, old, field, same.get());
      } else if (field.isMigrated() && now.dropped().contains(field.name())) {
        endedMigrations.add(Migrations.nameOf(field));
      } else if (now.dropped().contains(Migrations.noteOn(field.name()))) {
        stranded(
            "This build ends a migration of %s that has not begun here".formatted(at),
            "First deploy the build that has its @MigratedFrom method, and run 'tern migrate'");
      } else if (drops(now.dropped(), field.name())) {
        noteDrop(
            now.name(),
            now.dropped(),
            field.name(),
            "the field %s, which is stored as %s".formatted(at, field.shape().describe()),
            "Its values are never read again");
      } else {
        conflicts.add(
            new Conflict(
                "This build lacks the field %s, which is stored as %s"
                    .formatted(at, field.shape().describe()),
                (field.isMigrated()
                        ? "Keep its @MigratedFrom method until 'tern migrate' leaves none, and then mark %2$s @Dropped(migrated = \"%1$s\")"
                        : "If you renamed it, mark the new field @RenamedFrom(\"%1$s\"). Otherwise mark %2$s @Dropped(\"%1$s\"), or to give up values that actors still hold, @Dropped(discarded = \"%1$s\")")
                    .formatted(field.name(), now.name()),
                carries && !mayShareObjects(field, old),
                false));
      }
    }
  }

  /** A build that carries such a field unread runs no update, since it would leave a stale copy. */
  private static boolean mayShareObjects(Field field, Shape.Struct actor) {
    List<StructKey> own = classesIn(field.shape(), new HashSet<>());
    return actor.fields().get().stream()
        .filter(it -> !it.name().equals(field.name()))
        .flatMap(it -> classesIn(it.shape(), new HashSet<>()).stream())
        .anyMatch(own::contains);
  }

  private static List<StructKey> classesIn(Shape shape, Set<StructKey> met) {
    List<StructKey> classes = new ArrayList<>();
    if (shape instanceof Shape.Struct struct && met.add(new StructKey(struct))) {
      if (struct.isClass()) {
        classes.add(new StructKey(struct));
      }
      struct.fields().get().forEach(it -> classes.addAll(classesIn(it.shape(), met)));
    }
    shape.arguments().forEach(it -> classes.addAll(classesIn(it, met)));
    return classes;
  }

  /** A value that is saved with the new fields loses the old one, so they must come together. */
  private void compareMigrations(String path, Shape.Struct recorded, Field old, Field now) {
    List<String> targets = now.targets();
    if (old.isMigrated() && !old.migratedTo().equals(now.migratedTo())) {
      stranded(
          "%s has been migrated to %s, and some actors no longer have it"
              .formatted(path, old.migratedTo()),
          "Keep it in @MigratedFrom for just those fields, or drop it");
    } else if (!old.isMigrated()
        && recorded.fields().get().stream().anyMatch(it -> targets.contains(it.name()))) {
      conflicts.add(migratesToStored(path));
    }
  }

  static Conflict migratesToStored(String path) {
    return new Conflict(
        "This build migrates %s to a field that is stored already, and would not be computed"
            .formatted(path),
        "Migrate it to a field of a new name",
        false,
        false);
  }

  private void compareNewFields(String path, Shape.Struct old, Shape.Struct now) {
    for (Field field : now.fields().get()) {
      if (resumesMigration(field, old, now)) {
        continue;
      }
      if (drops(old.dropped(), field.name())) {
        conflicts.add(
            new Conflict(
                "This build uses the field %s.%s, which was dropped, and whose value may have moved"
                    .formatted(path, field.name()),
                "Give it another name, or else use the latest build",
                field.isMigrated(),
                true));
      }
      for (String dropped : now.dropped()) {
        if (Field.idOf(dropped) == Field.idOf(field.name())
            && named(old.fields().get(), Field::name, field.name()).isEmpty()) {
          stranded(
              "The new field %s.%s would be stored under the id of the dropped \"%s\", and take over its values"
                  .formatted(path, field.name(), dropped),
              "Give it another name");
        }
      }
    }
  }

  /**
   * Such a field stays dropped, and is read only where its successors were never stored. One that
   * was dropped as empty may get new successors, for the sake of the actors that hold it after all.
   */
  private static boolean resumesMigration(Field field, Shape.Struct old, Shape.Struct now) {
    List<String> stored = old.fields().get().stream().map(Field::name).toList();
    return field.isMigrated()
        && old.dropped().contains(field.name())
        && now.dropped().contains(field.name())
        && (stored.containsAll(field.targets())
            || (UnmovedValues.droppedAsEmptyBy(old).contains(field.name())
                && field.targets().stream().noneMatch(stored::contains)));
  }

  private void compareFields(String path, Field old, Field now) {
    // A migration may read a deque or a sorted value as a plain one, which it may once have been.
    Shape stored =
        now.isMigrated() && !now.shape().isRestricted() ? plain(old.shape()) : old.shape();
    if (fits(stored, now.shape(), true)) {
      compareContents(path, old.shape(), now.shape());
    } else {
      stranded(
          "%s is stored as %s, and this build reads it as %s"
              .formatted(path, old.shape().describe(), now.shape().describe()),
          "A number may be widened, as from int to long, but no other type may change. Replace it by a field of another name, and compute that in a method marked @MigratedFrom(\"%2$s\") that takes the stored type; or, to give its values up, remove it and mark %1$s @Dropped(discarded = \"%2$s\")"
              .formatted(now.owner(), old.name()));
    }
  }

  private static Shape plain(Shape shape) {
    return switch (shape) {
      case Shape.ListOf it -> new Shape.ListOf(it.element(), false);
      case Shape.SetOf it -> new Shape.SetOf(it.element(), false);
      case Shape.MapOf it -> new Shape.MapOf(it.key(), it.value(), false);
      default -> shape;
    };
  }

  /** Whether the outsides agree; what lies within structs and enums is compared afterwards. */
  private boolean fits(Shape old, Shape now, boolean widening) {
    if (old instanceof Shape.Primitive from && now instanceof Shape.Primitive to) {
      return widening ? Widening.widens(from, to) : from == to;
    }
    if (old instanceof Shape.Struct from && now instanceof Shape.Struct to) {
      return from.isUnion() == to.isUnion();
    }
    boolean same = old.sameKind(now) && (!marked || old.isRestricted() == now.isRestricted());
    for (int i = 0; same && i < old.arguments().size(); i++) {
      same = fits(old.arguments().get(i), now.arguments().get(i), widening);
    }
    return same;
  }

  private void compareContents(String path, Shape old, Shape now) {
    mayRestrictUnseen |= !marked && now.isRestricted();
    if (old instanceof Shape.Struct from && now instanceof Shape.Struct to) {
      if (from.isUnion()) {
        compareUnions(path, from, to);
      } else {
        compareStructs(path, from, to, false);
      }
    } else if (old instanceof Shape.EnumOf from && now instanceof Shape.EnumOf to) {
      compareEnums(path, from, to);
    }
    for (int i = 0; i < old.arguments().size(); i++) {
      compareContents(path, old.arguments().get(i), now.arguments().get(i));
    }
  }

  private void compareEnums(String path, Shape.EnumOf old, Shape.EnumOf now) {
    compareDrops(path, now.name(), notBroughtBack(old.dropped(), now.constants()), now.dropped());
    old.constants().stream()
        .filter(it -> !now.constants().contains(it))
        .forEach(it -> missingChoice(path, "constant", it, now.name(), now.dropped()));
  }

  private void compareUnions(String path, Shape.Struct old, Shape.Struct now) {
    if (!compared.add(List.of(new StructKey(old), new StructKey(now)))) {
      return;
    }
    List<String> variants = now.fields().get().stream().map(Field::name).toList();
    compareDrops(path, now.name(), notBroughtBack(old.dropped(), variants), now.dropped());
    for (Field variant : old.fields().get()) {
      named(now.fields().get(), Field::name, variant.name())
          .ifPresentOrElse(
              same -> compareFields(path + "." + variant.name(), variant, same),
              () -> missingChoice(path, "variant", variant.name(), now.name(), now.dropped()));
    }
  }

  /** A constant or variant that was not discarded may come back, for the actors that hold it. */
  private static List<String> notBroughtBack(List<String> dropped, List<String> declared) {
    return dropped.stream()
        .filter(it -> !declared.contains(it) || dropped.contains(Migrations.discardNoteOn(it)))
        .toList();
  }

  private void missingChoice(
      String path, String kind, String name, String owner, List<String> dropped) {
    if (drops(dropped, name)) {
      noteDrop(
          owner,
          dropped,
          name,
          "the %s %s of %s".formatted(kind, name, path),
          "An actor that still holds it refuses calls");
      if (kind.equals("constant") && dropsToCount.contains(owner + "." + name)) {
        constantsToCount.add(owner + "." + name);
      }
      droppedConstants.add("%s may hold the %s %s, which was dropped".formatted(path, kind, name));
    } else {
      stranded(
          "%s may hold the %s %s, which this build's %s lacks".formatted(path, kind, name, owner),
          "If you renamed it, mark the new %3$s @RenamedFrom(\"%1$s\"). Otherwise keep it; or, if nothing holds it any more, mark %2$s @Dropped(\"%1$s\")"
              .formatted(name, owner, kind));
    }
  }

  private void noteDrop(
      String owner, List<String> dropped, String name, String what, String ifDiscarded) {
    if (drops(dropped, Migrations.discardNoteOn(name))) {
      givenUp.add(what + ". " + ifDiscarded);
    } else {
      givenUp.add(what + ", if no actor holds it");
      dropsToCount.add(owner + "." + name);
    }
  }

  /** The compiler sees to it that a name which is still listed is not in use. */
  private void compareDrops(String path, String owner, List<String> old, List<String> now) {
    for (String name : old) {
      if (!drops(now, name) && !name.endsWith(Migrations.discardNoteOn(""))) {
        carried(
            "%s dropped \"%s\", of which data may remain, and this build no longer says so"
                .formatted(path, name),
            "Keep @Dropped(\"%s\") on %s, and give anything new another name"
                .formatted(name, owner));
      }
    }
  }

  static boolean drops(List<String> dropped, String name) {
    return dropped.contains(name) || dropped.contains(Dropped.EVERYTHING);
  }

  static <T> Optional<T> named(List<T> all, Function<T, String> nameOf, String name) {
    return all.stream().filter(it -> nameOf.apply(it).equals(name)).findFirst();
  }

  private static String describe(List<Parameter> parameters) {
    return parameters.stream()
        .map(it -> (it.added() ? "@Added " : "") + it.shape().describe() + " " + it.name())
        .collect(Collectors.joining(", "));
  }

  private void carried(String problem, String remedy) {
    conflicts.add(new Conflict(problem, remedy, true, false));
  }

  private void stranded(String problem, String remedy) {
    conflicts.add(new Conflict(problem, remedy, false, false));
  }
}
