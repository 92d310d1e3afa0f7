package dev.tern.core.schema;

import dev.tern.api.Instances;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Migrations;
import dev.tern.api.spi.codec.Names;
import dev.tern.api.spi.codec.Shape;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * All of one build that stored bytes depend on, under the names that it is stored by: each type's
 * kind and fields, and its updates and tasks, since a letter, a journal or a task's log may name
 * any.
 */
public final class Schema {
  private static final int HAS_EFFECTS = 1;
  private static final int HAS_ALL_MARKS = 2;
  private static final int HAS_TASKS = 4;
  private static final int HAS_RESULTS = 8;

  /** Of a build without actors. */
  public static final Schema EMPTY = of(List.of());

  record StoredType(
      String name,
      Instances kind,
      Shape.Struct state,
      List<StoredMethod> updates,
      List<StoredMethod> tasks) {}

  /** The mark is that of {@link ActorMethod#resultMark}, or {@link ResultMarks#UNRECORDED}. */
  record StoredMethod(String name, List<ActorMethod.Parameter> parameters, int resultMark) {}

  /** {@code path} is {@code Type.method}, by stored names. */
  public record KnownMethod(String path, int resultMark) {}

  /** Most who hold a schema only pass it on, so it is parsed when it is compared. */
  private final byte[] bytes;

  private final long fingerprint;

  private final Map<ActorType<?>, Boolean> outdated = new ConcurrentHashMap<>();

  private Schema(byte[] bytes, long fingerprint) {
    this.bytes = bytes;
    this.fingerprint = fingerprint;
  }

  public static Schema of(Collection<? extends ActorType<?>> types) {
    return of(
        types.stream().anyMatch(ActorType::mayHaveReminders),
        types.stream().map(Schema::stored).sorted(Comparator.comparing(StoredType::name)).toList(),
        TypeQualifiers.ALL);
  }

  /** Whether this schema has dropped a field that another build's type still uses. */
  public boolean dropsFieldOf(ActorType<?> type) {
    return outdated.computeIfAbsent(
        type,
        _ ->
            SchemaComparison.between(this, of(List.of(type))).conflicts().stream()
                .anyMatch(SchemaComparison.Conflict::outdated));
  }

  /** The state of the type with this stored name. */
  public Optional<Shape.Struct> stateOf(String type) {
    return types().stream().filter(it -> it.name.equals(type)).map(StoredType::state).findAny();
  }

  public boolean hasType(int id) {
    return types().stream().anyMatch(it -> Names.hash(it.name) == id);
  }

  /** By a type's stored name, the old fields that this schema migrates and a later build drops. */
  public Map<String, Set<String>> migrationsEndedBy(Schema build) {
    Set<String> ended = SchemaComparison.between(this, build).endedMigrations();
    Map<String, Set<String>> byType = new TreeMap<>();
    for (StoredType type : types()) {
      Set<String> own = new TreeSet<>(ended);
      own.retainAll(Migrations.within(type.state));
      if (!own.isEmpty()) {
        byType.put(type.name, own);
      }
    }
    return byType;
  }

  /** The tasks that a later build lacks, each as {@code Type.method} by stored names. */
  public List<String> tasksRemovedBy(Schema build) {
    return SchemaComparison.between(this, build).removedTasks();
  }

  /** The stored names of its types. */
  public List<String> typeNames() {
    return types().stream().map(StoredType::name).toList();
  }

  /** Its updates and tasks, each as {@code Type.method} by stored names. */
  Map<String, StoredMethod> methodsByPath() {
    Map<String, StoredMethod> all = new TreeMap<>();
    for (StoredType type : types()) {
      Stream.concat(type.updates.stream(), type.tasks.stream())
          .forEach(it -> all.put(type.name + "." + it.name, it));
    }
    return all;
  }

  Stream<KnownMethod> tasks() {
    return methods(StoredType::tasks);
  }

  Stream<KnownMethod> updates() {
    return methods(StoredType::updates);
  }

  private Stream<KnownMethod> methods(Function<StoredType, List<StoredMethod>> methods) {
    return types().stream()
        .flatMap(
            type ->
                methods.apply(type).stream()
                    .map(it -> new KnownMethod(type.name + "." + it.name, it.resultMark)));
  }

  private static StoredType stored(ActorType<?> type) {
    return new StoredType(
        type.storedName(),
        type.instances(),
        type.state(),
        stored(type, ActorMethod.Kind.UPDATE),
        stored(type, ActorMethod.Kind.TASK));
  }

  private static List<StoredMethod> stored(ActorType<?> type, ActorMethod.Kind kind) {
    return type.methods().stream()
        .filter(it -> it.kind() == kind)
        .map(it -> new StoredMethod(it.storedName(), it.parameters(), it.resultMark()))
        .sorted(Comparator.comparing(StoredMethod::name))
        .toList();
  }

  private static Schema of(boolean hasEffects, List<StoredType> types, TypeQualifiers marks) {
    byte[] bytes = encode(hasEffects, types, marks);
    byte[] stored =
        marks == TypeQualifiers.INITIAL_VALUES
            ? encode(hasEffects, types, TypeQualifiers.COLLECTIONS)
            : bytes;
    try {
      return new Schema(
          bytes, ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(stored)).getLong());
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  private static byte[] encode(boolean hasEffects, List<StoredType> types, TypeQualifiers marks) {
    ShapeTable shapes = new ShapeTable(marks);
    int flags = (hasEffects ? HAS_EFFECTS : 0) | (marks.ofCollections() ? HAS_ALL_MARKS : 0);
    flags |= (marks.ofTasks() ? HAS_TASKS : 0) | (marks == TypeQualifiers.ALL ? HAS_RESULTS : 0);
    Output out = new Output().writeByte(flags);
    out.writeList(types, (type, _) -> write(type, marks, shapes, out));
    return out.toBytes();
  }

  private static void write(StoredType type, TypeQualifiers marks, ShapeTable shapes, Output out) {
    out.writeString(type.name()).writeByte(type.kind().ordinal());
    shapes.writeActor(type.state(), out);
    out.writeList(type.updates(), (it, _) -> write(it, marks, shapes, out));
    if (marks.ofTasks()) {
      out.writeList(type.tasks(), (it, _) -> write(it, marks, shapes, out));
    }
  }

  private static void write(
      StoredMethod method, TypeQualifiers marks, ShapeTable shapes, Output out) {
    shapes.writeParameters(method.parameters(), out.writeString(method.name()));
    if (marks == TypeQualifiers.ALL) {
      out.writeInt(method.resultMark());
    }
  }

  /** The same for all builds that store the same, whatever their code does. */
  public long fingerprint() {
    return fingerprint;
  }

  /** The same source, as a release that had only these marks recorded it. */
  public Schema withOnly(TypeQualifiers marks) {
    return of(hasEffects(), types(), marks);
  }

  /** Its fingerprint, and those that the same source had in earlier releases. */
  List<Long> fingerprints() {
    return List.of(
        fingerprint,
        withOnly(TypeQualifiers.TASKS).fingerprint,
        withOnly(TypeQualifiers.COLLECTIONS).fingerprint,
        withOnly(TypeQualifiers.CLASSES).fingerprint,
        withOnly(TypeQualifiers.NONE).fingerprint);
  }

  boolean hasAllMarks() {
    return (bytes[0] & HAS_ALL_MARKS) != 0;
  }

  /** The releases that recorded none also let a record among the parameters grow. */
  boolean hasTasks() {
    return (bytes[0] & HAS_TASKS) != 0;
  }

  /** Whether any of its actors can set a reminder. */
  boolean hasEffects() {
    return (bytes[0] & HAS_EFFECTS) != 0;
  }

  List<StoredType> types() {
    ShapeTable shapes =
        new ShapeTable(
            hasTasks()
                ? TypeQualifiers.ALL
                : hasAllMarks() ? TypeQualifiers.INITIAL_VALUES : TypeQualifiers.CLASSES);
    return new Input(bytes, 1, bytes.length - 1)
        .readList(
            in ->
                new StoredType(
                    in.readString(),
                    in.readEnum(Instances.values()),
                    shapes.readStruct(in),
                    in.readList(_ -> readMethod(shapes, in)),
                    hasTasks() ? in.readList(_ -> readMethod(shapes, in)) : List.of()));
  }

  private StoredMethod readMethod(ShapeTable shapes, Input in) {
    return new StoredMethod(
        in.readString(),
        shapes.readParameters(in),
        (bytes[0] & HAS_RESULTS) != 0 ? in.readInt() : ResultMarks.UNRECORDED);
  }

  public static Schema read(Input in) {
    byte[] bytes = in.readBytes();
    if (bytes.length == 0) {
      throw new Malformed("a schema has no bytes");
    }
    return new Schema(bytes, in.readLong());
  }

  public void write(Output out) {
    out.writeBytes(bytes).writeLong(fingerprint);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Schema it && Arrays.equals(bytes, it.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }

  @Override
  public String toString() {
    return "%016x".formatted(fingerprint);
  }
}
