package dev.tern.codegen;

import dev.tern.api.Adapter;
import dev.tern.api.Adapters;
import dev.tern.api.ValueAdapter;
import dev.tern.api.spi.codec.BitSetAdapter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import javax.annotation.processing.ProcessingEnvironment;
import javax.lang.model.element.Modifier;
import javax.lang.model.element.TypeElement;
import javax.lang.model.type.DeclaredType;
import javax.lang.model.type.TypeMirror;
import javax.lang.model.util.Elements;
import javax.lang.model.util.Types;

/** The adapters that one actor lists, and Tern's own. */
final class ListedAdapters {
  /** An adapter with its type arguments, and the type that it stores. */
  record Choice(DeclaredType adapter, TypeMirror stored, boolean isValue) {}

  private final Types types;
  private final Subtypes subtypes;
  private final TypeElement adapterInterface;
  private final TypeElement valueInterface;
  private final List<TypeElement> all = new ArrayList<>();

  ListedAdapters(
      ProcessingEnvironment environment,
      TypeElement actor,
      Predicate<TypeElement> canBeMade,
      CompileErrors mistakes) {
    Elements elements = environment.getElementUtils();
    types = environment.getTypeUtils();
    subtypes = new Subtypes(types);
    adapterInterface = elements.getTypeElement(Adapter.class.getName());
    valueInterface = elements.getTypeElement(ValueAdapter.class.getName());
    for (TypeMirror listed :
        HiddenState.classesIn(actor.getAnnotation(Adapters.class), Adapters::value)) {
      if (!(types.asElement(listed) instanceof TypeElement it) || endsOf(it.asType()).isEmpty()) {
        mistakes.report(
            actor,
            listed + " is not an adapter",
            "Make it implement Adapter<TheClass, WhatIsStored>");
      } else if (it.getModifiers().contains(Modifier.ABSTRACT)
          || (it.getNestingKind().isNested() && !it.getModifiers().contains(Modifier.STATIC))
          || !canBeMade.test(it)) {
        mistakes.report(
            actor,
            "Tern cannot create the adapter " + listed,
            "Make it a public class, static if nested, with a public constructor without parameters");
      } else if (choose(endsOf(it.asType()).getFirst()).isPresent()) {
        mistakes.report(
            actor, "Two adapters are listed for " + endsOf(it.asType()).getFirst(), "Keep one");
      } else {
        all.add(it);
      }
    }
    all.add(elements.getTypeElement(BitSetAdapter.class.getName()));
  }

  Optional<Choice> choose(TypeMirror type) {
    for (TypeElement it : all) {
      DeclaredType adapter = subtypes.instantiate(it, endsOf(it.asType()).getFirst(), type);
      List<? extends TypeMirror> ends = endsOf(adapter);
      if (!ends.isEmpty() && types.isSameType(ends.getFirst(), type)) {
        return Optional.of(
            new Choice(
                adapter, ends.getLast(), subtypes.viewAs(adapter, valueInterface).isPresent()));
      }
    }
    return Optional.empty();
  }

  /** The class and its stored form, or nothing if the type does not say. */
  private List<? extends TypeMirror> endsOf(TypeMirror adapter) {
    return subtypes
        .viewAs(adapter, adapterInterface)
        .map(DeclaredType::getTypeArguments)
        .orElse(List.of());
  }
}
