package dev.tern.server.json;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Shape.Primitive;
import dev.tern.api.spi.codec.Shape.Scalar;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writes the C# types of arguments and results, and their codecs, which need no reflection. */
final class CSharpValues {
  /**
   * A shape in C#.
   *
   * @param codec an expression
   */
  record Form(String type, String codec, boolean isValueType) {}

  private static final String BUILT_IN = "global::Tern.Json.Codecs.Of";
  private static final String GENERIC = "global::System.Collections.Generic.";

  private final String qualifier;
  private final CSharpNames typeNames;
  private final StructNames structs = new StructNames();
  private final Map<Object, String> names = new HashMap<>();
  private final StringBuilder out = new StringBuilder();

  /** Each is in a class of its own, so that types which hold each other can be initialized. */
  private final Map<String, String> codecs = new LinkedHashMap<>();

  private final StringBuilder codecsOut = new StringBuilder();

  CSharpValues(String namespace, CSharpNames typeNames) {
    this.qualifier = "global::" + namespace + ".";
    this.typeNames = typeNames;
  }

  Form of(Shape shape) {
    return switch (shape) {
      case Primitive.VOID -> value("global::Tern.NoResult", "Void");
      case Primitive.BOOLEAN -> value("bool", "Boolean");
      case Primitive.BYTE -> value("sbyte", "Byte");
      case Primitive it -> value(it.describe(), new CSharpNames().capitalized(it.describe()));
      case Scalar.INSTANT, Scalar.OFFSET_DATE_TIME ->
          value("global::System.DateTimeOffset", "DateTimeOffset");
      case Scalar.DURATION -> value("global::System.TimeSpan", "TimeSpan");
      case Scalar.UUID -> value("global::System.Guid", "Guid");
      case Scalar.BIG_DECIMAL -> value("decimal", "Decimal");
      case Scalar.BIG_INTEGER -> value("global::System.Numerics.BigInteger", "BigInteger");
      case Scalar _ -> new Form("string", BUILT_IN + "String", false);
      case Shape.Boxed(Primitive primitive) -> of(primitive);
      case Shape.ArrayOf(Primitive element) ->
          element == Primitive.BYTE
              ? new Form("byte[]", BUILT_IN + "Bytes", false)
              : list(of(element));
      case Shape.EnumOf it -> enumeration(it);
      case Shape.Struct it when eventIn(it) instanceof Shape event ->
          shared(
              "global::Tern.Events<%s>".formatted(of(event).type),
              "global::Tern.Events.CodecOf(%s)".formatted(list(of(event)).codec),
              false);
      case Shape.Struct it -> own(nameOf(structs.of(it)), false);
      case Shape.ListOf(Shape element, _) -> list(of(element));
      case Shape.SetOf(Shape element, _) -> list(of(element));
      case Shape.MapOf(Shape key, Shape value, _) when MapKeys.of(key) == MapKeys.PAIRED ->
          list(generic("KeyValuePair", "Pair", of(key), of(value)));
      case Shape.MapOf(Shape key, Shape value, _) ->
          generic("Dictionary", "Map", of(key), of(value));
      case Shape.OptionalOf(Shape value) -> optional(of(value));
      case Shape.OrNull(Shape value) -> optional(of(value));
    };
  }

  /** The type of the events, if a shape is that of {@code Events}. */
  static @Nullable Shape eventIn(Shape shape) {
    if (!(shape instanceof Shape.Struct it && it.name().startsWith("Events"))) {
      return null;
    }
    Map<String, Shape> fields =
        it.fields().get().stream().collect(toMap(Field::name, Field::shape));
    return fields.size() == (fields.containsKey("stamps") ? 3 : 2)
            && fields.get("last") == Primitive.LONG
            && fields.get("events") instanceof Shape.ListOf events
        ? events.element()
        : null;
  }

  /** Defines all that has been mentioned. */
  String definitions() {
    structs.defineAll(
        (name, struct) -> {
          if (struct.isUnion()) {
            defineUnion(nameOf(name), struct);
          } else {
            defineClass(nameOf(name), struct);
          }
        });
    return out + "\ninternal static class TernCodecs\n{" + codecsOut.toString().indent(4) + "}\n";
  }

  private String nameOf(String struct) {
    return names.computeIfAbsent(struct, _ -> typeNames.capitalized(struct));
  }

  private static Form value(String type, String codec) {
    return new Form(type, BUILT_IN + codec, true);
  }

  private Form own(String name, boolean isValueType) {
    return new Form(qualifier + name, holderOf(name) + ".Codec", isValueType);
  }

  private static String holderOf(String name) {
    return "TernCodecs.Of" + name;
  }

  private Form shared(String type, String codec, boolean isValueType) {
    String name = codecs.get(codec);
    if (name == null) {
      name = String.valueOf(codecs.size());
      codecs.put(codec, name);
      defineCodec(name, type, codec, "");
    }
    return new Form(type, holderOf(name) + ".Codec", isValueType);
  }

  private Form list(Form element) {
    return generic("List", "List", element);
  }

  private Form generic(String type, String codec, Form... arguments) {
    return shared(
        Stream.of(arguments).map(Form::type).collect(joining(", ", GENERIC + type + "<", ">")),
        Stream.of(arguments).map(Form::codec).collect(joining(", ", BUILT_IN + codec + "(", ")")),
        false);
  }

  private Form optional(Form value) {
    String codec = BUILT_IN + (value.isValueType ? "Nullable(" : "Optional(") + value.codec + ")";
    return value.type.endsWith("?") ? value : shared(value.type + "?", codec, false);
  }

  private Form enumeration(Shape.EnumOf shape) {
    String name = names.get(shape);
    if (name == null) {
      name = typeNames.capitalized(shape.name());
      names.put(shape, name);
      String constants =
          shape.constants().stream().map(new CSharpNames("value__")::asIs).collect(joining(", "));
      out.append("\npublic enum %s { %s }\n".formatted(name, constants));
      codecsOut.append(
          """

          internal static class Of%1$s
          {
              internal static readonly global::Tern.Json.TextCodec<%2$s> Codec = %3$sEnum(it => (%2$s)it, it => (int)it%4$s);
          }
          """
              .formatted(
                  name,
                  qualifier + name,
                  BUILT_IN,
                  shape.constants().stream().map(", \"%s\""::formatted).collect(joining())));
    }
    return own(name, true);
  }

  private void defineClass(String name, Shape.Struct struct) {
    CSharpNames members = new CSharpNames(name);
    StringBuilder properties = new StringBuilder();
    StringBuilder checks = new StringBuilder();
    StringBuilder reads = new StringBuilder();
    StringBuilder writes = new StringBuilder();
    List<Field> fields = struct.fields().get();
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      Form form = of(field.shape());
      String property = members.capitalized(field.name());
      String initial =
          form.isValueType || form.type.endsWith("?") ? "" : " = " + emptyOf(form) + ";";
      properties.append(
          "    public %s %s { get; set; }%s\n".formatted(form.type, property, initial));
      reads.append(
          "case \"%s\": it.%s = %s.Read(json); came[%d] = true; break;\n"
              .formatted(field.name(), property, form.codec, i));
      checks.append(
          "    global::Tern.Json.JsonReader.Require(came[%d], \"%s.%s\");\n"
              .formatted(i, name, field.name()));
      writes.append(
          "    %s.Write(json.Name(\"%s\"), it.%s);\n"
              .formatted(form.codec, field.name(), property));
    }
    out.append("\npublic sealed partial class %s\n{\n%s}\n".formatted(name, properties));
    defineCodec(
        name,
        qualifier + name,
        "new(json => { json.BeginObject(); return ReadRest(json); }, (json, it) => { json.BeginObject(); WriteRest(json, it); })",
        """

        internal static %1$s ReadRest(global::Tern.Json.JsonReader json)
        {
            var it = new %1$s();
            global::System.Span<bool> came = stackalloc bool[%4$d];
            came.Clear();
            while (json.NextName() is string name)
            {
                switch (name)
                {
        %2$s            default: json.Skip(); break;
                }
            }
        %5$s    return it;
        }

        internal static void WriteRest(global::Tern.Json.JsonWriter json, %1$s it)
        {
        %3$s    json.EndObject();
        }
        """
            .formatted(
                qualifier + name, reads.toString().indent(12), writes, fields.size(), checks));
  }

  private static String emptyOf(Form form) {
    return form.type.equals("string") ? "\"\"" : form.type.startsWith(GENERIC) ? "new()" : "null!";
  }

  private void defineUnion(String name, Shape.Struct union) {
    String unknown = typeNames.capitalized("Unknown" + name);
    StringBuilder reads = new StringBuilder();
    StringBuilder writes = new StringBuilder();
    for (Field variant : union.fields().get()) {
      String type =
          variant.shape() instanceof Shape.Struct it ? nameOf(structs.of(it)) : wrap(name, variant);
      out.append("\npublic sealed partial class %s : %s { }\n".formatted(type, name));
      reads.append("\"%s\" => %s.ReadRest(json),\n".formatted(variant.name(), holderOf(type)));
      writes.append(
          "case %s it: json.BeginVariant(\"%s\"); %s.WriteRest(json, it); break;\n"
              .formatted(qualifier + type, variant.name(), holderOf(type)));
    }
    out.append(
        """

        public interface %1$s { }

        /// <summary>A variant that a later build has added. It cannot be sent.</summary>
        public sealed class %2$s : %1$s
        {
            internal %2$s(string name, global::Tern.Json.JsonReader rest) { Name = name; rest.SkipMembers(); }

            public string Name { get; }
        }
        """
            .formatted(name, unknown));
    defineCodec(
        name,
        qualifier + name,
        "new(Read, Write)",
        """

        private static %1$s Read(global::Tern.Json.JsonReader json) => json.BeginVariant() switch
        {
        %2$s    var name => new %3$s(name, json),
        };

        private static void Write(global::Tern.Json.JsonWriter json, %1$s value)
        {
            switch (value)
            {
        %4$s        default: json.BeginVariant("(unknown)"); json.EndObject(); break;
            }
        }
        """
            .formatted(
                qualifier + name,
                reads.toString().indent(4),
                qualifier + unknown,
                writes.toString().indent(8)));
  }

  /** An enum cannot implement an interface in C#. */
  private String wrap(String union, Field variant) {
    String name = typeNames.capitalized(union + variant.name());
    Field value = Field.of(name, Shape.Struct.VALUE_KEY, variant.shape());
    defineClass(name, new Shape.Struct(name, () -> List.of(value)));
    return name;
  }

  private void defineCodec(String name, String type, String codec, String methods) {
    codecsOut.append(
        """

        internal static class Of%s
        {
            internal static readonly global::Tern.Json.Codec<%s> Codec = %s;
        %s}
        """
            .formatted(name, type, codec, methods.indent(4)));
  }
}
