package dev.tern.codegen;

import com.palantir.javapoet.TypeName;
import com.sun.source.util.Trees;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import javax.lang.model.element.ExecutableElement;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;

/**
 * Proves that every state of an actor which can be written is read as it was, because neither runs
 * any of the application's code on the values. Where it cannot, each save is read back.
 */
final class ReadBackProof {
  private final Trees trees;
  private final Elements elements;
  private final List<StructModel> structs;
  private final Set<TypeName> visited = new HashSet<>();

  private ReadBackProof(Trees trees, Elements elements, List<StructModel> structs) {
    this.trees = trees;
    this.elements = elements;
    this.structs = structs;
  }

  /** The first of the structs is the actor. */
  static boolean holds(
      Trees trees, Elements elements, List<StructModel> structs, Lifecycle lifecycle) {
    return lifecycle.onLoad().isEmpty()
        && new ReadBackProof(trees, elements, structs).readable(structs.getFirst().name());
  }

  private boolean readable(TypeName name) {
    StructModel struct =
        structs.stream().filter(it -> it.name().equals(name)).findFirst().orElseThrow();
    return !visited.add(name)
        || ((StructModel.isOfTern(struct.element())
                || (trees.getTree(struct.element()) != null && constructible(struct)))
            && struct.members().stream().allMatch(member -> readable(member, struct)));
  }

  /**
   * A record's own constructor may object to what was changed in place. A class's only constructor
   * has already made the object that was written, from the same nothing.
   */
  private boolean constructible(StructModel struct) {
    List<ExecutableElement> all =
        ElementFilter.constructorsIn(struct.element().getEnclosedElements());
    return struct.isRecord() ? all.stream().noneMatch(this::isDeclaredCanonical) : all.size() == 1;
  }

  private boolean isDeclaredCanonical(ExecutableElement constructor) {
    return elements.isCanonicalConstructor(constructor)
        && elements.getOrigin(constructor) != Elements.Origin.MANDATED;
  }

  private boolean readable(StructModel.Member member, StructModel struct) {
    if (member.refilled() && member.type() instanceof ValueType.Container container) {
      // SourceChecks has seen that it starts as the class that it is read as, unless it is
      // inherited. Two final fields that hold one collection may not load.
      return member.owner().equals(struct.rawName())
          && !member.mayBeGiven()
          && contentsReadable(container);
    }
    return readable(member.type());
  }

  private boolean readable(ValueType type) {
    return switch (type) {
      case ValueType.Struct(TypeName name) -> readable(name);
      case ValueType.Maybe(ValueType value) -> readable(value);
      case ValueType.OrNull(ValueType value) -> readable(value);
      case ValueType.Adapted it -> it.isBuiltIn();
      case ValueType.Union _, ValueType.ObjectArray _ ->
          type.contents().stream().allMatch(this::readable);
      // A LinkedList may hold a null, which the ArrayDeque that it is read as may not.
      case ValueType.Container it -> it.family() != CollectionFamily.DEQUE && contentsReadable(it);
      case ValueType.Primitive _,
          ValueType.Boxed _,
          ValueType.PackedArray _,
          ValueType.Scalar _,
          ValueType.Enumeration _ ->
          true;
    };
  }

  /**
   * Filling a set or a map runs the hashCode, equals or compareTo of its keys, and keys that are
   * collections may have been made equal in place.
   */
  private boolean contentsReadable(ValueType.Container container) {
    return !(container.family().keyed() && isCompound(container.arguments().getFirst()))
        && container.arguments().stream().allMatch(this::readable);
  }

  private static boolean isCompound(ValueType type) {
    return switch (type) {
      case ValueType.Struct _, ValueType.Container _, ValueType.Union _, ValueType.Adapted _ ->
          true;
      case ValueType.Maybe(ValueType value) -> isCompound(value);
      case ValueType.OrNull(ValueType value) -> isCompound(value);
      default -> false;
    };
  }
}
