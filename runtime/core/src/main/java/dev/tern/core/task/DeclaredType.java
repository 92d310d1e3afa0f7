package dev.tern.core.task;

import dev.tern.api.spi.Malformed;
import java.lang.classfile.Signature;
import java.lang.invoke.MethodType;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.TypeVariable;
import java.lang.reflect.WildcardType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What this build declares for a part of a logged result, which another build may have written.
 *
 * @param arguments of a generic type, or the element of an array. Those left out are unknown.
 */
record DeclaredType(Class<?> raw, List<DeclaredType> arguments) {
  static final DeclaredType UNKNOWN = new DeclaredType(Object.class, List.of());

  /** Each holds every value of those before it. */
  private static final List<Class<?>> WHOLE_NUMBERS =
      List.of(Byte.class, Short.class, Integer.class, Long.class);

  static DeclaredType of(Signature type, ClassLoader loader) throws ClassNotFoundException {
    return switch (type) {
      case Signature.BaseTypeSig it ->
          new DeclaredType(
              MethodType.fromMethodDescriptorString("()" + it.baseType(), null).returnType(),
              List.of());
      case Signature.ArrayTypeSig it -> arrayOfKnown(of(it.componentSignature(), loader));
      case Signature.TypeVarSig _ -> UNKNOWN;
      case Signature.ClassTypeSig it -> {
        List<DeclaredType> arguments = new ArrayList<>();
        for (Signature.TypeArg argument : it.typeArgs()) {
          arguments.add(of(((Signature.TypeArg.Bounded) argument).boundType(), loader));
        }
        yield new DeclaredType(
            Class.forName(it.className().replace('/', '.'), false, loader), arguments);
      }
    };
  }

  DeclaredType argument(int index) {
    return index < arguments.size() ? arguments.get(index) : UNKNOWN;
  }

  /** The type of one of this record's components. */
  DeclaredType resolve(Type type) {
    return switch (type) {
      case Class<?> it when it.isArray() -> arrayOf(resolve(it.componentType()));
      case Class<?> it -> new DeclaredType(it, List.of());
      case GenericArrayType it -> arrayOfKnown(resolve(it.getGenericComponentType()));
      case ParameterizedType it ->
          new DeclaredType(
              (Class<?>) it.getRawType(),
              Stream.of(it.getActualTypeArguments()).map(this::resolve).toList());
      case WildcardType it -> resolve(it.getUpperBounds()[0]);
      case TypeVariable<?> it when it.getGenericDeclaration().equals(raw) ->
          argument(List.of(raw.getTypeParameters()).indexOf(it));
      default -> UNKNOWN;
    };
  }

  /** This type, for a value that is known to be of this record. */
  DeclaredType narrowedTo(Class<?> record) {
    if (record == raw) {
      return this;
    }
    // A variant takes its type arguments from those that it gives its interface.
    for (Type parent : record.getGenericInterfaces()) {
      if (parent instanceof ParameterizedType it && it.getRawType().equals(raw)) {
        List<Type> given = List.of(it.getActualTypeArguments());
        return new DeclaredType(
            record,
            Stream.of(record.getTypeParameters())
                .map(own -> given.contains(own) ? argument(given.indexOf(own)) : UNKNOWN)
                .toList());
      }
    }
    return new DeclaredType(record, List.of());
  }

  /** Widens a number if need be. Throws {@link Malformed} for any other value of another type. */
  @Nullable Object fit(@Nullable Object value) {
    Class<?> boxed = MethodType.methodType(raw).wrap().returnType();
    if (value == null || boxed.isInstance(value)) {
      return value;
    }
    int rank = WHOLE_NUMBERS.indexOf(value.getClass());
    if (value instanceof Number it && rank >= 0 && rank < WHOLE_NUMBERS.indexOf(boxed)) {
      if (boxed == Short.class) {
        return it.shortValue();
      }
      return boxed == Integer.class ? (Number) it.intValue() : (Number) it.longValue();
    }
    if (value instanceof Float it && boxed == Double.class) {
      return it.doubleValue();
    }
    throw new Malformed(
        "the logged result of blocking work has a %s where this build needs a %s"
            .formatted(value.getClass().getName(), raw.getName()));
  }

  private static DeclaredType arrayOfKnown(DeclaredType element) {
    return element.equals(UNKNOWN) ? UNKNOWN : arrayOf(element);
  }

  private static DeclaredType arrayOf(DeclaredType element) {
    return new DeclaredType(element.raw.arrayType(), List.of(element));
  }
}
