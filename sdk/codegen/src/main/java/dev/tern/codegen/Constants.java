package dev.tern.codegen;

import static javax.lang.model.element.Modifier.FINAL;
import static javax.lang.model.element.Modifier.PRIVATE;
import static javax.lang.model.element.Modifier.STATIC;

import com.palantir.javapoet.ClassName;
import com.palantir.javapoet.CodeBlock;
import com.palantir.javapoet.FieldSpec;
import com.palantir.javapoet.NameAllocator;
import com.palantir.javapoet.ParameterizedTypeName;
import com.palantir.javapoet.TypeName;
import dev.tern.api.spi.codec.AdaptedCodec;
import dev.tern.api.spi.codec.ArrayCodecs;
import dev.tern.api.spi.codec.Codec;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.api.spi.codec.CollectionCodec;
import dev.tern.api.spi.codec.Declarations;
import dev.tern.api.spi.codec.EnumCodec;
import dev.tern.api.spi.codec.MapCodec;
import dev.tern.api.spi.codec.ObjectArrayCodec;
import dev.tern.api.spi.codec.ScalarCodecs;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.UnionCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;

/**
 * The private constants of a generated type: its codecs, fields and handles. Each is declared after
 * those that it uses. All are in the one class, so recursive types cannot deadlock its loading.
 */
final class Constants {
  private final ClassName owner;
  private final List<StructModel> structs;
  private final Mutability mutability;
  private final NameAllocator names = new NameAllocator();
  private final List<FieldSpec> fields = new ArrayList<>();
  private final Map<ValueType, CodeBlock> codecs = new HashMap<>();
  private final Map<TypeName, ClassName> structCodecs = new HashMap<>();

  Constants(ActorModel model) {
    owner = model.type();
    structs = model.structs();
    mutability = new Mutability(structs);
    names.newName("INSTANCE");
    model.methods().forEach(method -> names.newName(method.constant()));
  }

  List<FieldSpec> fields() {
    return fields;
  }

  /** Declares a constant named much as suggested, and returns its name. */
  CodeBlock declare(TypeName type, String suggestion, CodeBlock value) {
    String name = names.newName(ActorModel.constantCase(suggestion));
    fields.add(FieldSpec.builder(type, name, PRIVATE, STATIC, FINAL).initializer(value).build());
    return CodeBlock.of("$L", name);
  }

  /** The nested class that encodes a struct. */
  ClassName codecClass(TypeName struct) {
    return structCodecs.computeIfAbsent(
        struct, _ -> owner.nestedClass(names.newName(ValueType.wordFor(struct) + "Codec")));
  }

  /** An expression for the codec of a type. */
  CodeBlock codec(ValueType type) {
    CodeBlock codec = codecs.get(type);
    if (codec == null) {
      codec = create(type);
      codecs.put(type, codec);
    }
    return codec;
  }

  private CodeBlock create(ValueType type) {
    return switch (type) {
      case ValueType.Primitive(TypeName primitive) ->
          CodeBlock.of("$T.$L", Codecs.class, upper(primitive));
      case ValueType.PackedArray(TypeName element) ->
          CodeBlock.of("$T.$LS", ArrayCodecs.class, upper(element));
      case ValueType.Scalar(_, Shape.Scalar shape) ->
          switch (shape) {
            case STRING, INSTANT, DURATION -> CodeBlock.of("$T.$L", Codecs.class, shape);
            case UUID -> CodeBlock.of("$T.UNIQUE_ID", Codecs.class);
            default -> CodeBlock.of("$T.$L", ScalarCodecs.class, shape);
          };
      case ValueType.ObjectArray(ValueType element) ->
          declareCodec(
              type,
              CodeBlock.of(
                  "new $T<>($T.class, $L)",
                  ObjectArrayCodec.class,
                  ValueType.erase(type.java()),
                  codec(element)));
      case ValueType.Union union -> union(union);
      case ValueType.Adapted it ->
          declareCodec(
              type,
              CodeBlock.of(
                  "new $T<>($T.class,$Wnew $T(),$W$L, $L, $L)",
                  AdaptedCodec.class,
                  ValueType.erase(it.type()),
                  it.adapter(),
                  codec(it.stored()),
                  it.canBeShared() && mutability.isMutable(it),
                  it.arguments().stream().anyMatch(mutability::needsCheck)));
      case ValueType.Boxed(TypeName primitive) ->
          wrap(type, "boxed", new ValueType.Primitive(primitive));
      case ValueType.Maybe(ValueType value) -> wrap(type, "optional", value);
      case ValueType.OrNull(ValueType value) -> wrap(type, "orNull", value);
      case ValueType.Enumeration(
              ClassName name,
              List<String> spelled,
              List<String> stored,
              List<String> dropped) ->
          declareCodec(
              type,
              CodeBlock.of(
                  "new $T<>($S, $T.values(),$W$L,$W$L,$W$L)",
                  EnumCodec.class,
                  name.simpleName(),
                  name,
                  StoredNames.literal(spelled),
                  StoredNames.literal(stored),
                  StoredNames.literal(dropped)));
      case ValueType.Struct(TypeName name) ->
          declareCodec(
              type,
              CodeBlock.of(
                  "$T.requireFields($T.class,$W$L,$Wnew $T())",
                  Declarations.class,
                  ValueType.erase(name),
                  StoredNames.literal(fieldsOf(name)),
                  codecClass(name)));
      case ValueType.Container container -> container(container);
    };
  }

  private CodeBlock union(ValueType.Union union) {
    List<CodeBlock> variants = new ArrayList<>();
    union
        .variants()
        .forEach(
            (storedName, it) ->
                variants.add(
                    CodeBlock.of(
                        "$T.of($T.class, $S, $L)",
                        UnionCodec.Variant.class,
                        ValueType.erase(it.java()),
                        storedName,
                        codec(it))));
    return declareCodec(
        union,
        CodeBlock.of(
            "new $T<>($S, $L,$W$T.of($L))",
            UnionCodec.class,
            ValueType.wordFor(union.type()),
            StoredNames.literal(union.dropped()),
            List.class,
            CodeBlock.join(variants, ",$W")));
  }

  private List<String> fieldsOf(TypeName struct) {
    return structs.stream()
        .filter(it -> it.name().equals(struct))
        .flatMap(it -> it.members().stream())
        .map(StructModel.Member::name)
        .toList();
  }

  private CodeBlock container(ValueType.Container type) {
    List<TypeName> typeArguments = new ArrayList<>();
    List<CodeBlock> arguments = new ArrayList<>();
    for (ValueType argument : type.arguments()) {
      typeArguments.add(argument.java());
      arguments.add(codec(argument));
    }
    typeArguments.add(type.java());
    arguments.add(type.family().factory(typeArguments.getFirst()));
    ClassName codec =
        ClassName.get(type.arguments().size() == 2 ? MapCodec.class : CollectionCodec.class);
    String creation =
        switch (type.family()) {
          case LIST, DEQUE -> "$T.list($L)";
          case SET, SORTED_SET, ENUM_SET -> "$T.set($L)";
          case MAP, SORTED_MAP, ENUM_MAP -> "new $T<>($L)";
        };
    return declare(
        ParameterizedTypeName.get(codec, typeArguments.toArray(TypeName[]::new)),
        label(type),
        CodeBlock.of(creation, codec, CodeBlock.join(arguments, ", ")));
  }

  private CodeBlock wrap(ValueType type, String factory, ValueType content) {
    return declareCodec(type, CodeBlock.of("$T.$L($L)", Codecs.class, factory, codec(content)));
  }

  private CodeBlock declareCodec(ValueType type, CodeBlock value) {
    return declare(
        ParameterizedTypeName.get(ClassName.get(Codec.class), type.boxed()), label(type), value);
  }

  /** Turns {@code java.util.List<java.lang.String>} into {@code List_String_codec}. */
  private static String label(ValueType type) {
    String simple = type.java().toString().replaceAll("\\w+\\.", "").replace("[]", "s");
    return (simple + " codec").replaceAll("\\W+", "_");
  }

  private static String upper(TypeName primitive) {
    return primitive.toString().toUpperCase(Locale.ROOT);
  }
}
