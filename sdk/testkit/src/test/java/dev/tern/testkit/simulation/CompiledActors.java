package dev.tern.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Instances;
import dev.tern.api.View;
import dev.tern.api.spi.ActorMethod;
import dev.tern.api.spi.ActorType;
import dev.tern.api.spi.Output;
import dev.tern.api.spi.Request;
import dev.tern.api.spi.codec.Codecs;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.tools.ToolProvider;

/**
 * Actors that a test compiles from source, as two builds of one name cannot be compiled together.
 */
final class CompiledActors {
  private static final Map<String, ActorType<?>> BY_SOURCE = new ConcurrentHashMap<>();

  private CompiledActors() {}

  static ActorType<?> type(String name, Instances kind, String members) {
    return type("", name, kind, members);
  }

  static ActorType<?> type(String annotations, String name, Instances kind, String members) {
    String source =
        "package built; import dev.tern.api.*; import java.time.*; import java.util.*;"
            + " %s @Actor(Instances.%s) public class %s { %s }"
                .formatted(annotations, kind, name, members);
    return BY_SOURCE.computeIfAbsent(source, _ -> compile(name, source));
  }

  static Request request(ActorType<?> type, String key, String method, Output arguments) {
    ActorMethod named =
        type.methods().stream().filter(it -> it.name().equals(method)).findFirst().orElseThrow();
    return new Request(
        named, key, arguments.toBytes(), View.TENTATIVE, null, Request.ANY_VERSION, false);
  }

  static Output texts(String... arguments) {
    Output out = new Output();
    for (String it : arguments) {
      Codecs.STRING.write(it, out, 0);
    }
    return out;
  }

  private static ActorType<?> compile(String name, String source) {
    try {
      Path folder =
          Files.createTempDirectory(Files.createDirectories(Path.of("target/compilations")), "");
      Path file = Files.writeString(folder.resolve(name + ".java"), source);
      assertThat(
              ToolProvider.getSystemJavaCompiler()
                  .run(null, null, null, "-proc:full", "-d", folder.toString(), file.toString()))
          .isZero();
      ClassLoader loader =
          new URLClassLoader(
              new URL[] {folder.toUri().toURL()}, CompiledActors.class.getClassLoader());
      return (ActorType<?>)
          loader.loadClass("built." + name + "Type").getField("INSTANCE").get(null);
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }
}
