package dev.tern.codegen;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.TypeName;
import dev.tern.api.Actor;
import java.util.Comparator;
import java.util.List;
import javax.lang.model.element.Element;
import javax.lang.model.element.ElementKind;
import javax.lang.model.element.PackageElement;
import javax.lang.model.element.TypeElement;

/**
 * A record or class that is stored field by field. An actor's state is one.
 *
 * @param name with its type arguments, since each use of a generic one has its own codec
 * @param members in the order of their declaration
 */
record StructModel(
    TypeElement element, TypeName name, List<Member> members, List<Migration> migrations) {
  /**
   * One stored field.
   *
   * @param owner the class that declares it
   * @param erased its type in the class file
   * @param refilled whether it is a final collection, which is read into and never assigned
   * @param frozen whether it is a component that its record always copies into an unmodifiable
   *     collection
   * @param inSource whether its declaration is among the sources, where it is checked
   * @param mayBeGiven whether it is final, and yet may start as a collection that another holds
   */
  record Member(
      String name,
      String storedName,
      ValueType type,
      ClassName owner,
      TypeName erased,
      boolean refilled,
      boolean frozen,
      boolean inSource,
      boolean mayBeGiven) {}

  /** The static method of {@code owner} that computes a member from fields that are gone. */
  record Migration(ClassName owner, Member target, List<Member> sources) {}

  /** The fields that are read only for its migrations. */
  List<Member> migrated() {
    return migrations.stream()
        .flatMap(it -> it.sources.stream())
        .distinct()
        .sorted(Comparator.comparing(Member::storedName))
        .toList();
  }

  ClassName rawName() {
    return ClassName.get(element);
  }

  /** Whether it is one of Tern's own, such as an event log, whose code needs no proof. */
  static boolean isOfTern(Element element) {
    return element instanceof PackageElement it
        ? it.getQualifiedName().contentEquals(Actor.class.getPackageName())
        : isOfTern(element.getEnclosingElement());
  }

  boolean isRecord() {
    return element.getKind() == ElementKind.RECORD;
  }

  /** The order in the bytes, which reordering the declarations does not change. */
  List<Member> storedOrder() {
    return members.stream()
        .sorted(
            Comparator.<Member>comparingInt(member -> member.type().rank())
                .thenComparing(Member::storedName))
        .toList();
  }

  /** Only of its own final field, and from its source, is that known. */
  boolean keepsClassOf(Member member) {
    return member.refilled()
        && member.owner().equals(rawName())
        && (member.inSource() || isOfTern(element));
  }
}
