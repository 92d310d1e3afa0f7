package dev.tern.server.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.classfile.ClassFile;
import java.lang.constant.ClassDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An application brings a class that its node has too. */
final class WeavingLoaderTest {
  @ParameterizedTest
  @CsvSource({
    "io.netty.util.Version, true",
    "dev.tern.api.Rejected, false",
    "org.slf4j.Logger, false",
    "javax.sql.DataSource, false"
  })
  void itGetsItsOwnUnlessTheTwoMustShareIt(String name, boolean own, @TempDir Path app)
      throws Exception {
    Path file = app.resolve(name.replace('.', '/') + ".class");
    Files.createDirectories(file.getParent());
    Files.write(file, ClassFile.of().build(ClassDesc.of(name), _ -> {}));

    try (var loader =
        new WeavingLoader(List.of(app.toUri().toURL()), List.of(), getClass().getClassLoader())) {
      assertThat(loader.loadClass(name).getClassLoader() instanceof WeavingLoader).isEqualTo(own);
    }
  }
}
