package dev.tern.codegen;

import com.palantir.javapoet.ClassName;
import dev.tern.api.Instances;
import dev.tern.api.Presence;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.codec.Names;
import java.util.List;
import java.util.Locale;
import javax.lang.model.element.TypeElement;
import org.jspecify.annotations.Nullable;

/**
 * An actor class in which no mistake was found.
 *
 * @param alwaysReadsBack whether {@link ReadBackProof} holds
 * @param structs the actor itself, and every record and class that its state and methods reach
 */
record ActorModel(
    TypeElement element,
    Instances instances,
    List<Method> methods,
    boolean alwaysReadsBack,
    QueryProof.Proved queries,
    List<StructModel> structs,
    Lifecycle lifecycle) {

  /** An update, query or task. Its parameters leave out the context. */
  record Method(
      String name,
      String storedName,
      ActorMethod.Kind kind,
      boolean takesContext,
      boolean hasEffects,
      boolean isInternal,
      boolean survivesRegion,
      @Nullable Presence presence,
      List<Parameter> parameters,
      ValueType result,
      String javadoc) {
    int id() {
      return Names.hash(storedName);
    }

    List<ValueType> parameterTypes() {
      return parameters.stream().map(Parameter::type).toList();
    }

    /** The name of the constant that describes it. */
    String constant() {
      return constantCase(name);
    }
  }

  record Parameter(String name, ValueType type, boolean added) {}

  static String constantCase(String camelCase) {
    return camelCase.replaceAll("([a-z0-9])([A-Z])", "$1_$2").toUpperCase(Locale.ROOT);
  }

  ClassName actor() {
    return ClassName.get(element);
  }

  ClassName type() {
    return typeOf(actor());
  }

  static ClassName typeOf(ClassName actor) {
    return ClassName.get(actor.packageName(), actor.simpleName() + "Type");
  }

  ClassName ref() {
    return ClassName.get(actor().packageName(), actor().simpleName() + "Ref");
  }
}
