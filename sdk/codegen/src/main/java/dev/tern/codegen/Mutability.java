package dev.tern.codegen;

import com.palantir.javapoet.TypeName;
import dev.tern.codegen.StructModel.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.util.ElementFilter;

/**
 * What an actor's types let change in place. That decides whether a save must look for objects that
 * are held twice, and which collections must be checked between two calls.
 */
final class Mutability {
  private final Map<TypeName, StructModel> structs = new HashMap<>();

  Mutability(List<StructModel> all) {
    all.forEach(it -> structs.put(it.name(), it));
  }

  /** Whether the value, or anything in it, can be changed in place. */
  boolean isMutable(ValueType type) {
    return isMutableOutside(type, false)
        || anyMemberWithin(type, (member, _) -> isMutableOutside(member.type(), member.frozen()));
  }

  /** Leaves out the members of records. */
  private boolean isMutableOutside(ValueType type, boolean frozen) {
    return switch (type.bare()) {
      case ValueType.PackedArray _, ValueType.ObjectArray _ -> true;
      case ValueType.Adapted it when !it.isValue() -> true;
      case ValueType.Container _ when !frozen -> true;
      case ValueType.Struct(TypeName name) -> !structs.get(name).isRecord();
      default -> type.contents().stream().anyMatch(it -> isMutableOutside(it, false));
    };
  }

  /** Whether the actor's state has two places that could hold one mutable object. */
  boolean mayShare(TypeName actor) {
    Places places = new Places();
    places.add(new ValueType.Struct(actor), false, false, false);
    // An adapted class may extend any other. The actor itself is one of the kinds.
    return (places.anyAdapted && places.met.size() > 2)
        || places.anyOpen.stream().anyMatch(places.several::contains);
  }

  /** The kinds of mutable object, by how many places there are for them. */
  private final class Places {
    final Set<String> met = new HashSet<>();
    final Set<String> several = new HashSet<>();

    /** Those with a place that can be given any object, unlike a final field. */
    final Set<String> anyOpen = new HashSet<>();

    boolean anyAdapted;

    void add(ValueType type, boolean repeated, boolean ownsIt, boolean frozen) {
      ValueType bare = type.bare();
      String kind = kindOf(bare);
      boolean wasSeveral = several.contains(kind);
      if (!(bare instanceof ValueType.Maybe) && !frozen && isMutable(bare)) {
        if (!met.add(kind) || repeated) {
          several.add(kind);
        }
        if (!ownsIt) {
          anyOpen.add(kind);
        }
      }
      if (bare instanceof ValueType.Struct(TypeName name) && isMutable(bare) && !wasSeveral) {
        StructModel struct = structs.get(name);
        struct
            .members()
            .forEach(
                it ->
                    add(
                        it.type(),
                        repeated,
                        struct.keepsClassOf(it) && !it.mayBeGiven(),
                        it.frozen()));
      }
      boolean holdsMany = !(bare instanceof ValueType.Maybe || bare instanceof ValueType.Union);
      bare.contents().forEach(it -> add(it, repeated || holdsMany, false, false));
      if (bare instanceof ValueType.Adapted it && isMutable(it)) {
        anyAdapted |= isAdapted(it);
        add(it.stored(), repeated, false, false);
      }
    }
  }

  /** The same for two types if one object can be of both, as a list can be a deque. */
  private static String kindOf(ValueType type) {
    List<String> contents = type.contents().stream().map(Mutability::kindOf).toList();
    return switch (type.bare()) {
      case ValueType.Container it -> (it.family().keyed() ? "keyed" : "sequence") + contents;
      case ValueType.Maybe _ -> contents.toString();
      case ValueType other -> other.java().toString();
    };
  }

  /** Whether an update could leave in the member a collection that a load would replace. */
  boolean needsCheck(Member member, StructModel struct) {
    return needsCheckOutside(member, struct)
        || anyMemberWithin(member.type(), this::needsCheckOutside);
  }

  /** Leaves out the members of structs. */
  private boolean needsCheckOutside(Member member, StructModel struct) {
    boolean classComesBack = struct.keepsClassOf(member) || member.frozen();
    return hasChangeableKeys(member.type())
        || parts(member.type()).skip(classComesBack ? 1 : 0).anyMatch(this::mayBeReplaced);
  }

  /** The same, for a value that no member holds directly. */
  boolean needsCheck(ValueType type) {
    return parts(type).anyMatch(this::mayBeReplaced)
        || anyMemberWithin(type, this::needsCheckOutside);
  }

  private boolean mayBeReplaced(ValueType type) {
    return type instanceof ValueType.Container || (isAdapted(type) && isMutable(type));
  }

  /** Whether to read or write it runs an adapter of the application's. */
  boolean runsAdapter(ValueType type) {
    return parts(type).anyMatch(Mutability::isAdapted)
        || anyMemberWithin(
            type, (member, _) -> parts(member.type()).anyMatch(Mutability::isAdapted));
  }

  private static boolean isAdapted(ValueType type) {
    return type instanceof ValueType.Adapted it && !it.isBuiltIn();
  }

  /** Whether a set or map in it, outside any struct, could lose track of a key that is changed. */
  boolean hasChangeableKeys(ValueType type) {
    return parts(type)
        .anyMatch(
            it ->
                it instanceof ValueType.Container container
                    && container.family().keyed()
                    && isChangeableKey(container.arguments().getFirst(), container.family()));
  }

  private boolean isChangeableKey(ValueType key, CollectionFamily family) {
    boolean goesByIdentity =
        key.bare() instanceof ValueType.PackedArray
            || key.bare() instanceof ValueType.ObjectArray
            || (key.bare() instanceof ValueType.Struct(TypeName name)
                && !structs.get(name).isRecord()
                && !overridesEquality(structs.get(name).element()));
    return isMutable(key) && (family.sorted() || !goesByIdentity);
  }

  private static boolean overridesEquality(TypeElement type) {
    return type.getSuperclass() instanceof DeclaredType parent
        && (ElementFilter.methodsIn(type.getEnclosedElements()).stream()
                .anyMatch(
                    it -> List.of("hashCode", "equals").contains(it.getSimpleName().toString()))
            || overridesEquality((TypeElement) parent.asElement()));
  }

  /** The type, and then all that it holds outside any struct. */
  private static Stream<ValueType> parts(ValueType type) {
    return Stream.concat(
        Stream.of(type.bare()), type.contents().stream().flatMap(Mutability::parts));
  }

  private boolean anyMemberWithin(ValueType type, BiPredicate<Member, StructModel> test) {
    List<ValueType> pending = new ArrayList<>(parts(type).toList());
    Set<TypeName> visited = new HashSet<>();
    while (!pending.isEmpty()) {
      if (pending.removeLast() instanceof ValueType.Struct(TypeName name) && visited.add(name)) {
        StructModel struct = structs.get(name);
        for (Member member : struct.members()) {
          if (test.test(member, struct)) {
            return true;
          }
          pending.addAll(parts(member.type()).toList());
        }
      }
    }
    return false;
  }
}
