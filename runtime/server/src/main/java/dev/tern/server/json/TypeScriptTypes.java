package dev.tern.server.json;

import static dev.tern.api.spi.codec.Shape.Struct.VALUE_KEY;
import static dev.tern.api.spi.codec.Shape.Struct.VARIANT_KEY;
import static java.util.stream.Collectors.joining;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorMethod.Kind;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Shape.Primitive;
import dev.tern.core.schema.Catalog;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/** Writes the TypeScript module with which the client in clients/typescript knows some actors. */
public final class TypeScriptTypes {
  private static final Map<Kind, String> GROUPS =
      Map.of(Kind.UPDATE, "updates", Kind.QUERY, "queries", Kind.TASK, "tasks");

  /** Words that Java allows as the name of a parameter, and TypeScript does not. */
  private static final Set<String> RESERVED =
      Set.of(
          "arguments await debugger delete eval export function in let typeof var with yield"
              .split(" ", -1));

  private final StructNames structs = new StructNames();
  private final StringBuilder out = new StringBuilder();

  /** The entries of the table by which the client finds that a result lacks a field. */
  private final StringBuilder table = new StringBuilder();

  private TypeScriptTypes() {}

  public static String of(Catalog catalog) {
    TypeScriptTypes writer = new TypeScriptTypes();
    catalog.types().forEach(writer::writeActor);
    writer.structs.defineAll(writer::writeStruct);
    return """
        // Written by `tern types`. Change the actors and run it again, instead of editing this file.
        import type * as tern from "tern-client";

        const TERN_STRUCTS: tern.Structs = {
        %s};
        %s"""
        .formatted(writer.table, writer.out);
  }

  private void writeActor(ActorType<?> type) {
    StringBuilder signatures = new StringBuilder();
    StringBuilder names = new StringBuilder();
    StringBuilder results = new StringBuilder();
    for (Kind kind : List.of(Kind.UPDATE, Kind.QUERY, Kind.TASK)) {
      List<? extends ActorMethod> methods =
          type.methods().stream().filter(it -> it.kind() == kind && !it.isInternal()).toList();
      String body = methods.stream().map(this::signature).collect(joining("", "\n", "  "));
      signatures.append("  %s: {%s};\n".formatted(GROUPS.get(kind), methods.isEmpty() ? "" : body));
      String quoted = methods.stream().map(it -> quote(it.name())).collect(joining(", "));
      names.append("    %s: [%s],\n".formatted(GROUPS.get(kind), quoted));
      methods.stream()
          .filter(it -> it.result().holdsStruct())
          .forEach(it -> results.append("    %s: %s,\n".formatted(it.name(), shape(it.result()))));
    }
    out.append(
        """

        export const %1$s: tern.ActorType<"%2$s", {
        %3$s}> = {
          name: "%1$s",
          instances: "%2$s",
          names: {
        %4$s  },
          results: {
        %5$s  },
          structs: TERN_STRUCTS,
        };
        """
            .formatted(
                type.name(),
                type.instances().name().toLowerCase(Locale.ROOT),
                signatures,
                names,
                results));
  }

  private String signature(ActorMethod method) {
    String parameters =
        method.parameters().stream()
            .map(
                it ->
                    it.name()
                        + (RESERVED.contains(it.name()) ? "_" : "")
                        + (it.added() ? "?: " : ": ")
                        + given(it.shape()))
            .collect(joining(", "));
    return "    %s(%s): %s;\n".formatted(method.name(), parameters, type(method.result()));
  }

  private void writeUnion(String name, Shape.Struct union) {
    out.append("\nexport type ").append(name).append(" =");
    for (Field variant : union.fields().get()) {
      String tag = VARIANT_KEY + ": " + quote(variant.name());
      out.append(
          variant.shape() instanceof Shape.Struct
              ? "\n  | ({ %s } & %s)".formatted(tag, type(variant.shape()))
              : "\n  | { %s; %s: %s }".formatted(tag, VALUE_KEY, type(variant.shape())));
    }
    out.append(union.fields().get().isEmpty() ? " never;\n" : ";\n");
  }

  private void writeStruct(String name, Shape.Struct struct) {
    String parts =
        struct.fields().get().stream()
            .map(it -> it.name() + ": " + shape(it.shape()))
            .collect(joining(", "));
    table.append(
        "  %s: { %s: { %s } },\n".formatted(name, struct.isUnion() ? "variants" : "fields", parts));
    if (struct.isUnion()) {
      writeUnion(name, struct);
      return;
    }
    out.append("\nexport interface ").append(name).append(" {\n");
    for (Field field : struct.fields().get()) {
      out.append("  %s: %s;\n".formatted(field.name(), type(field.shape())));
    }
    out.append("}\n");
  }

  private String shape(Shape shape) {
    if (!shape.holdsStruct()) {
      return "null";
    }
    return switch (shape.bare()) {
      case Shape.Struct struct -> quote(structs.of(struct));
      case Shape.OptionalOf(Shape value) -> shape(value);
      case Shape.MapOf(Shape key, Shape value, _) when MapKeys.of(key) == MapKeys.PAIRED ->
          "{ pairs: [%s, %s] }".formatted(shape(key), shape(value));
      default -> "{ each: %s }".formatted(shape(shape.arguments().getLast()));
    };
  }

  private String given(Shape shape) {
    return switch (shape) {
      case Primitive.LONG -> "number | bigint";
      case Shape.Scalar.BIG_INTEGER -> "string | bigint";
      default -> type(shape);
    };
  }

  private String type(Shape shape) {
    return switch (shape) {
      case Primitive.VOID -> "null";
      case Primitive.BOOLEAN -> "boolean";
      case Primitive.CHAR -> "string";
      case Primitive _ -> "number";
      case Shape.Scalar _ -> "string";
      case Shape.Boxed(Primitive primitive) -> type(primitive);
      case Shape.ArrayOf(Primitive element) ->
          element == Primitive.BYTE ? "string" : array(element);
      case Shape.EnumOf(_, List<String> constants, _, _) ->
          constants.isEmpty()
              ? "never"
              : constants.stream().map(TypeScriptTypes::quote).collect(joining(" | "));
      case Shape.Struct struct -> structs.of(struct);
      case Shape.ListOf(Shape element, _) -> array(element);
      case Shape.SetOf(Shape element, _) -> array(element);
      case Shape.MapOf(Shape key, Shape value, _) when MapKeys.of(key) == MapKeys.PAIRED ->
          "[%s, %s][]".formatted(type(key), type(value));
      case Shape.MapOf(Shape.EnumOf key, Shape value, _) ->
          "{ [key in %s]?: %s }".formatted(type(key), type(value));
      case Shape.MapOf(_, Shape value, _) -> "{ [key: string]: %s }".formatted(type(value));
      case Shape.OptionalOf(Shape value) -> type(value) + " | null";
      case Shape.OrNull(Shape value) -> type(value) + " | null";
    };
  }

  private String array(Shape element) {
    String type = type(element);
    return type.contains(" | ") ? "(" + type + ")[]" : type + "[]";
  }

  private static String quote(String name) {
    return '"' + name + '"';
  }
}
