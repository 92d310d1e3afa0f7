package dev.tern.cli.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.api.Identity;
import dev.tern.lanternfall.Player;
import dev.tern.local.ClusterSpec;
import dev.tern.local.Credentials;
import dev.tern.local.LocalCluster;
import dev.tern.local.RegionSpec;
import dev.tern.server.AppScanner;
import dev.tern.server.json.CSharpTypes;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Builds the C# client with its analyzers, and gives its tests a cluster to use and to break. */
class CSharpClientIT {
  private static final Path CLIENT = Path.of("../../clients/csharp");
  private static final Path BUILD = Path.of("target/csharp").toAbsolutePath();

  @Test
  void itsTestsPass(@TempDir Path mirror) throws Exception {
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:full",
                    "-d",
                    mirror.toString(),
                    "src/test/resources/csharp/Mirror.java"))
        .isZero();
    List<Path> apps = List.of(ClusterSpec.appOf(Player.class), mirror);
    Path actors = Files.createDirectories(BUILD).resolve("Actors.cs");
    Files.writeString(actors, CSharpTypes.of(AppScanner.loadOnly(apps), "Game"));
    Process build =
        dotnet(
            "build",
            "test",
            "--configfile",
            "test/nuget.config",
            "--disable-build-servers",
            "--artifacts-path",
            BUILD.toString(),
            "-p:Actors=" + actors);
    String said = new String(build.getInputStream().readAllBytes(), UTF_8);
    assertThat(build.waitFor()).as(said).isZero();

    try (TestCluster cluster = new TestCluster(CSharpClientIT.class)) {
      ClusterSpec spec =
          ClusterSpec.builder()
              .region(new RegionSpec("virginia", 3, 1, 384, false))
              .region(new RegionSpec("oregon", 1, 1, 384, false))
              .basePort(ClusterSpec.freeBasePort())
              .apps(apps)
              .secured(true)
              .build();
      LocalCluster.create(cluster.dir(), spec).up();
      runTests(cluster.local());
    }
  }

  /** The tests ask for what they need in lines that begin with a question mark. */
  private static void runTests(LocalCluster cluster) throws IOException, InterruptedException {
    Process tests = dotnet(BUILD.resolve("bin/Tern.Tests/debug/Tern.Tests.dll").toString());
    try (BufferedReader lines = tests.inputReader(UTF_8);
        PrintWriter answers = new PrintWriter(tests.outputWriter(UTF_8), true)) {
      StringBuilder said = new StringBuilder();
      while (lines.readLine() instanceof String line) {
        if (line.startsWith("?")) {
          answers.println(serve(cluster, List.of(line.substring(1).split(" ", -1))));
        } else {
          System.out.println(line);
          said.append(line.startsWith("ok ") ? "" : line + "\n");
        }
      }
      assertThat(tests.waitFor()).as("%s", said).isZero();
    } finally {
      tests.destroyForcibly();
    }
  }

  private static String serve(LocalCluster cluster, List<String> words) {
    Credentials credentials = requireNonNull(cluster.credentials());
    return switch (words.getFirst()) {
      case "nodes" ->
          cluster.nodes(words.get(1)).stream()
              .map(it -> it.http().toString())
              .collect(joining(" "));
      case "authority" -> credentials.authority().toString();
      case "token" ->
          credentials.token(
              new Identity(words.get(1), Set.of(words.get(2)), Map.of()),
              Duration.ofSeconds(Long.parseLong(words.get(3))));
      case "cut" -> done(() -> cluster.links().cutOff("oregon"));
      case "heal" -> done(cluster.links()::heal);
      case "kill" -> done(() -> cluster.faults().kill(words.get(1)));
      default -> throw new AssertionError("the tests asked for " + words);
    };
  }

  private static String done(Runnable fault) {
    fault.run();
    return "done";
  }

  private static Process dotnet(String... arguments) throws IOException {
    List<String> command = new ArrayList<>(List.of("bash", "dotnet.sh"));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).directory(CLIENT.toFile()).redirectErrorStream(true).start();
  }
}
