package dev.tern.core.schema;

import dev.tern.api.spi.ActorMethod.Parameter;
import dev.tern.api.spi.Input;
import dev.tern.api.spi.Malformed;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.codec.Codecs;
import dev.tern.api.spi.codec.Names;
import dev.tern.core.schema.Schema.StoredMethod;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds what stored calls still need of the constants, variants and methods that a build drops. A
 * method is named as in {@code Player.deposit()}, and counts unless the build says it is dropped.
 */
public final class DroppedInCalls {
  public static final String METHOD = "()";

  private record MethodId(int type, int method) {
    static MethodId of(String path) {
      int dot = path.lastIndexOf('.');
      return new MethodId(Names.hash(path.substring(0, dot)), Names.hash(path.substring(dot + 1)));
    }
  }

  private record Kept(List<Parameter> old, List<Parameter> now) {}

  private final Schema recorded;
  private final Schema build;
  private final Set<String> inArguments;
  private final Set<String> constants;
  private final Map<MethodId, Kept> kept = new HashMap<>();
  private final Map<MethodId, String> lacking = new HashMap<>();
  private final DropReader reader = new DropReader(new IdentityHashMap<>());

  public DroppedInCalls(Schema recorded, Schema build) {
    this.recorded = recorded;
    this.build = build;
    this.inArguments = SchemaComparison.ofCalls(recorded, build).dropsToCount();
    this.constants = SchemaComparison.between(recorded, build).constantsToCount();
    Map<String, StoredMethod> built = build.methodsByPath();
    recorded
        .methodsByPath()
        .forEach(
            (path, old) -> {
              if (built.get(path) instanceof StoredMethod now) {
                kept.put(MethodId.of(path), new Kept(old.parameters(), now.parameters()));
              } else if (!isGivenUp(path.substring(0, path.lastIndexOf('.')), old.name())) {
                lacking.put(MethodId.of(path), path + METHOD);
              }
            });
  }

  public boolean lacksMethods() {
    return !lacking.isEmpty();
  }

  /** What the actors of a type may hold in calls. A letter lies with its sender, of any type. */
  public Set<String> valuesSoughtAt(String type) {
    Set<String> names = new TreeSet<>(inArguments);
    if (recorded.tasks().anyMatch(it -> it.path().startsWith(type + "."))) {
      names.addAll(constants);
    }
    return build.stateOf(type).isPresent() ? names : Set.of();
  }

  /** With {@code arguments} that are not at hand, all that their types could hold. */
  public Set<String> neededBy(int type, int method, byte @Nullable [] arguments) {
    MethodId id = new MethodId(type, method);
    if (lacking.get(id) instanceof String name) {
      return Set.of(name);
    }
    Set<String> held = new TreeSet<>();
    if (!inArguments.isEmpty() && kept.get(id) instanceof Kept it) {
      if (arguments == null) {
        held.addAll(SchemaComparison.ofParameters(it.old, it.now).dropsToCount());
      } else {
        read(it, new Input(arguments), held);
      }
    }
    held.retainAll(inArguments);
    return held;
  }

  /** A task's log does not say what type a result has, so any text that spells one counts. */
  public Stream<String> constantsIn(byte[] result) {
    String bytes = constants.isEmpty() ? "" : asText(result);
    return constants.stream()
        .filter(it -> spellingsOf(it.substring(it.lastIndexOf('.') + 1)).anyMatch(bytes::contains));
  }

  private void read(Kept method, Input in, Set<String> held) {
    try {
      for (int i = 0; i < Math.min(method.old.size(), method.now.size()); i++) {
        if (in.remaining() > 0 && method.old.get(i).isNextIn(in)) {
          reader.read(method.old.get(i).shape(), method.now.get(i).shape(), in, 0, held);
        }
      }
    } catch (Malformed _) {
      // The last build cannot make this call either.
    }
  }

  private boolean isGivenUp(String type, String method) {
    return build
        .stateOf(type)
        .filter(it -> SchemaComparison.drops(it.dropped(), method + METHOD))
        .isPresent();
  }

  /** As an actor's result has it, and as that of blocking work does. */
  private static Stream<String> spellingsOf(String constant) {
    Output ofActor = new Output();
    Codecs.STRING.write(constant, ofActor, 0);
    return Stream.of(ofActor, new Output().writeString(constant)).map(it -> asText(it.toBytes()));
  }

  private static String asText(byte[] bytes) {
    return new String(bytes, StandardCharsets.ISO_8859_1);
  }
}
