package dev.tern.codegen;

import com.sun.source.tree.NewClassTree;
import com.sun.source.tree.VariableTree;
import com.sun.source.util.Trees;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.VariableElement;
import javax.lang.model.util.ElementFilter;
import javax.lang.model.util.Elements;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of an actor's maps are surely not in order of access, where a lookup moves its key.
 * Those are the sorted ones, and those that a final field makes in plain sight.
 */
final class StoredMaps {
  private static final Set<String> PLAIN = Set.of("LinkedHashMap", "TreeMap", "EnumMap");

  /** By name, whether no stored field of that name is itself a map of an unknown kind. */
  private final Map<String, Boolean> known = new HashMap<>();

  private boolean anyUnknown;
  private boolean anyCompoundKey;

  StoredMaps(Trees trees, Elements elements, List<StructModel> structs) {
    for (StructModel struct : structs) {
      for (StructModel.Member member : struct.members()) {
        var owner = elements.getTypeElement(member.owner().canonicalName());
        boolean plain =
            !isUnsortedMap(member.type())
                || ElementFilter.fieldsIn(owner.getEnclosedElements()).stream()
                    .filter(it -> it.getSimpleName().contentEquals(member.name()))
                    .anyMatch(it -> staysPlain(it, trees));
        known.merge(member.name(), plain, Boolean::logicalAnd);
        anyUnknown |= !plain || holdsUnsortedMap(member.type());
        anyCompoundKey |= hasCompoundKey(member.type());
      }
    }
  }

  boolean anyUnknown() {
    return anyUnknown;
  }

  /** Whether one of an unknown kind may be in a key, which is compared when it is looked up. */
  boolean anyMayBeInKey() {
    return anyUnknown && anyCompoundKey;
  }

  /** Whether a lookup in a field of this name changes nothing. */
  boolean isKnown(@Nullable String field) {
    return known.getOrDefault(field, false);
  }

  /** It takes a third argument, or a body, to make one that is in order of access. */
  private static boolean staysPlain(VariableElement field, Trees trees) {
    return field.getModifiers().contains(Modifier.FINAL)
        && trees.getTree(field) instanceof VariableTree declared
        && declared.getInitializer() instanceof NewClassTree creation
        && PLAIN.contains(SourceChecks.typeName(creation.getIdentifier()))
        && creation.getArguments().size() < 3
        && creation.getClassBody() == null;
  }

  private static boolean hasCompoundKey(ValueType type) {
    return switch (type) {
      case ValueType.OrNull(ValueType value) -> hasCompoundKey(value);
      case ValueType.Maybe(ValueType value) -> hasCompoundKey(value);
      case ValueType.Container(_, Family family, List<ValueType> parts) ->
          ((family == Family.MAP || family == Family.SET) && isCompound(parts.getFirst()))
              || parts.stream().anyMatch(StoredMaps::hasCompoundKey);
      default -> false;
    };
  }

  private static boolean isCompound(ValueType type) {
    return switch (type) {
      case ValueType.OrNull(ValueType value) -> isCompound(value);
      case ValueType.Maybe _, ValueType.Container _, ValueType.Struct _ -> true;
      default -> false;
    };
  }

  private static boolean isUnsortedMap(ValueType type) {
    return switch (type) {
      case ValueType.OrNull(ValueType value) -> isUnsortedMap(value);
      case ValueType.Container it -> it.family() == Family.MAP;
      default -> false;
    };
  }

  private static boolean holdsUnsortedMap(ValueType type) {
    return switch (type) {
      case ValueType.OrNull(ValueType value) -> holdsUnsortedMap(value);
      case ValueType.Maybe(ValueType value) -> isUnsortedMap(value) || holdsUnsortedMap(value);
      case ValueType.Container it ->
          it.arguments().stream().anyMatch(part -> isUnsortedMap(part) || holdsUnsortedMap(part));
      default -> false;
    };
  }
}
