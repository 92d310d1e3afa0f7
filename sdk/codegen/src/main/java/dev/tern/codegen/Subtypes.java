package dev.tern.codegen;

import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.ArrayType;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.type.TypeVariable;
import javax.lang.model.util.Types;

/** Works out the type arguments of a class from those of one of its supertypes. */
record Subtypes(Types types) {
  /** The type itself or the supertype that is of this class, with its arguments. */
  Optional<DeclaredType> viewAs(TypeMirror type, Element wanted) {
    if (type instanceof DeclaredType it && it.asElement().equals(wanted)) {
      return Optional.of(it);
    }
    return types.directSupertypes(type).stream()
        .flatMap(it -> viewAs(it, wanted).stream())
        .findFirst();
  }

  /**
   * Gives a class the arguments that make {@code pattern}, which is written in its type parameters,
   * look like {@code actual}. It stays raw if that leaves any open. The caller checks the fit.
   */
  DeclaredType instantiate(TypeElement generic, TypeMirror pattern, TypeMirror actual) {
    Map<Element, TypeMirror> bound = new HashMap<>();
    bind(pattern, actual, bound);
    return bound.keySet().containsAll(generic.getTypeParameters())
        ? types.getDeclaredType(
            generic,
            generic.getTypeParameters().stream().map(bound::get).toArray(TypeMirror[]::new))
        : types.getDeclaredType(generic);
  }

  /** The type that a field or a record's component has in this use of its class. */
  TypeMirror typeOf(Element member, DeclaredType struct) {
    if (((TypeElement) member.getEnclosingElement()).getTypeParameters().isEmpty()) {
      return member.asType();
    }
    return types.asMemberOf(struct, member);
  }

  static boolean isUnion(TypeElement type) {
    return type.getModifiers().contains(Modifier.SEALED)
        && type.getKind() != ElementKind.ENUM
        && (type.getKind().isInterface() || type.getModifiers().contains(Modifier.ABSTRACT));
  }

  /** What a value of a sealed type can be. Those that are sealed in turn give their own. */
  Collection<DeclaredType> variantsOf(DeclaredType union) {
    Map<Element, DeclaredType> variants = new LinkedHashMap<>();
    addVariants((TypeElement) union.asElement(), union, variants);
    return variants.values();
  }

  private void addVariants(
      TypeElement sealed, DeclaredType union, Map<Element, DeclaredType> variants) {
    for (TypeMirror permitted : sealed.getPermittedSubclasses()) {
      TypeElement element = (TypeElement) types.asElement(permitted);
      if (isUnion(element)) {
        addVariants(element, union, variants);
      } else {
        viewAs(element.asType(), union.asElement())
            .map(pattern -> instantiate(element, pattern, union))
            .filter(it -> types.isAssignable(it, union))
            .ifPresent(it -> variants.put(element, it));
      }
    }
  }

  private static void bind(TypeMirror pattern, TypeMirror actual, Map<Element, TypeMirror> bound) {
    if (pattern instanceof TypeVariable variable && !actual.getKind().isPrimitive()) {
      bound.put(variable.asElement(), actual);
    } else if (pattern instanceof ArrayType one && actual instanceof ArrayType other) {
      bind(one.getComponentType(), other.getComponentType(), bound);
    } else if (pattern instanceof DeclaredType one
        && actual instanceof DeclaredType other
        && one.getTypeArguments().size() == other.getTypeArguments().size()) {
      for (int i = 0; i < one.getTypeArguments().size(); i++) {
        bind(one.getTypeArguments().get(i), other.getTypeArguments().get(i), bound);
      }
    }
  }
}
