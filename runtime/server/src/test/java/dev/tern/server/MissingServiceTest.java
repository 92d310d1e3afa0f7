package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.server.config.BadConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An actor begins to take a service. No node can start on a build that lacks its provider. */
final class MissingServiceTest {
  private static final String HERO =
      """
      package built;
      import dev.tern.api.*;
      @Actor(Instances.SINGLE) public class Hero {
        public interface Rules {}
        CONSTRUCTOR
        @Update public void earn() {}
      }
      """;

  @TempDir Path running;
  @TempDir Path next;

  @BeforeEach
  void compileBoth() throws IOException {
    compile(running, "");
    compile(next, "public Hero(Rules rules) {}");
  }

  @Test
  @ExpectedToFail("K10705")
  void suchABuildIsNotFit() {
    BuildCheck check = BuildCheck.after(List.of(running));

    assertThatThrownBy(() -> check.requireFit(List.of(next)))
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining("Rules");
  }

  private static void compile(Path folder, String constructor) throws IOException {
    Path source =
        Files.writeString(folder.resolve("Hero.java"), HERO.replace("CONSTRUCTOR", constructor));
    String[] arguments = {"-proc:full", "-d", folder.toString(), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }
}
