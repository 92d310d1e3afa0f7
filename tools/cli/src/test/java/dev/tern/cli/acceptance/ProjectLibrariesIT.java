package dev.tern.cli.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tern.cli.Main;
import dev.tern.local.ClusterSpec;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new project whose actor uses a library that no node has, which needs another in turn. */
class ProjectLibrariesIT {
  private static final String LIBRARY =
      """
      <dependencies>
        <dependency>
          <groupId>org.apache.commons</groupId>
          <artifactId>commons-text</artifactId>
          <version>1.12.0</version>
        </dependency>
      """;

  private static final String ACTOR =
      """
      package game;

      @dev.tern.api.Actor(dev.tern.api.Instances.SINGLE)
      public class Herald {
        private String last = "";

        @dev.tern.api.Update
        public String announce(String name) {
          last = org.apache.commons.text.WordUtils.%s(name);
          return last;
        }
      }
      """;

  private static final String CONNECT =
      "void main(String[] seeds) { dev.tern.client.TernClient.connect(seeds).close(); }";

  private final TestCluster cluster = new TestCluster(ProjectLibrariesIT.class);

  @TempDir Path desk;

  @AfterEach
  void tidy() throws IOException {
    cluster.close();
    TutorialIT.forgetCachedTern(desk.resolve("game"));
  }

  @Test
  void upCheckAndUpgradeBringThemAndAJarWithoutThemIsRefused()
      throws IOException, InterruptedException {
    Path project = desk.resolve("game");
    assertThat(Main.commandLine().execute("new", project.toString())).isZero();
    Path pom = project.resolve("pom.xml");
    Files.writeString(pom, Files.readString(pom).replace("<dependencies>", LIBRARY));
    Path actor = project.resolve("src/main/java/game/Herald.java");
    Files.writeString(actor, ACTOR.formatted("capitalize"));

    cluster.run(
        "up --regions 1 --nodes 1 --heap-mib 384 --base-port %d --app %s"
            .formatted(ClusterSpec.freeBasePort(), project));
    assertThat(cluster.run("call Herald/one/announce ana")).contains("Ana");

    Files.writeString(actor, ACTOR.formatted("swapCase"));
    cluster.run("check --app " + project);
    cluster.run("upgrade --app " + project);
    assertThat(cluster.run("call Herald/one/announce ana")).contains("ANA");

    Thread watching =
        Thread.ofVirtual().start(() -> cluster.attempt("up --watch --app " + project));
    try {
      Patience.until(
          "the watch", () -> Files.exists(project.resolve("target/tern-watch")), it -> it);
      Files.writeString(actor, ACTOR.formatted("initials"));
      Patience.until(
          "the edit",
          () -> cluster.attempt("call Herald/one/announce ana").output(),
          it -> it.contains("\"a\""));
    } finally {
      watching.interrupt();
      watching.join();
    }
    cluster.local().awaitServing();
    callWithNoOtherNetty(project);

    cluster.run("down");
    TestCluster.Outcome bare = cluster.attempt("up --app " + project.resolve("target/game.jar"));
    assertThat(bare.exitCode()).isNotZero();
    assertThat(bare.output()).contains("WordUtils, which is in none of the jars");
  }

  /** The project's client must not depend on the Netty that a framework chooses. */
  private void callWithNoOtherNetty(Path project) throws IOException, InterruptedException {
    String classPath;
    try (Stream<Path> files = Files.walk(project.resolve("lib/dev/tern/tern-client"))) {
      classPath =
          Stream.concat(
                  files.map(Path::toString),
                  Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                      .filter(it -> !it.matches(".*(netty|tern-transport|tern-client).*")))
              .collect(Collectors.joining(File.pathSeparator));
    }
    Process client =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                classPath,
                Files.writeString(desk.resolve("Connect.java"), CONNECT).toString(),
                "127.0.0.1:" + cluster.local().nodes().getFirst().address().port())
            .redirectErrorStream(true)
            .start();
    String said = new String(client.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(client.waitFor()).as("%s", said).isZero();
  }
}
