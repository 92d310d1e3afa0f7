package dev.tern.core.schema;

import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.core.Check;
import dev.tern.core.schema.Schema.KnownMethod;
import dev.tern.core.schema.SchemaComparison.Conflict;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What has been deployed to a cluster. It is part of the topology.
 *
 * @param latest accounts for all that any earlier build may have stored
 * @param deployed the fingerprints of the schemas that have been admitted, the oldest first
 * @param hadEffects whether any of them could set a reminder, which outlives the code that set it
 * @param builds those that have been admitted, in the order in which each first was
 * @param secret goes into the random numbers of every update. It is drawn with the first build, and
 *     only nodes and backups hold it.
 * @param upToDate the regions all of whose hosts were last known to run the last of the builds
 * @param addedFields those that stored values may lack, and what each is then read as
 * @param removedTasks those that earlier builds had, whose keys a caller may still repeat
 * @param uncountedDrops the dropped fields in which an actor may hold a value, and yet serve
 */
public record SchemaHistory(
    Schema latest,
    List<Long> deployed,
    boolean hadEffects,
    List<Build> builds,
    long secret,
    List<Integer> upToDate,
    AddedFields addedFields,
    List<KnownMethod> removedTasks,
    UncountedDrops uncountedDrops) {
  public static final SchemaHistory NONE =
      new SchemaHistory(
          Schema.EMPTY,
          List.of(),
          false,
          List.of(),
          0,
          List.of(),
          AddedFields.NONE,
          List.of(),
          UncountedDrops.NONE);

  /** One build: the fingerprint of its schema, and the digest of its code. */
  public record Build(long fingerprint, long digest) {}

  private static final int HAD_EFFECTS = 1;

  /** Disks of format 3 and backups of format 2 have neither builds nor a secret. */
  private static final int HAS_BUILDS = 2;

  /** Disks of format 4 and backups of format 3 have no region that is up to date. */
  private static final int HAS_REGIONS = 4;

  /** Nor do they say which fields were added. */
  private static final int HAS_ADDED_NAMES = 8;

  /** Disks of format 5 and backups of format 4 name those fields, and lack their values. */
  private static final int HAS_ADDED_FIELDS = 16;

  /** Disks of format 6 and backups of format 5 name no task that was removed. */
  private static final int HAS_REMOVED_TASKS = 32;

  /**
   * Disks of format 7 and backups of format 6 counted no drop, nor kept a removed task's result.
   */
  private static final int HAS_UNCOUNTED_DROPS = 64;

  /**
   * Disks of format 8 and backups of format 7 may come from a cluster that had added fields before
   * any was recorded, and nothing in them shows that.
   */
  private static final int HAS_PRESUMED_FIELDS = 128;

  /** How many changes of the schema a cluster can go back, and how many builds it remembers. */
  private static final int MOST_REMEMBERED = 256;

  /**
   * Whether a build of this schema has been admitted before, perhaps by a release that had fewer
   * marks. Such a build counts as new only if that release could not tell it from the latest, so
   * that its marks and its tasks get recorded.
   */
  public boolean includes(Schema build) {
    if (deployed.contains(build.fingerprint())) {
      return true;
    }
    List<Long> known = build.fingerprints();
    return known.stream().anyMatch(deployed::contains)
        && latest.fingerprints().stream().noneMatch(known::contains);
  }

  /** Whether this very build has been admitted before, and not only one that stores the same. */
  public boolean includes(Schema schema, long digest) {
    return includes(schema) && builds.contains(new Build(schema.fingerprint(), digest));
  }

  /**
   * Why the build must not serve, with each way out, or nothing if it may. To go back to a build
   * that was deployed before, it is enough that it carries along what it does not know.
   */
  public String objection(Schema build) {
    Stream<Conflict> toCalls =
        includes(build)
            ? Stream.of()
            : SchemaComparison.between(latest, build).uncountableDrops().stream();
    return objection(build, toCalls, List.of());
  }

  private String objection(Schema build, Stream<Conflict> more, List<Conflict> excused) {
    boolean goingBack = includes(build);
    String found =
        Stream.of(
                conflicts(build),
                more,
                uncountedDrops.conflictsBetween(latest, build),
                removedTasks.stream().flatMap(it -> conflictsWithRemoved(it, build)),
                addedFields.following(latest, build).conflictsIn(build),
                addedFields.unrecordedIn(latest, build))
            .flatMap(it -> it)
            .filter(it -> !excused.contains(it))
            .filter(it -> !(goingBack && it.carried()) || leavesBehind(it, build))
            .map(it -> "\n- " + it.problem() + ". " + it.remedy() + ".")
            .collect(Collectors.joining());
    String wayBack =
        goingBack
            ? "\nIt was deployed before. To go back, build its code again with what it lacks."
            : "";
    return found.isEmpty() ? "" : "The build would lose or strand stored data:" + found + wayBack;
  }

  /**
   * Why a build that was admitted must serve no longer, or nothing. By itself it refuses the actors
   * that it cannot read or keep, but it cannot tell that a value has left one of its fields. That
   * takes a release that moves the value and another that drops the field, so the build just before
   * the latest always serves on. The release that moves it may have changed only code.
   */
  public String objectionToServingOn(Schema schema, long digest) {
    return conflicts(schema)
        .filter(it -> leavesBehind(it, schema) || (it.outdated() && superseded(schema, digest)))
        .map(it -> it.problem() + ". It serves no more; start the node on the latest build.")
        .findFirst()
        .orElse("");
  }

  /** Whether this is the last build to have been recorded. */
  public boolean isLast(Schema schema, long digest) {
    return !builds.isEmpty() && builds.getLast().equals(new Build(schema.fingerprint(), digest));
  }

  /** Whether there is any earlier build that a host could still be running. */
  public boolean upgraded() {
    return builds.size() > 1;
  }

  /** Whether a build that there is no objection to would drop a field of the latest schema. */
  public boolean losesFieldTo(Schema build) {
    return with(build).conflicts(latest).anyMatch(Conflict::outdated);
  }

  /**
   * By a type's stored name, what a build that there is no objection to may drop only if no actor
   * holds it.
   */
  public Map<String, Set<String>> dropsToCount(Schema build) {
    Map<String, Set<String>> byType = new TreeMap<>();
    if (includes(build)) {
      return byType;
    }
    DroppedInCalls inCalls = new DroppedInCalls(latest, build);
    for (String type : latest.typeNames()) {
      Set<String> names = new TreeSet<>(inCalls.valuesSoughtAt(type));
      names.addAll(SchemaComparison.ofStates(type, latest, build).dropsToCount());
      byType.put(type, names);
    }
    byType.values().removeIf(Set::isEmpty);
    return byType;
  }

  /** This history, with a region among those that are up to date, or not. */
  public SchemaHistory withRegion(int region, boolean runsLast) {
    Stream<Integer> others = upToDate.stream().filter(it -> it != region);
    List<Integer> next =
        (runsLast ? Stream.concat(others, Stream.of(region)) : others).sorted().toList();
    return new SchemaHistory(
        latest,
        deployed,
        hadEffects,
        builds,
        secret,
        next,
        addedFields,
        removedTasks,
        uncountedDrops);
  }

  /** What would lie unused under a build that there is no objection to. */
  public List<String> unusedBy(Schema build) {
    return conflicts(build).map(Conflict::problem).toList();
  }

  /** What a build that there is no objection to gives up on purpose, which the latest one has. */
  public List<String> givenUpBy(Schema build) {
    return SchemaComparison.between(latest, build).givenUp();
  }

  /**
   * This history, with the initial value of each added field that has none yet. It runs the
   * constructors of an admitted build's types.
   *
   * @throws IllegalArgumentException if a value cannot be stored, with the reason and the way out
   */
  public SchemaHistory withValuesOf(Collection<ActorType<?>> types) {
    return withValuesOf(
        types,
        failure -> {
          throw failure;
        });
  }

  /** The same, but a value that cannot be made is reported, and what lacks it is then not read. */
  public SchemaHistory withValuesOf(
      Collection<ActorType<?>> types, Consumer<IllegalArgumentException> failures) {
    return with(addedFields.withValuesOf(types, failures));
  }

  /**
   * This history, fit for reading its states with a type of a build that may never have been
   * deployed.
   *
   * @throws IllegalArgumentException if that type would lose or change any of their values
   */
  public SchemaHistory readBy(ActorType<?> type, Schema build) {
    boolean wasDeployed = includes(build);
    String problems =
        Stream.concat(
                SchemaComparison.ofStates(type.storedName(), latest, build).conflicts().stream(),
                addedFields.unrecordedIn(latest, build))
            .filter(it -> !(wasDeployed && it.carried()) || leavesBehind(it, build))
            .map(it -> it.problem() + ".")
            .collect(Collectors.joining(" "));
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(problems);
    }
    return with(addedFields.following(latest, build)).withValuesOf(List.of(type));
  }

  private SchemaHistory with(AddedFields added) {
    return new SchemaHistory(
        latest,
        deployed,
        hadEffects,
        builds,
        secret,
        upToDate,
        added,
        removedTasks,
        uncountedDrops);
  }

  /** This history, once a build that there is no objection to has been admitted. */
  public SchemaHistory with(Schema build) {
    if (includes(build)) {
      return this;
    }
    Check.that(objection(build).isEmpty(), "a schema is recorded only if it keeps the last");
    return new SchemaHistory(
        build,
        join(deployed, List.of(build.fingerprint())),
        hadEffects || build.hasEffects(),
        builds,
        secret,
        upToDate,
        withUnknownFields().following(latest, build),
        removedTasksWith(Stream.of(), build),
        uncountedDrops.following(latest, build));
  }

  /** The same, with the build's code on record too, and with a secret if there was none. */
  public SchemaHistory with(Schema schema, long digest, RandomGenerator random) {
    SchemaHistory next = with(schema);
    List<Build> all = join(builds, List.of(new Build(schema.fingerprint(), digest)));
    return new SchemaHistory(
        next.latest,
        next.deployed,
        next.hadEffects,
        all,
        secret == 0 ? random.nextLong() : secret,
        all.equals(builds) ? upToDate : List.of(),
        next.addedFields,
        next.removedTasks,
        next.uncountedDrops);
  }

  /** What may be shown to a client or an observer. */
  public SchemaHistory withoutSecret() {
    return withSecret(0).with(addedFields.withoutValues());
  }

  public SchemaHistory withSecret(long other) {
    return new SchemaHistory(
        latest,
        deployed,
        hadEffects,
        builds,
        other,
        upToDate,
        addedFields,
        removedTasks,
        uncountedDrops);
  }

  /** Why the last build of this cluster must not serve a backup's data, or nothing. */
  public String objectionToRestoring(SchemaHistory backup) {
    String toValues =
        addedFieldsWith(backup, latest)
            .conflictsIn(latest)
            .map(it -> it.problem() + ". Restore it into a new cluster.")
            .findFirst()
            .or(
                () ->
                    addedFields
                        .and(backup.addedFields)
                        .unrecordedIn(backup.latest, latest)
                        .map(it -> it.problem() + ". " + it.remedy() + ".")
                        .findFirst())
            .orElse("");
    if (!toValues.isEmpty() || includes(backup.latest)) {
      return toValues;
    }
    // Its release let parameters grow, so the builds that it led to must be able to take its data.
    List<Conflict> excused =
        backup.latest.hasTasks()
            ? List.of()
            : SchemaComparison.between(backup.latest, latest).grownParameters();
    String toSchema = backup.objection(latest, Stream.of(), excused);
    return toSchema.isEmpty() && !builds.isEmpty()
        ? backup.objectionToServingOn(latest, builds.getLast().digest())
        : toSchema;
  }

  /**
   * Says which of a backup's fields and constants have been dropped since it may have used them.
   */
  public List<String> droppedSince(SchemaHistory backup) {
    return Stream.concat(
            conflicts(backup.latest).filter(Conflict::outdated).map(Conflict::problem),
            SchemaComparison.between(backup.latest, latest).droppedConstants().stream())
        .toList();
  }

  /**
   * The history of a cluster that takes in the data of a backup, whose own history has no objection
   * to this one's latest build.
   */
  public SchemaHistory afterRestoring(SchemaHistory backup) {
    List<Build> joined = join(backup.builds, builds);
    if (deployed.containsAll(backup.deployed) && joined.equals(builds)) {
      return new SchemaHistory(
          latest,
          deployed,
          hadEffects,
          builds,
          secret,
          upToDate,
          addedFieldsWith(backup, latest),
          removedTasksWith(backup.everyTask(), latest),
          uncountedDropsWith(backup, latest));
    }
    Schema last = backup.includes(latest) ? backup.latest : latest;
    return new SchemaHistory(
        last,
        join(backup.deployed, deployed),
        hadEffects || backup.hadEffects,
        joined,
        secret,
        joined.equals(builds) ? upToDate : List.of(),
        addedFieldsWith(backup, last),
        removedTasksWith(backup.everyTask(), last),
        uncountedDropsWith(backup, last));
  }

  /** This history, once the operator has given up what was {@link #droppedSince} a backup. */
  public SchemaHistory givingUpDropsSince(SchemaHistory backup) {
    UncountedDrops all = uncountedDrops.andAllSince(backup.latest, latest);
    return new SchemaHistory(
        latest, deployed, hadEffects, builds, secret, upToDate, addedFields, removedTasks, all);
  }

  private static Stream<Conflict> conflictsWithRemoved(KnownMethod task, Schema build) {
    return Stream.concat(
        build
            .updates()
            .map(KnownMethod::path)
            .filter(task.path()::equals)
            .map(SchemaComparison::taskMadeUpdate),
        build
            .tasks()
            .filter(it -> it.path().equals(task.path()))
            .flatMap(
                it ->
                    ResultMarks.conflictOf(it.path(), task.resultMark(), it.resultMark())
                        .stream()));
  }

  private Stream<KnownMethod> everyTask() {
    return Stream.concat(removedTasks.stream(), latest.tasks());
  }

  /** An update that was admitted before any such record stays admitted. */
  private List<KnownMethod> removedTasksWith(Stream<KnownMethod> others, Schema last) {
    List<String> present =
        Stream.concat(last.tasks(), last.updates()).map(KnownMethod::path).toList();
    return Stream.concat(everyTask(), others)
        .filter(it -> !present.contains(it.path()))
        .distinct()
        .toList();
  }

  private UncountedDrops uncountedDropsWith(SchemaHistory backup, Schema last) {
    return uncountedDrops
        .following(latest, last)
        .and(backup.uncountedDrops.following(backup.latest, last));
  }

  private AddedFields addedFieldsWith(SchemaHistory backup, Schema last) {
    return addedFields
        .following(latest, last)
        .and(backup.withUnknownFields())
        .following(backup.latest, last);
  }

  /** Whether a state may lack a field that an early release did not record as added. */
  boolean mayLackUnknownFields() {
    return !latest.hasTasks() && deployed.size() >= 2;
  }

  private AddedFields withUnknownFields() {
    return mayLackUnknownFields() ? addedFields.andPerhapsAllOf(latest) : addedFields;
  }

  /**
   * Whether the last build of this schema to have been recorded is another, or may be forgotten.
   */
  private boolean superseded(Schema schema, long digest) {
    List<Long> known = schema.fingerprints();
    return builds.reversed().stream()
        .filter(it -> known.contains(it.fingerprint()))
        .findFirst()
        .map(it -> it.digest() != digest)
        .orElse(builds.size() == MOST_REMEMBERED);
  }

  private boolean leavesBehind(Conflict conflict, Schema build) {
    return conflict.outdated()
        && deployed.size() >= 2
        && !build.fingerprints().contains(schemaBeforeLatest());
  }

  /** The builds tell, if they reach back so far: a schema that comes back keeps its first place. */
  private long schemaBeforeLatest() {
    int first = builds.stream().map(Build::fingerprint).toList().indexOf(latest.fingerprint());
    return first > 0 ? builds.get(first - 1).fingerprint() : deployed.get(deployed.size() - 2);
  }

  private Stream<Conflict> conflicts(Schema build) {
    return latest.equals(build)
        ? Stream.of()
        : SchemaComparison.between(latest, build).conflicts().stream();
  }

  private static <T> List<T> join(List<T> older, List<T> newer) {
    List<T> all = Stream.concat(older.stream(), newer.stream()).distinct().toList();
    return List.copyOf(all.subList(Math.max(0, all.size() - MOST_REMEMBERED), all.size()));
  }

  public static SchemaHistory read(Input in) {
    Schema latest = Schema.read(in);
    List<Long> deployed = in.readList(Input::readLong);
    int flags = in.readByte();
    boolean hasBuilds = (flags & HAS_BUILDS) != 0;
    return new SchemaHistory(
        latest,
        deployed,
        (flags & HAD_EFFECTS) != 0,
        hasBuilds ? in.readList(_ -> new Build(in.readLong(), in.readLong())) : List.of(),
        hasBuilds ? in.readLong() : 0,
        (flags & HAS_REGIONS) != 0 ? in.readList(Input::readVarInt) : List.of(),
        (flags & HAS_PRESUMED_FIELDS) == 0 && latest.hasTasks() && deployed.size() >= 2
            ? readAddedFields(flags, latest, in).andPresumablyAllOf(latest)
            : readAddedFields(flags, latest, in),
        (flags & HAS_REMOVED_TASKS) != 0 ? in.readList(_ -> readRemovedTask(flags, in)) : List.of(),
        (flags & HAS_UNCOUNTED_DROPS) != 0 ? UncountedDrops.read(in) : UncountedDrops.ALL);
  }

  private static KnownMethod readRemovedTask(int flags, Input in) {
    return new KnownMethod(
        in.readString(),
        (flags & HAS_UNCOUNTED_DROPS) != 0 ? in.readInt() : ResultMarks.UNRECORDED);
  }

  private static AddedFields readAddedFields(int flags, Schema latest, Input in) {
    if ((flags & HAS_ADDED_NAMES) != 0) {
      return AddedFields.named(in.readList(Input::readString), latest);
    }
    return (flags & HAS_ADDED_FIELDS) != 0 ? AddedFields.read(in) : AddedFields.NONE;
  }

  public void write(Output out) {
    latest.write(out);
    boolean hasBuilds = !builds.isEmpty();
    out.writeList(deployed, (fingerprint, _) -> out.writeLong(fingerprint))
        .writeByte(
            (hadEffects ? HAD_EFFECTS : 0)
                | (hasBuilds ? HAS_BUILDS : 0)
                | (upToDate.isEmpty() ? 0 : HAS_REGIONS)
                | (addedFields.isEmpty() ? 0 : HAS_ADDED_FIELDS)
                | (removedTasks.isEmpty() ? 0 : HAS_REMOVED_TASKS)
                | HAS_UNCOUNTED_DROPS
                | HAS_PRESUMED_FIELDS);
    if (hasBuilds) {
      out.writeList(builds, (it, _) -> out.writeLong(it.fingerprint()).writeLong(it.digest()))
          .writeLong(secret);
    }
    if (!upToDate.isEmpty()) {
      out.writeList(upToDate, (region, _) -> out.writeVarLong(region));
    }
    if (!addedFields.isEmpty()) {
      addedFields.write(out);
    }
    if (!removedTasks.isEmpty()) {
      out.writeList(removedTasks, (it, _) -> out.writeString(it.path()).writeInt(it.resultMark()));
    }
    uncountedDrops.write(out);
  }
}
