package dev.tern.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tern.api.spi.Output;
import dev.tern.core.schema.SchemaHistory;
import dev.tern.server.config.BadConfig;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class BuildCheckTest {
  @TempDir Path app;

  @BeforeEach
  void compileAnActorAndItsLibrary() throws IOException {
    Path library =
        Files.writeString(
            app.resolve("Dice.java"),
            """
            package other;
            public class Dice {
              public static long roll() { return 1; }
              static Object plot() { return new Charts(); }
            }
            class Charts {}
            """);
    Path source =
        Files.writeString(
            app.resolve("Hero.java"),
            """
            package built;
            import dev.tern.api.*;
            @Actor(Instances.SINGLE) public class Hero {
              long gold;
              @Update public void earn() { gold += Library.wage(); }
            }
            class Library {
              static long wage() { try { return other.Dice.roll(); } catch (Caught e) { return 0; } }
              static boolean knows(Object it) { return it instanceof Tested[] || it == Named.class; }
              static int sort(Object it) { return switch (it) { case Matched _ -> 1; default -> 0; }; }
              static Object lend() { return (Lent) () -> {}; }
              static Object take() { return (java.util.function.Consumer<Taken>) _ -> {}; }
            }
            class Caught extends RuntimeException {}
            class Tested {}
            class Named {}
            class Matched {}
            class Taken {}
            interface Lent { void run(); }
            """);
    String[] arguments = {
      "-proc:full", "-d", app.toString(), source.toString(), library.toString()
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
  }

  @Test
  void aWholeBuildIsFit() {
    assertThat(BuildCheck.after(List.of(app)).requireFit(List.of(app))).isEmpty();
  }

  @Test
  @ExpectedToFail("U17")
  void aBuildWhoseLibraryLacksAClassIsNotFit() throws IOException {
    Path library =
        Files.writeString(
            app.resolve("Dice.java"),
            "package other; public class Dice { public static long roll() { return new Charts().pips; } } class Charts { long pips; }");
    String[] arguments = {"-proc:none", "-d", app.toString(), library.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    BuildCheck check = BuildCheck.after(List.of(app));
    Files.delete(app.resolve("other/Charts.class"));

    assertThatThrownBy(() -> check.requireFit(List.of(app))).isInstanceOf(BadConfig.class);
  }

  @Test
  void whatTheLastReleaseGeneratedIsNotFitButMayBeCheckedAgainst() throws IOException {
    Path generated = app.resolve("built/HeroType.java");
    Files.writeString(
        generated,
        Files.readString(generated)
            .replaceAll("@Override\\s+public int revision\\(\\) [^}]+}", ""));
    String[] arguments = {
      "-proc:none",
      "-d",
      app.toString(),
      generated.toString(),
      app + "/Hero.java",
      app + "/Dice.java"
    };
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    BuildCheck check = BuildCheck.after(List.of(app));

    assertThatThrownBy(() -> check.requireFit(List.of(app)))
        .hasMessageContaining("compile it again");
  }

  @Test
  void newCodeThatStoresWhatAnEarlierBuildDidIsNoStepBack(@TempDir Path folder) throws IOException {
    String task =
        "@Task static java.util.concurrent.CompletableFuture<Void> nap(TaskContext c) { return null; }";
    List<Path> first = hero(folder.resolve("first"), "");
    List<Path> third = hero(folder.resolve("third"), "static void helper() {}");
    SchemaHistory history = SchemaHistory.NONE;
    for (List<Path> it : List.of(first, hero(folder.resolve("second"), task))) {
      history = history.with(AppScanner.schemaOf(it), BuildDigest.of(it), new SplittableRandom(1));
    }
    Output schemas = new Output();
    history.write(schemas);
    String status =
        "{\"region\": {\"topology\": {\"version\": 1, \"schemas\": \"%s\"}}}"
            .formatted(Base64.getEncoder().encodeToString(schemas.toBytes()));
    BuildCheck check = BuildCheck.byStatus(List.of(status.getBytes(StandardCharsets.UTF_8)));

    assertThat(List.of(check.goesBackTo(first), check.goesBackTo(third)))
        .containsExactly(true, false);
    assertThat(check.tasksRemovedBy(third)).containsExactly("Hero.nap");
    assertThat(check.typesThatMayCallWhatLacksIn(third)).contains("Hero");
    assertThat(check.requireFit(first)).anyMatch(it -> it.contains("drops the task Hero.nap"));
  }

  private static List<Path> hero(Path folder, String members) throws IOException {
    String hero =
        "package built; import dev.tern.api.*; @Actor(Instances.SINGLE) public class Hero { @Update void earn() {} %s }"
            .formatted(members);
    Path source = Files.writeString(Files.createDirectory(folder).resolve("Hero.java"), hero);
    String[] arguments = {"-proc:full", "-d", folder.toString(), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    return List.of(folder);
  }

  @Test
  void aBuildThatDropsAFieldIsFitButSaysSo(@TempDir Path later) throws IOException {
    String hero =
        """
        package built;
        import dev.tern.api.*;
        @Actor(Instances.SINGLE) @Dropped("gold") public class Hero { @Update public void earn() {} }
        """;
    Path source = Files.writeString(later.resolve("Hero.java"), hero);
    String[] arguments = {"-proc:full", "-d", later.toString(), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();

    assertThat(BuildCheck.after(List.of(app)).requireFit(List.of(later)))
        .singleElement()
        .asString()
        .startsWith("The build drops the field Hero.gold");
  }

  @ParameterizedTest
  @ValueSource(strings = {"new java.util.Random(1).nextBytes(map);", "map[-1] = 1;"})
  void oneIsNotFitWhoseNewFieldCannotBeRecorded(String filling, @TempDir Path later)
      throws IOException {
    String hero =
        """
        package built;
        import dev.tern.api.*;
        @Actor(Instances.SINGLE) public class Hero {
          long gold;
          byte[] map = Maps.draw();
          @Update public void earn() {}
        }
        class Maps { static byte[] draw() { byte[] map = new byte[360_000]; %s return map; } }
        """
            .formatted(filling);
    Path source = Files.writeString(later.resolve("Hero.java"), hero);
    String[] arguments = {"-proc:full", "-d", later.toString(), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();
    BuildCheck check = BuildCheck.after(List.of(app));

    assertThatThrownBy(() -> check.requireFit(List.of(later)))
        .isInstanceOf(BadConfig.class)
        .hasMessageContaining("Hero.map cannot be recorded");
  }

  @Test
  void butOneIsWhoseServiceMayWorkOnlyOnANode(@TempDir Path later) throws IOException {
    String hero =
        """
        package built;
        import dev.tern.api.*;
        @Actor(Instances.SINGLE) public class Hero {
          public static class Tables { public Tables() { throw new IllegalStateException("no file"); } }
          long gold;
          long gems;
          public Hero(Tables tables) {}
          @Update public void earn() {}
        }
        """;
    Path source = Files.writeString(later.resolve("Hero.java"), hero);
    String[] arguments = {"-proc:full", "-d", later.toString(), source.toString()};
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments)).isZero();

    assertThat(BuildCheck.after(List.of(app)).requireFit(List.of(later)))
        .singleElement()
        .asString()
        .startsWith("Only a node can try");
  }

  @Test
  void aBuildIsFitWhoseLibraryIsInAJarOfItsOwn(@TempDir Path library) throws IOException {
    Files.move(
        app.resolve("built/Library.class"),
        Files.createDirectory(library.resolve("built")).resolve("Library.class"));
    List<Path> both = List.of(app, library);

    assertThat(BuildCheck.after(both).requireFit(both)).isEmpty();
  }

  @Test
  void andOneThatHoldsALibraryWithoutAllThatThisCouldUse() throws IOException {
    Files.delete(app.resolve("other/Charts.class"));

    assertThat(BuildCheck.after(List.of(app)).requireFit(List.of(app))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"Library", "Caught", "Tested", "Named", "Matched", "Lent", "Taken"})
  void aBuildThatLacksALibraryIsNotFit(String lacking) throws IOException {
    BuildCheck check = BuildCheck.after(List.of(app));
    Files.delete(app.resolve("built/" + lacking + ".class"));

    assertThatThrownBy(() -> check.requireFit(List.of(app))).isInstanceOf(BadConfig.class);
  }
}
