package dev.tern.core.schema;

import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorMethod.Parameter;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Field;
import dev.tern.api.spi.codec.Shape;
import dev.tern.api.spi.codec.Widening;
import dev.tern.core.schema.ShapeTable.StructKey;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The methods of one build that clients may call, under the names that JSON has for them. No
 * cluster records it, since nothing that is stored depends on it.
 */
public final class ClientContract {
  private record Method(ActorMethod.Kind kind, List<Parameter> parameters, Shape result) {}

  private final byte[] bytes;

  public ClientContract(byte[] bytes) {
    this.bytes = bytes;
  }

  public static ClientContract of(Collection<? extends ActorType<?>> types) {
    ShapeTable shapes = ShapeTable.asClientsSee();
    Output out = new Output();
    out.writeList(
        types.stream().flatMap(it -> it.methods().stream()).filter(it -> !it.isInternal()).toList(),
        (method, _) -> {
          out.writeString(method.type().name() + "." + method.name())
              .writeByte(method.kind().ordinal());
          shapes.writeParameters(method.parameters(), out);
          shapes.write(method.result(), out);
        });
    return new ClientContract(out.toBytes());
  }

  public byte[] toBytes() {
    return bytes;
  }

  /** Says what a client of this build could no longer call or read under a later one. */
  public List<String> brokenBy(ClientContract later) {
    List<String> breaks = new ArrayList<>();
    Map<String, Method> next = later.methods();
    methods()
        .forEach(
            (name, old) -> {
              if (!(next.get(name) instanceof Method now && now.kind == old.kind)) {
                breaks.add("call " + name + ", which this build lacks");
              } else if (now.parameters.size() < old.parameters.size()
                  || !now.parameters.stream()
                      .skip(old.parameters.size())
                      .allMatch(Parameter::added)) {
                breaks.add("call " + name + " with another number of arguments");
              } else {
                compare(name, old, now, breaks);
              }
            });
    return breaks;
  }

  private static void compare(String name, Method old, Method now, List<String> breaks) {
    List<String> oldNames = old.parameters.stream().map(Parameter::name).toList();
    for (int i = 0; i < oldNames.size(); i++) {
      Parameter taken = now.parameters.get(i);
      int wasAt = oldNames.indexOf(taken.name());
      if (wasAt >= 0 && wasAt != i) {
        breaks.add("give %s its %s in another place".formatted(name, taken.name()));
      } else {
        new Passage(false, breaks)
            .compare(name + "(" + taken.name() + ")", old.parameters.get(i).shape(), taken.shape());
      }
    }
    new Passage(true, breaks).compare("the result of " + name, now.result, old.result);
  }

  private Map<String, Method> methods() {
    ShapeTable shapes = ShapeTable.asClientsSee();
    Input in = new Input(bytes);
    Map<String, Method> methods = new TreeMap<>();
    for (int left = in.readCount(); left > 0; left--) {
      methods.put(
          in.readString(),
          new Method(
              in.readEnum(ActorMethod.Kind.values()), shapes.readParameters(in), shapes.read(in)));
    }
    return methods;
  }

  /** One value on its way from the build that writes it to the one that reads it. */
  private record Passage(boolean isResult, List<String> breaks, Set<List<StructKey>> met) {
    Passage(boolean isResult, List<String> breaks) {
      this(isResult, breaks, new HashSet<>());
    }

    void compare(String place, Shape written, Shape read) {
      compare(place, written, read, false);
    }

    /** Only a field has its type beside it, so only there is a narrower number converted. */
    private void compare(String place, Shape written, Shape read, boolean inField) {
      if (!fits(written, read, inField)) {
        breaks.add(
            "%s %s as %s, and this build has %s"
                .formatted(
                    isResult ? "read" : "send",
                    place,
                    describe(isResult ? read : written),
                    describe(isResult ? written : read)));
      } else {
        compareContents(place, written.bare(), read.bare());
      }
    }

    private static boolean fits(Shape written, Shape read, boolean inField) {
      if (written instanceof Shape.Primitive from && read instanceof Shape.Primitive to) {
        return inField ? Widening.widens(from, to) : from == to;
      }
      if (written.bare() instanceof Shape.Struct from
          && read.bare() instanceof Shape.Struct to
          && from.isUnion() != to.isUnion()) {
        return false;
      }
      boolean same =
          written.sameKind(read)
              && (read instanceof Shape.OrNull || !(written instanceof Shape.OrNull));
      for (int i = 0; same && i < written.arguments().size(); i++) {
        same = fits(written.arguments().get(i), read.arguments().get(i), inField);
      }
      return same;
    }

    private void compareContents(String place, Shape written, Shape read) {
      if (written instanceof Shape.EnumOf from && read instanceof Shape.EnumOf to) {
        from.constants().stream()
            .filter(it -> !to.constants().contains(it))
            .forEach(it -> unknownToReader(place, from.name() + "." + it));
      } else if (written instanceof Shape.Struct from
          && read instanceof Shape.Struct to
          && met.add(List.of(new StructKey(from), new StructKey(to)))) {
        compareStructs(place, from, to);
      }
      for (int i = 0; i < written.arguments().size(); i++) {
        compareContents(place, written.arguments().get(i).bare(), read.arguments().get(i).bare());
      }
    }

    private void compareStructs(String place, Shape.Struct written, Shape.Struct read) {
      Map<String, Field> needed = new TreeMap<>();
      read.fields().get().forEach(it -> needed.put(it.name(), it));
      for (Field field : written.fields().get()) {
        String name = written.name() + "." + field.name();
        if (needed.remove(field.name()) instanceof Field same) {
          compare(name + " in " + place, field.shape(), same.shape(), true);
        } else if (written.isUnion() || !isResult) {
          unknownToReader(place, name);
        }
      }
      for (String field : read.isUnion() ? Set.<String>of() : needed.keySet()) {
        breaks.add(
            (isResult ? "read %s.%s in %s, which this build lacks" : "send no %s.%s in %s")
                .formatted(read.name(), field, place));
      }
    }

    private void unknownToReader(String place, String name) {
      breaks.add(
          (isResult ? "do not know %s in %s" : "send %s in %s, which this build lacks")
              .formatted(name, place));
    }

    private static String describe(Shape shape) {
      return (shape instanceof Shape.OrNull ? "@Nullable " : "") + shape.describe();
    }
  }
}
