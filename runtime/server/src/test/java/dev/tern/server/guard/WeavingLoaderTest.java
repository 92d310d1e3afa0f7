package dev.tern.server.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An application brings a class that its node has too. */
final class WeavingLoaderTest {
  @TempDir Path app;

  @ParameterizedTest
  @CsvSource({
    "io.netty.util.Version, true",
    "dev.tern.api.Rejected, false",
    "org.slf4j.Logger, false",
    "javax.sql.DataSource, false"
  })
  void itGetsItsOwnUnlessTheTwoMustShareIt(String name, boolean own) throws Exception {
    addClass(name);

    try (var loader = loader()) {
      assertThat(loader.loadClass(name).getClassLoader() instanceof WeavingLoader).isEqualTo(own);
    }
  }

  /** The weaver reads a class's ancestors in this way, and a library its settings. */
  @ParameterizedTest
  @ValueSource(strings = {"io/netty/util/Version.class", "META-INF/io.netty.versions.properties"})
  void itsLibraryGetsItsOwnResources(String name) throws Exception {
    add(name, new byte[] {7});

    try (var loader = loader();
        var in = loader.getResourceAsStream(name)) {
      assertThat(in).hasBinaryContent(new byte[] {7});
    }
  }

  @Test
  void whichComeFirstAmongAllOfTheirName() throws Exception {
    String name = "META-INF/io.netty.versions.properties";
    add(name, new byte[] {7});

    try (var loader = loader()) {
      assertThat(loader.getResources(name).nextElement())
          .hasToString(app.resolve(name).toUri().toURL().toString());
    }
  }

  /** Those implement the node's class of that name, so to meet one would be an error. */
  @Test
  void andNoneOfTheNodesProviders() throws Exception {
    String service = "com.fasterxml.jackson.core.JsonFactory";
    assertThat(ServiceLoader.load(Class.forName(service))).isNotEmpty();
    addClass(service);

    try (var loader = loader()) {
      assertThat(ServiceLoader.load(loader.loadClass(service), loader).stream()).isEmpty();
    }
  }

  private void addClass(String name) throws IOException {
    add(name.replace('.', '/') + ".class", ClassFile.of().build(ClassDesc.of(name), _ -> {}));
  }

  private void add(String name, byte[] content) throws IOException {
    Files.createDirectories(app.resolve(name).getParent());
    Files.write(app.resolve(name), content);
  }

  private WeavingLoader loader() throws IOException {
    return new WeavingLoader(List.of(app.toUri().toURL()), List.of(), getClass().getClassLoader());
  }
}
