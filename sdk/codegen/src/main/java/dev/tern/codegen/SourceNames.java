package dev.tern.codegen;

import com.sun.source.tree.IdentifierTree;
import com.sun.source.tree.ImportTree;
import com.sun.source.tree.MemberSelectTree;
import com.sun.source.tree.Tree;
import com.sun.source.util.Trees;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.PackageElement;
import javax.lang.model.element.TypeElement;
import javax.lang.model.util.Elements;
import org.jspecify.annotations.Nullable;

/** Finds what a name stands for in a source that has no types yet. It knows no local variables. */
record SourceNames(Trees trees, Elements elements) {

  /** The field or type of this name, as seen from a member that has its source at hand. */
  @Nullable Element find(Tree name, Element within) {
    if (name instanceof MemberSelectTree select) {
      return find(select.getExpression(), within) instanceof TypeElement owner
          ? member(owner, select.getIdentifier())
          : elements.getTypeElement(name.toString());
    }
    if (!(name instanceof IdentifierTree identifier)) {
      return null;
    }
    CharSequence simple = identifier.getName();
    if (identifier.getName().contentEquals("this")) {
      return within.getEnclosingElement();
    }
    return Stream.of(
            classesAround(within).map(it -> member(it, simple)),
            imported(simple, simple, within),
            Stream.of(typeIn(elements.getPackageOf(within), simple)),
            imported("*", simple, within),
            Stream.of(elements.getTypeElement("java.lang." + simple)))
        .<Element>flatMap(it -> it)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  /** The methods that a call may mean, if they are of a class that is named or lies around it. */
  List<? extends Element> methods(Tree called, Element within) {
    Stream<Element> owners =
        called instanceof MemberSelectTree select
            ? Stream.ofNullable(find(select.getExpression(), within))
            : classesAround(within);
    String name = SourceChecks.simpleName(called);
    return owners
        .flatMap(it -> it.getEnclosedElements().stream())
        .filter(it -> it.getKind() == ElementKind.METHOD && it.getSimpleName().contentEquals(name))
        .toList();
  }

  private static Stream<Element> classesAround(Element member) {
    return Stream.iterate(
        member.getEnclosingElement(),
        it -> it instanceof TypeElement,
        Element::getEnclosingElement);
  }

  private Stream<@Nullable Element> imported(
      CharSequence ending, CharSequence name, Element within) {
    return trees.getPath(within).getCompilationUnit().getImports().stream()
        .map(ImportTree::getQualifiedIdentifier)
        .map(MemberSelectTree.class::cast)
        .filter(it -> it.getIdentifier().contentEquals(ending))
        .map(it -> it.getExpression().toString())
        .map(
            from ->
                elements.getTypeElement(from) instanceof TypeElement owner
                    ? member(owner, name)
                    : elements.getTypeElement(from + "." + name));
  }

  private @Nullable Element typeIn(PackageElement owner, CharSequence name) {
    return elements.getTypeElement(
        owner.isUnnamed() ? name : owner.getQualifiedName() + "." + name);
  }

  private @Nullable Element member(Element owner, CharSequence name) {
    return Stream.concat(
            owner.getEnclosedElements().stream(),
            elements.getAllMembers((TypeElement) owner).stream())
        .filter(it -> it.getKind() != ElementKind.METHOD && it.getSimpleName().contentEquals(name))
        .findFirst()
        .orElse(null);
  }
}
